# A job's draft was kept nowhere if its login's root was revoked

**Found by** reading the project's known issues.

**Symptom.** The task failed, and what it had written was gone.

**Cause.** Only a workstation had [the last resort](draft-of-a-revoked-root-is-kept-nowhere.md) of a local copy.

**Fix.** A processor makes one too, if every directory above the draft has been revoked or removed. Only the node's user can read it, and the job's report names it.

**Cost.** Nothing removes those copies, and a diskless processor loses them at its next boot.

**Test.** `tests/system/test_revoked_jobs.py`.
