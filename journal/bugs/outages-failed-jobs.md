# An outage gave a task a wrong output, erased a log, and blamed sound processors

**Found by** an outside test that restarted or cut off all servers for 40 to 150 s.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A glob found no files, and the task succeeded | The mount gave `EIO` after 30 s | [It waits](../jobs-wait-out-outages.md). Any call that it still refuses for want of servers, or of a sound copy, fails the task |
| 8 of 12 processors were set aside | Only a lost attempt was no strike | An ending says whether the attempt met an outage |
| Tasks failed with their outputs published and their logs gone | The log's provisional file was erased before the report arrived | The processor is asked to save it again. A lost log no longer fails a task whose outputs have changed |
| `wick run` died of Ctrl-C in silence, and the job ran on | It took the second signal for the third. Signalling the processor directly helps only while that can check the sender's login | It says that the job is not killed yet, goes on trying, and says so if it leaves a job that may run |
| A licensed service waited twice as long after each restart, or lost its unit to a frame | A new leader counted its age from its own start, and a pause kept only its room | The processor gives the age, an outage is no quick end, and a pause keeps the units |

**Cost.** A processor whose own link keeps failing is not set aside for the tasks that fail meanwhile.

**Tests.** `tests/system/test_outages.py` and `tests/run/outages_test.cc`. The first replaces a test of `test_mount_writers.py` that required a close to fail after 30 s.
A test of `test_jobs.py` that required a `chmod` to time out now requires it to be awaited and made.
