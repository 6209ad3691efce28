# A job reaches the node's own program

**Found by** reading, while the `--cwd` symlink was mended.

**Symptom.** `wick run -- /proc/self/exe` runs the processor's `wick` inside the sandbox. By reading, if that file
belongs to the user whom jobs run as, the job can then change its mode and times. It cannot write it, since the node is
executing it. The package's file belongs to root, and a root node's jobs have a user of their own, so this leaves `wick
up` by a plain user, and programs that were copied by hand.

**Cause.** The command's process is a copy of the node until its `exec`, and `/proc/self/exe` leads to the machine's own
mount.

**Fix.** Open. A check of the command's path would miss interpreters and races. Linux replaces a process's `exe` only
once the old one is unmapped. The launcher could execute itself again from a read-only mount, which needs an entry point
of its own.

**Cost.** None.

**Test.** `test_no_path_leads_to_the_nodes_program` in tests/system/test_job_folders.py, which is expected to fail.
