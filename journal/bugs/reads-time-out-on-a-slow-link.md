# Reads time out on a slow link while they make progress

**Found by** the independent check of the fix for uploads.

**Symptom.** `wick get` of 40 MB at 4 Mbit/s fails after about 65 s, and a mount gives `EIO` at 1 to 2 Mbit/s.

**Cause.** A reader asks for up to 64 chunks at once, and each one's timeout runs while it waits behind the others.

**Fix.** Open. A read's deadline should follow the arrival of chunks, as an upload's now follows their delivery.

**Cost.** None.

**Test.** `SlowLink.SoMayTheChunksOfARead`, which is expected to fail.
