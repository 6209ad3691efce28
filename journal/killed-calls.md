# Killing processes in the middle of their calls

**The problem.** The outside check met [a processor's crash](bugs/killed-close-crashes-a-processor.md) in one run of four, and only on a busy machine. The mount answers a killed process early, so Linux's later requests can overtake one that still waits.
Tests that kill a process at a staged moment cover only the moments that somebody has thought of.

**What found the rest.** [A storm](killed-calls-storm.patch) has workers make random calls on a few names, on two desks and in three jobs, and kills them at random while all the servers are paused and resumed. It looks for crashes, hangs, locks that stay, and mounts that disagree.
In about 160 rounds of 10 s it found a second crash, a rename that hung for good, and a fence that could never be raised. Each now has a staged test.

It is kept as a patch, since it asserts nothing about which bytes a file should have, and is too slow to find anything within CI's time. The simulator's fake Linux is the place for it, once that has renames and a job's queue.
