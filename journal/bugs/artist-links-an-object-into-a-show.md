# An artist could link a segment, job or service's object into a show

**Found by** an outside test of shows. The artist kept every right on it, whatever a lead reserved.

**Cause.** The planner dealt with other servers' capabilities before it came to the shows' rule for links.

**Fix.** That rule now comes first.

**Test.** `Shows.NorAnObjectOfAService`.
