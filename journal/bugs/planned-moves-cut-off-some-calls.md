# A drain or a restart cuts off some services' calls

**Found by** the independent check of jobs. In 0.3.0 it cut off every service's.

**Symptom.** Calls in progress end as unknown if the service has a login of its own. So they do at a restart if its handler calls another service on the same processor.

**Cause.** A processor waits only for the calls that pass its gateway. And a stopping one holds back new calls to all its services at once, including those that a handler waits for.

**Fix.** The library keeps a connection to the gateway, on which it is told to hold its callers, and hangs up once its calls have ended. That also tells the gateway when a port has gone to the job's own login, and not to a successor.
A stopping processor lets the calls of its own services pass.

**Option that lost.** Letting all its jobs' calls pass would keep a service busy until it is killed.

**Cost.** A call that arrives just as such a program dies still ends as unknown, since no processor is there to refuse it.

**Test.** `tests/system/test_planned_moves.py`.
