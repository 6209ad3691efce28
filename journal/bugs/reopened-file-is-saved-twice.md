# A file that a job opens again is saved twice

**Found by** one run of the outside check in ten: one value had two versions.

**Cause.** A job that opens a file whose last version is still queued gets a copy of it. Linux sends the truncation after the open, and if the round of growing files came in between, it took the copy for a file that had only grown, and published it.
The save was conditional, so it could undo nobody's.

**Fix.** That round skips a file that has no changes.

**The same run** had a job's `mv -T` say "cannot overwrite directory with non-directory" of a name that was only ever a file. `mv` tries `RENAME_NOREPLACE`, and then looks at the target. We take it that another client removed it in between, and that coreutils 9.1 then went by
a status that it had never read. That was not staged. The mount once hid most of that window by knowing `mv`'s name, which it no longer does. The check's jobs now make the same two calls themselves.
