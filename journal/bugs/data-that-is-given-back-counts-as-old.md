# Data that is given back counts as old in every group

**Found by** the independent check of the core.

**Symptom.** Two of four servers started without their disks. Groups with one of them recovered, and those with both waited. Once the disks
were back, those groups still waited, and called the data an old copy.

**Cause.** A server has [one count of its progress](old-disk-and-a-second-bad-one-lose-changes.md) for all its groups. The disks really were
old for the groups that had gone on, and the count cannot say for which.

**Why it is open.** It needs a count for each group in the log, the witnesses and the envelopes, and a mistake there would trust an old disk.
The stall is visible, and accepting the data loses nothing here, since each group then goes on from the newest copy that any server has.

**Cost.** Availability, until an operator acts.

**Test.** `test_groups_that_waited_trust_the_data_that_is_given_back` in `tests/system/test_two_bad_disks.py`, which is expected to fail, and
`test_accepting_the_data_that_is_given_back_loses_nothing`.
