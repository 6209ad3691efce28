# A job reached the node's own program

**Found by** reading, while the `--cwd` symlink was mended.

**Symptom.** `wick run -- /proc/self/exe` ran the processor's `wick` inside the sandbox. By reading, if that file
belonged to the user whom jobs run as, the job could then change its mode and times.

**Cause.** The command's process is a copy of the node until its `exec`, and `/proc/self/exe` led to the machine's own
mount.

**Fix.** The launcher sets its `exe` to an empty file of mode 0. Linux allows that only once the old one is unmapped,
but takes the same file on another mount for another file. So the launcher maps its code again through a copy of the
mount, and copies its data.

**Cost.** Each launcher has its own copy of the program's constants, a few megabytes.

**Test.** `test_no_path_leads_to_the_nodes_program` in tests/system/test_job_folders.py.

**Wrong guesses.** A check of the command's path would miss interpreters and races.
