# Capabilities repeat in groups that are added again, or after an excuse

**Found by** the independent check of recovery, upgrade and authority in release 0.3.0.

**Symptom.** Servers were put back on copies from before `wick server groups`, and the groups were added again. They numbered their objects from 1, so
one user's capability for a lost file read another's new one. `wick recover --excuse` gave a history up and skipped no numbers either.

**Cause.** Only a group whose members were from an earlier era skipped. A new group's members are from the present one, and an excuse begins no era.

**Fix.** The first leader of a group that is founded after a recovery or an excuse skips too. A leader that is asked to excuse a witness first opens a
new term with a skip, once in each run of its server.

**Wrong guesses.** A skip for every excuse would use up the 40 bits after about 700 machines.

**Cost.** Each such group searches the others once for names of its lost objects. The first excuse costs each group an election.

**Test.** `AfterRecovery.GroupsThatAreAddedAgainRepeatNoCapability` in `tests/directory`, and `tests/system/test_trial_copy.py`.
