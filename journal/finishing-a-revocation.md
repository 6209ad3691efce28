# Finishing a revocation

**The problem.** A revocation has two halves: the directory's group gives it a new generation, and the register has every group end the grants that were got through it. 0.5.0 ended the grants first, and recorded neither half.
A failure in between left a directory that could not be shared. And since a listing makes a grant for each pair of a user and a link, 300 users and 2,000 links made 600,000 marks, which no try could send in its 4 s.

## The order

| Option | Verdict |
| --- | --- |
| Record the plan, end the grants, and then revoke | The servers would have to carry out a stale plan, whose name may have moved. If they finish it, the caller's resent call revokes a second time |
| Revoke with no stored reply, and answer in a second command | The same double revocation, once the record has gone |
| **Revoke and store the reply in one command, which notes the shares. Hold the reply until the note has gone** | Chosen. Fences and conditions are checked once, and nothing definite can follow. The group needed a hook, since a stored reply reaches no service |

A revocation by capability gives the new one only in its reply. If a group is down, that would be held until the caller had given up, so such a call first checks that all groups answer.

## The size

| Option | Verdict |
| --- | --- |
| A stored cursor | It finishes, but every group and cache still gets 600,000 marks and keeps them for ever |
| Merging runs of numbers into ranges | It depends on nobody else listing at the same time |
| No grant until a link is followed | A listing gives capabilities, and clients of 0.5.0 use them |
| **Blocks of numbers for the children of one grant** | Chosen. Marks for ranges existed already, for recoveries, so old clients understand them. The lists are short enough to need no cursor |

With blocks, a share of 2,000 links that 1,000 users had listed was revoked in 1.2 s, and a user was then removed in 0.7 s. That is one run, with three servers on four busy cores. With 300 users, 0.5.0 never finished.

**What is left.** Grants that 0.5.0 made have no blocks and are in no list of a login. Ending many of them is slow, though it now finishes, and each renewal or removal on an upgraded cluster reads them all.
Marks are still kept for ever. A block wastes up to three numbers in four, of 2^28.
