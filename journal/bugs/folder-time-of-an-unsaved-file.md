# A folder's time that only one machine saw

A test of random changes from two workstations failed once, with listings that differed in one folder's time. Rounds of a quarter of a second showed it about once in ten.

A mount changes a folder's time when it makes a file there, and keeps that time until the servers' changes. If the file was removed or moved away before its close,
the servers heard of nothing, and the two machines disagreed until the folder's next change.

| Option | Verdict |
| --- | --- |
| Go back to the servers' time | A program that had listed the file would not see that it had gone |
| Send the time in the background | It could undo a time that the program sets next, as `cp -a` does |
| Send it before the call returns | Chosen. It costs such a removal a commit |
