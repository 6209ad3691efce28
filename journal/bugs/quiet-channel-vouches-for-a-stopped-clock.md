# A paused leader gave an old name after it woke

**Found by** `ReuseUnderFaults.NoReadGoesBackInTime`, on 1 seed of 120.

**Symptom.** A leader stood still for 0.5 s with its clock, and was cut off. Just after the network healed, it answered a lookup under its old lease.

**Cause.** The call was in doubt, as it should be. But the first packet came on a channel that had been quiet for 10 s, whose margin of a tenth
hid the stop, and that settled the doubt before any witness was heard.

**Fix.** A channel that was last compared over a lease before the clock was last verified counts as new.

**Test.** `ClockCheck.ALongQuietChannelSettlesNoDoubt`.
