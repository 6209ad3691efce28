# An upgrade from 0.2.0 outvoted sound members

**Found by** starting the cluster of `tests/promises/upgrade.py` again, to look at something else. The check itself had not noticed, since every group kept a majority.

**Symptom.** Within 8 s of the upgrade, four of five servers had left one or more name groups, because their digests differed.

**Cause.** 0.2.0 set `revoked_by_name` in a record when it revoked a path. The field was deleted once nothing read it. Members that had flushed the
revocation under 0.2.0 kept it as an unknown field, and those that replayed it from their logs lacked it. The next write of that record differed.

**Fix.** The old step writes the field again. Two others were considered:

| Option | Verdict |
| --- | --- |
| Leave the old entries out of the digest | They already were. It is the later write that counts |
| Have every member copy its leader's state at the upgrade | It would hide a replay that gives another *answer*, and it copies every store |

**Others like it.** One server's log was kept from each cluster of the earlier builds' own system tests. It was replayed by that build and by this one,
each patched to flush at every write, and the two stores were compared key by key. That covered 103 clusters of 0.2.0, 24 of 0.1.0 and 41 of `eab1873c`, with 970,000 keys
in all. One of them says nothing, since its recovered server led alone and logged more. These differences remain, and none reaches a digest:

| Record | Differs in | Why it is harmless |
| --- | --- | --- |
| An account | A fifth slot for a pass | It is added whenever the record is read |
| The job queue's head | Its format | The new leader's first command sets it |
| A prepared part | An empty list of links | It is only ever erased |
| A stored reply | Its wording, or a new field | Replies are in no digest |

**Tests.** `tests/directory/old_commands_test.cc` and `tests/system/test_released.py`. `upgrade.py` now fails if any digests differ.
