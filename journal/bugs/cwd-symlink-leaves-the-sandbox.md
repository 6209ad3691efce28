# A `--cwd` symlink leaves the sandbox

**Found by** the outside check of release 0.1.0.

**Symptom.** A job whose `--cwd` was a symlink to `/proc/self/fd/N` started in the launcher's `/proc`, or in the folder
of every user's segments. It could read others' command lines and, under a node that is not root, read and overwrite
their segments.

**Cause.** The command's process only marked its inherited descriptors close-on-exec. It still had them when it entered
its directory and when it looked for its program.

**Fix.** It closes all but its streams, one socket and one eventfd before it follows any path. The keeper, which needs
its descriptors, skips a mount's path that leads through one.

**Cost.** None.

**Test.** `test_no_path_leads_through_a_descriptor_of_the_node` in tests/system/test_job_folders.py.
