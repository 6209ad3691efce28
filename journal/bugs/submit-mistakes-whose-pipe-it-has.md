# `wick submit` dropped or refused a pipe, or waited for one that was not meant for it

**Found by** the independent check of jobs.

**Symptom.** `echo x | timeout 9 wick submit sh` ran nothing, as did a first stage that was silent for 10 s. 840 KB in writes of 2,100 bytes were refused. A pipe that a launcher's parent left open cost 10 s.

**Cause.** Only the parent was asked whose pipe it was. And no pipe was ever consumed, so all had to fit in its buffer, where such writes take a page each.

**Fix.** An ancestor whose command ends with this one's is passed over, and those above the caller are asked too. A pipe that none of them can read is read to its end. So is a socket with no right to write, which is how ksh makes its pipelines.

**Wrong guess.** At first a pipe was consumed behind a wrapper too. An independent check showed that a script with `while read x; do "$@"; done` then lost its list. Such a pipe is only copied, and must end within 10 s.

**Cost.** `sleep 60 | wick submit true` submits after a minute. The shell waits that long anyway, and a line after 10 s says why.

**Open.** A shell function, a wrapping script and dash's here-document leave the pipe as the shell's own input, exactly as a loop's list is. Linux does not say whether a pipe has been read from.

**Test.** Those of `submit` in `tests/system/test_job_output.py`.
