# In a job, a path at a bad address crashed the program

**Symptom.** `open` of an unmapped address gave SIGSEGV, where Linux gives `EFAULT`. So did `stat` and `readlink` into a bad buffer.

**Cause.** The preloaded library read the path, and wrote the answer, itself.

**Fix.** A futex call that changes nothing first probes each page. If it fails, the call is passed on. A handler for SIGSEGV would cost nothing,
but the program owns that signal. `rt_sigprocmask` with an invalid operation is the usual probe, but cannot test for writing without writing.

**Cost.** One system call for the path, and one for the answer.

**Test.** `tests/system/test_sandbox_identity.py`.
