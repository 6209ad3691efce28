# `wick signal` fails although it signalled

**Found by** the outside check of release 0.1.0.

**Symptom.** If one frame ended meanwhile, it gave a definite error, though the others had their signal.

**Cause.** The first error of any attempt was the command's.

**Fix.** An attempt that has ended is no error. Every attempt is tried, and a failure beside a success is `incomplete`.
The same goes for `kill`, `pause`, `resume`, `destroy` and `drain` with several arguments.

**Cost.** None.

**Test.** The tests of signals in tests/run/control_test.cc.
