# Reads time out on a slow link while they make progress

**Found by** the independent check of the fix for uploads.

**Symptom.** `wick get` of 40 MB at 4 Mbit/s fails after about 65 s, and a mount gives `EIO` at 1 to 2 Mbit/s.

**Cause.** A reader asks for up to 64 chunks at once, and each one's timeout runs while it waits behind the others.

**Fix.** `CallOptions::stretch_until` now covers replies too: a read's deadline counts from the last piece of a reply on its
channel. Replies to much later calls do not count, or a busy channel would keep a stuck call alive. A thread that wants a chunk
which another is fetching waits for that fetch to end, and each later step counts from the last chunk that arrived.

**Wrong guess.** Trying again after a timeout would keep cutting off the chunk that is being sent.

**Cost.** While other chunks arrive, a read from holders that are both stuck can take a few timeouts to fail. Links of several
Mbit/s still carry many chunks twice, since a late holder's chunk is also asked of the other.

**Test.** tests/file/slow_link_test.cc.
