# A filter that had closed its input was killed in silence

**Found by** the independent check of jobs in release 0.3.0.

**Symptom.** The task succeeded without the filter's lines.

**Cause.** The next file that the filter opened became descriptor 0, so it passed for a background process with a file as its input.

**Fix.** An input counts as closed if descriptor 0 cannot be read, or is a file of the name space that is open for writing. For a process that was given a pipe, anything but a pipe or socket counts. The first fix took only plain files, and an independent check got `/dev/null` and an epoll object past it.

**Cost.** A server that was given a pipe and has put a file in its place is now waited for, and fails the task after 30 s.

**Test.** `tests/system/test_filters.py`.
