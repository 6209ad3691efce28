# The documents disagreed in 22 places

**Found by** the independent list of promises.

**Symptom.** The README, the manual and the design gave different rules for closes, locks, a job's environment, revocation,
forgeries, bad disks and moves.

**Cause.** Most were places where the design was ahead of release 0.1.0. Some were limits that one page admitted and another
did not.

**Fix.** The first kind went with the code that 0.2.0 adds. The second are in the README's known issues, to which its promises
point. A second reading of all 22 found these still wrong, and mended them.

| Subject | What was wrong |
| --- | --- |
| Bad disks | The README bore one lost disk, where five servers bear two and only files are limited to one |
| Moves | A limit from before servers told the nodes that they know |
| Exit status 1 | It lacked the two exceptions that Python's page and the header give |
| Unknown outcomes | No page said any more that a slow server can give one |
| Small files | Nothing said which disks have them before their holders do |
| Stale names, and who may be refused | Corrections had widened a workstation's exception to all nodes, and a stall of three servers to any number |
| Recovery at the peak | The table of promises lacked the known issue |
| Pausing | What it does to a process had been dropped |
| Fewest servers | Nothing said what two cannot do |

**Cost.** None.

**Test.** `tests/system/test_manual.py` runs the examples and follows the links. No test reads the prose.
