# A silent machine's closed file was dropped if its folder had been revoked

**Found by** reading the servers' side of [the mount's fault](revocation-ends-pending-versions.md).

**Symptom.** A workstation closed one copy of a file's descriptor, the folder was revoked, and the workstation died. The bytes were in neither the name nor its history.

**Cause.** The servers name a silent holder's pending version by the step that they stored with it, which has the directory's old generation. So both that step and its
fallback, which only adds to the history, were refused.

**Fix.** The fallback takes the directory's present generation, from protocol 5 on.

**Why it is not named.** The servers cannot tell whether its holder could still reach the folder. A thief could then keep a version pending, and replace the file after the revocation by falling silent.

**Cost.** None.

**Test.** `test_a_closed_file_is_kept_if_its_folder_is_revoked_before_the_servers_name_it` in `tests/system/test_silent_writers.py`.
