# `wick status` says that no file is short of copies when some are

**Found by** the outside check of release 0.1.0.

**Symptom.** The count was 0 beside a server whose whole disk had failed, whose copies were also never made again; for
a second after a restart beside a dead server; and when a server on a blank disk did not answer.

**Cause.** A holder counted as sound unless it had been silent for a second. A dead disk is not silent, silence starts
from zero, and the command took a missing answer for 0 if that server led nothing.

**Fix.** A server tells its peers when its log cannot be written, other than for lack of space, or has taken 10 s over
one write. That time counts as absence, for the count and for repair. A holder that has not been heard since the start
counts as absent too. Each leader's answer now lists the groups that it counted and the holders that it relied on, and
the total is null unless every group was counted and every such holder answered.

**Cost.** The count is null for a second after a holder dies.

**Test.** `Copies` in `tests/file`, and `tests/system/test_lost_copies.py`.

**Later.** A server that had yet to check its copies reported one short file, to keep the total from 0. With further disks that lasted for seconds, and
raised alarms. It now says that it is checking, and the total is null unless a short file is known.
