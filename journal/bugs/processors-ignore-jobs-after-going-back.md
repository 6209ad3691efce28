# After going back, tasks stay running on processors that are idle

**Found by** the independent check of the core.

**Symptom.** The servers accepted old data, or gave others up, while the processors kept running. Tasks that had been running at the time of that data
were running again, for ever, and could not be killed. If an earlier acceptance was given up too, then half the time no new task started either.

**Cause.** A processor answers an order for an epoch that it has passed with success, and does nothing. It had dropped those tasks' results when they
were first recorded. And the size of a skip is random, so after a lost skip the epochs could be lower than before.

**Fix.** A processor reports such an attempt as lost, which a leader that has recorded it ignores. It also tells the leader its highest epoch, in each
pulse and each answer to a probe, and so before it is given work. The leader moves its epochs past that, and stores by how much.

**Cost.** One more report for each order that arrives late.

**Test.** `RunningProcessors` in `tests/system/test_going_back.py`.
