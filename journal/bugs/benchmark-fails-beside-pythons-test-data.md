# The studio benchmark failed beside Python's own test data

**Found by** running it on a machine with Debian's `libpython3-testsuite`.

**Symptom.** It stopped, and said to install a missing program, though none was missing.

**Cause.** It copies the machine's Python library and compiles all of it. That package adds files with deliberate syntax errors.

**Fix.** A file that does not compile is left as it is, since no job can import it.

**Cost.** None.

**Test.** `test_the_machines_python_may_have_files_that_do_not_compile`.
