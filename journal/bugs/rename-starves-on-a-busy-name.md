# A rename starved on a name that was saved all the time

**Found by** the independent check of the clients' record.

**Symptom.** A rename onto such a name ended with an unknown outcome after 30 s on a healthy cluster. Renaming it away
took up to 9 s.

**Cause.** The plan rested on the versions of both names, and one of them had always changed by the time it was carried
out.

**Fix.** A file replaces whichever file is there, and a plain removal takes whichever is there. The source must be read
first, so after one failure its leader keeps other changes of that name back until the rename has it, for at most half a
second.

**Cost.** Those changes wait.

**Test.** `tests/directory/stalls_test.cc`.
