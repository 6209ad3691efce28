# A job with a large input jams the pool

**Found by** the outside check of release 0.1.0.

**Symptom.** Of 48 frames with 1 MB of input, under 10 ran in a minute on a link of 100 Mbit/s, and processors went
silent.

**Cause.** Every `Prepare` and `Start` carried the whole command and had 1 s, after which what had arrived was thrown
away.

**Fix.** An order of over 32 KiB is sent only with `Start`, which goes on for as long as the attempt does. At most 4 MiB
of such orders are on their way.

**Cost.** Such a job's sandbox is not prepared while its attempt commits.

**Test.** `Shares.LargeOrdersArriveOverASlowLink`.
