# A ticket for a fleet

A processor stores nothing, yet [its ticket](tickets.md) worked once, and a wiped machine had to be expelled before it
could join again. So 700 diskless machines could not come back from a power cut unattended. These options were weighed on
paper, and only the last was built.

| Option | Why not |
| --- | --- |
| One account and one pass for the whole fleet | Expelling it is one commit. But the pass is then tied to no name, and no one machine can be expelled. |
| A new account at each boot | Each boot removes the last account, and every group keeps the set of removed accounts for ever: 255,000 a year if 700 machines boot daily. |
| One account for each name, with a new generation at each boot | An account that has had a pass revoked can no longer be checked by its hash. Its calls need the locate group's verdict, and shards repeat no replies to it, which would slow every job. |
| One account for each name, with the same pass at each boot (chosen) | Two machines can come to hold one pass, so the pass cannot decide who has the name. |

The run service decides that instead, since it knows who is alive. A check at the join alone is not enough: two machines
may both join before either starts, and a pass may be carried out of the fleet's networks. So the run service checks each
new boot and each new address, at the cost of one call to the locate group. A job pays nothing.

Without `--network`, the ticket is limited to the networks that its issuer shares with the servers, and never open to all.

## A trial

700 processors joined with one ticket, 24 at a time, each from a blank folder and a loopback address of its own. They were tagged, stopped and
wiped, and joined again. The two boots took 19 s and 20 s, no join failed, and all 700 had their tag. Expelling the fleet took about a
second. That was one run, on a busy 32-core VM. It has no systemd, so `wick-join.service` has not been run.
