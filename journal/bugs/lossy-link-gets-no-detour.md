# A link that loses most of its packets gets no detour

**Found by** the independent check of the core.

**Symptom.** The link between two of three servers lost 50 to 75% of its packets. Throughput fell by 70 to 90%, saves stalled for up to 24 s, and a few
jobs failed with status 125. Cutting the link altogether did no harm. No answer was wrong.

**Cause.** A link counts as cut only after a second with no packet at all. Any one packet ends its [detour](one-cut-link-between-servers-fails-calls.md),
and lets its ends go on leading.

**Fix.** Packets' numbers are not encrypted, so the detours count the gaps in them. A link that loses far more than another counts as cut for a minute. At first it was then used again unmeasured, which slowed calls once a minute.
Now a quarter of the short packets go both ways, and the minute starts again while too few of those come straight.

**Test.** `LossyLinks.OneDoesNoMoreHarmThanACut`.
