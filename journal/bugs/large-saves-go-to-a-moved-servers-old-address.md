# Large saves went to a moved server's old address

**Found by** `system.promises`, where a save of 20 MiB failed with all servers up, 139 s after they had moved. The independent check of release 0.3.0 then staged it.

**Symptom.** If a server crashed during a large read and came back at a new address, that mount's saves of over 4 MiB gave `EIO`. Small ones passed.

**Cause.** A read that lost its race was given up before its server was suspect. The channel's timer then stopped, since nobody wanted the answer that was still due.
A small call restarts the timer for its resend. Bulk started it only if no answer was due yet, so the silence was never counted, and the route never looked for the
server. Couriers carry only bulk, and were not told of moves. A cut of over 5 s hung such a channel too: bulk stops probing then, and waits to hear its peer.

**Fix.** Every call resumes the watch as it begins. A channel checks that its timer runs whenever it has a call: as one begins or ends, and after each firing.
The locator tells couriers of each move.

**Cost.** None.

**Test.** `Routing.BulkFollowsAMoveAfterACallWasGivenUp`, `Routing.BulkOutlastsALongCutAfterACallWasGivenUp` and `Couriers.AreToldOfAMoveThatTheirNodeHasHeardOf`.
