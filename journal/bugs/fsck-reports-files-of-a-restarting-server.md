# `fsck` reported the files of a server that was only restarting

**Found by** the independent check of a rolling upgrade from release 0.3.0.

**Symptom.** Under load it showed up to 50 problems, which the next run did not. Their text was not kept.

**Cause.** A holder that had been silent for one second counted as lacking its copy. A new file has only two copies, so one server restarting while another
stalled was enough. With such a stall, a rolling upgrade showed 12 passing problems in 71 runs. Without one it showed none in 182, with or without hard links,
so this is the only cause that is known.

**Fix.** A file's check waits until its holders have been silent for 10 s.

**Cost.** Just after servers have died, `fsck` takes up to 10 s longer.

**Test.** `WaitsForHoldersThatHaveOnlyJustGoneSilent`, in `tests/directory/check_test.cc`.
