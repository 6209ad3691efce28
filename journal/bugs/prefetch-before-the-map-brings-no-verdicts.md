# A prefetch before the cluster's map has come brings no verdicts

**Open.** `Reading.APrefetchPassesOverASilentHolderInAFewRoundTrips` takes about 280 ms, where 35 are allowed, for 20 of 200 seeds.

**Cause.** In the failing seeds that were examined, the client had no map yet when it called `Files::prefetch`. `Permits::prefetch` does not block,
so it skips every capability whose port it does not know, and each read then asks for its own verdict. The number of holders plays no part in that.

**Likely fix.** Wait for the map in the background, and then ask for the verdicts.
