# The test of a busy pool failed after a change that did not slow the pool

**Found by** CI, where `Scale.SevenHundredProcessorsStayBusyWithShortTasks` gave 0.957 against its limit of 0.97.

**Symptom.** The simulated run is the same each time, but any change of a packet's size draws other losses.

**Cause.** The job ends with the unluckiest of 700 processors. A trace showed four lost packets in a row on one channel,
at 2% loss, and its probes backed off as designed for 339 ms. Over seeds 1 to 30, the code from before the change missed
the limit twice, and the code after it once. Both had a median of 0.978.

**Fix.** None in the product. The test is as it was, with its seed and its limit. It passes again only because later changes drew other
losses, so a change that slows nothing has about one chance in twenty of failing it.

**Cost.** None.

**Test.** That test.

**Wrong guesses.** For a while the test ran six seeds, and let one fall to 0.95. An independent reader judged that weaker, so it was undone.
