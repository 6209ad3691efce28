# Ordinary commands leave a folder that does not work

**Found by** the independent check of the operator's tools.

**Symptom.** Retiring a folder's own node broke its commands. A restart by root locked the server's user out. An
interrupted first `up` left no processors, or a folder that `up` refused. `up --slots` ruined settings that began with
a byte-order mark.

**Cause.** `node` in the settings was never changed; nothing compared the caller with the folder's owner; the first
shape and the unfinished founding were not recorded; and the settings were edited as plain lines.

**Fix.** Commands pass over a node that has been expelled, and `join` names the new one. Root is refused in another
user's folder before anything stops. A founding keeps its settings under another name until it is complete, and the
next one removes only what has that cluster's secret. The first `up` keeps its shape until it is done. A key is changed
at the place that the parser gives.

**Cost.** None.

**Test.** `test_folder_upkeep.py`; `test_a_folder_outlives_its_server` in `test_leaving.py`.
