# A change in one round trip

**The problem.** A workstation's change goes to the leader, to the followers and back. At 2% loss and 1 ms, a file takes 3.7 ms in `rm -r` and 5.2 in `tar x`. The aim is 2.

**Where the time goes.** We timed 400 calls of each kind on a very busy 32-core machine. These are the tenth percentile and the median, in ms:

| | No delay | A round trip of 1 ms | The same at 2% loss |
| --- | --- | --- | --- |
| `unlink` | 0.74; 1.18 | 3.01; 3.40 | 3.22; 3.88 |
| Create, write 4 kB and close | 1.43; 2.78 | 3.72; 5.03 | 3.84; 5.54 |

So a removal has over 1 ms that is not round trips: one sync, and about ten wake-ups, of which four are the timers that imitate the delay. A new file has
four trips through FUSE more, and its sync can queue behind the naming of the file before it. The leader's sync already runs beside the followers'.

| Option | It would save | It would need |
| --- | --- | --- |
| Followers tell the client that they have the entry | 0.5 ms | The reply is the result of applying the entry, so the leader would have to apply it early and be able to undo that. The client would have to count a majority, and so know of changes of members and of their lives. Each call would go to every member |
| Members sync the change before it is ordered, under a claim on the folder, as in CURP | 1 ms | A claim that hides the folder, so every reader recalls it. A replay before each new leader, snapshot and revocation. Space set aside beforehand. A larger quorum |
| [Make fewer commits and calls](sequels.md) | 1 to 8 ms, but nothing in `tar` or `rm` | No change to consensus |

Only the last was built. By these figures even the second would leave `rm -r` at 2.7 ms and `tar x` at about 4, so the aim is missed, and would be with either.
Both savings shrink with the round trip, and the cost in recovery does not.
