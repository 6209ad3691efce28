# A filter that has finished is reported as killed

**Found by** two tests of leftovers, at a load average of 233. The output was whole, and yet the report named the filter and its `sleep` as killed.

**Cause,** by reading. A look reads whether a process rests, and afterwards whether it reads a pipe. If the keeper loses its core in between and the filter ends, that seems to be at rest and to read nothing, and so is condemned.
One that had only closed its input, and gone on working, would have been killed.

**Fix.** A process that has just stopped being awaited is not idle in that look. No test stages it, since the keeper would have to be stopped between two reads of `/proc`.
