# One lucky period makes a link pass for sound

**Found by** `LossyLinks.GetNoDetourIfAllAreAsBad`, when an unrelated change moved the simulator's random stream.

**Symptom.** When every link's loss rose from 20% to 40%, a server sent its packets through a third for a minute, over two links that were each as bad. That happened at 15 of 120 seeds.

**Cause.** A link is avoided only if another is sound. Both were judged by the better of their last two periods. That is the cautious side for the bad link, and the rash one for the sound link.

**Fix.** A link is sound only by its worse period. None of the 120 seeds fails. The test keeps its seed, and has 19 more.
