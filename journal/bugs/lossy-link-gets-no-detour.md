# A link that loses most of its packets gets no detour

**Found by** the independent check of the core.

**Symptom.** The link between two of three servers lost 50 to 75% of its packets. Throughput fell by 70 to 90%, saves stalled for up to 24 s, and a few
jobs failed with status 125. Cutting the link altogether did no harm. No answer was wrong.

**Cause.** A link counts as cut only after a second with no packet at all. Any one packet ends its [detour](one-cut-link-between-servers-fails-calls.md),
and lets its ends go on leading.

**Still open.** It was reproduced in the simulator, and no fix was tried. One needs each link's rate of loss, and the detours lie below the channels, which
alone know what was lost.

**Test.** `LossyLinks.OneDoesNoMoreHarmThanACut`, which is expected to fail.
