# A job succeeded although its slow filter was cut off

**Found by** the independent check of the clients.

**Symptom.** With `exec > >(sleep 5; cat)`, or a filter that was undumpable or needed over 10 s, the output was cut and the
status was 0.

**Cause.** The keeper judged every process that the command had left behind by what it was doing, and a filter that sleeps does
what an idle server does.

**Fix.** Filters are known by what they hold. A filter is an orphan whose input is closed, has no writer, or has only writers that
were started after it and so have merely inherited the pipe. It must also have something to lose: unread input, the job's output or
a file of the name space. It is waited for, within the time limit, and the background processes that keep its input open are killed
first. If it is given up, the task fails and names it. `fdinfo` tells all this of an undumpable process too.

A process that replaces its own input with a file or `/dev/null` holds exactly what a background process does, and is treated as one.

**Cost.** A server that is left behind with a spent pipe as its input now fails the task after 30 s, or 10 minutes if it is busy,
unless it bears a background process's mark.

**Test.** The tests of filters in `tests/system/test_run_in_place.py`.

**Wrong guesses.** Unread input alone misses a filter that has read its last line. Killing writers before readers everywhere would let
the end of a background pipeline publish half a file, so the order in which they started decides, and a filter that is writing a
file fails the task if a background process could still have fed it.
