# `wick recover` succeeds and leaves two histories

**Found by** reading the project's own known issues and limits.

**Symptom.** Servers whose histories parted after the plan was made were recovered together. Separately, one machine that has visited a restored copy
stops the real cluster, if a server has been away since.

**Cause.** Histories were compared once, before the operator was asked, and the servers go on running.

**Fix.** They are compared again after the answer, and once more when every group has a leader. The second symptom stays: such a machine shows just
what a witness of a real loss would, so refusing only that client would let servers that have gone back serve everybody else.

**Cost.** Two more rounds of questions in a recovery.

**Test.** `Eras.HistoriesThatPartWhileTheOperatorIsAskedAreRefused` in `tests/replica`. Nothing stages a split that only the last comparison finds.
