# `restore --within` trusted the client's clock, and restored an old target

**Found by** the independent check of the clients.

**Symptom.** With a clock two hours fast it restored nothing, and with a slow one too much. The target itself came back
however old its removal was.

**Cause.** The client compared its own wall clock with the server's, and only below the target.

**Fix.** The server gives each version's age, by its wall clock but no less than by log time. Log time alone would not
do, since it stands still while the cluster is down. The target is judged like any other name.

**Cost.** None.

**Test.** `tests/directory/walks_test.cc`.
