# A drain or a restart cuts off some services' calls

**Found by** the independent check of jobs. In 0.3.0 it cut off every service's.

**Symptom.** Calls in progress end as unknown if the service has a login of its own. So they do at a restart if its handler calls another service on the same processor.

**Cause.** A processor waits only for the calls that pass its gateway. And a stopping one holds back new calls to all its services at once, including those that a handler waits for.

**Open.** Neither has been tried. The first needs the program to tell its processor of its calls. The second needs a rule for which new calls still pass.

**Test.** Both in `tests/system/test_planned_moves.py` are expected to fail.
