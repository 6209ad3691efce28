# A lead's retry set a sound processor of 0.5.0 aside

**Found by** an outside test of rolling upgrades. Frames that a show's lead had retried failed on the old processor while an upgraded one idled, and with retries the old one was then set aside.

**Cause.** An old processor rightly refuses such a task, but the queue did not know processors' releases, and counted the refusal against it.

**Fix.** A pulse's protocol tells the release. Such a task goes only to an upgraded processor if one could run it, and an old one's failure of it is no strike.

**What remains.** A new leader knows a processor's release only from its first pulse, up to 2 s later.

**Test.** Only the finder's, with the programs of 0.5.0. The simulator has no processors of an older protocol.
