# A signal cut a filter short, and the task succeeded

**Found by** the independent check of jobs in release 0.3.0.

**Symptom.** SIGTERM to `wick run`, or `wick signal`, killed a filter after its command had exited. Half an output was published.

**Cause.** The keeper looked only at how the command had ended.

**Fix.** It also looks at how filters end. A crash fails the task, as does any failure after a signal to the job. A request to end fails it outright, since a filter may obey with status 0.

**Cost.** One more search for filters, if a command leaves any process behind.

**Test.** `tests/system/test_filters.py`.
