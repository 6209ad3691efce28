# A restart beside a slow link sent two sound servers through it

**Found by** an outside test of the fix for leaders with no lease. What was sent to one server came 300 ms late. When another was restarted, nearly all groups stalled, and still did after 150 s.

**Cause.** While a server is away, its peer also sends through the third, and says that it is unheard. The returning server gets that late, and takes the detour too. Only a quarter of its packets then go straight,
and the rest have not yet come round. Its peer took those gaps for loss, and shunned a perfect link for a minute at a time. So the sound majority had a round trip of 600 ms.

**Fix.** A link's loss is not measured for 1.5 s after its far end has come back, and what had been measured is dropped when a detour first shows.

**Left.** Nothing compares a detour's delay with the link's. A link that really loses over 35% is still left for a slower way.

**Test.** `Detours.ARestartBesideASlowServerLeavesTheSoundLinkInUse`. On real servers 42 restarts gave no stall, where one came within five.
