# What a recovery owes

## The problem

A check of release 0.3.0 found a dozen ways in which a restore, an upgrade or a renewal gave authority away. Each mechanism covered the case for which it had been
built: groups that had gone back, the next 1,000 accounts, removed accounts. The rule is now that no number is given out twice, that nothing which was revoked comes
back by itself, and that a recovery says whatever it may lose.

## Choices

| Question | Chosen | Instead of |
| --- | --- | --- |
| Which groups skip numbers? | Those that are recovered or excuse a witness, and those founded after either | Every added group. A skip starts a search of all names, and has every older file searched for before it is reclaimed |
| A group with no copy | Found it again, empty. It is then a group that has gone back to its start, which the salvage handles | Mark it as dead, which every sender to all groups would have to know |
| Accounts of a lost history | Ask the locate group about all that are later than the loss | A larger count than 1,000 |
| When did the loss begin? | The earliest time that the evidence allows, or none | The newest log's last entry |
| Has a login ended? | Judge its pass again | Look for its account among the removed |
| Restored jobs | Pause them, if the run group may have lost changes | Fail them, which gives up a night's queue for the few that had run |

## What is left

A skip is random, between 2^30 and 2^31. So two restores of *one* backup overlap with a chance of about one in 500 for each million objects that a group
made in between. A skip that followed the clock would need more than the 40 bits that a number has, so [the checks differ instead](bugs/two-restores-share-capabilities.md).
