# A rekey puts bare files out of reach

**Found by** the independent check of the operator's tools in release 0.3.0.

**Symptom.** `wick cap recover` refused a bare file's capability from before a rekey, so the file could be neither read nor destroyed.

**Cause.** It knew the cluster's objects by the present ports, which a rekey changes.

**Fix.** A rekey notes the former ports in its folder, and the command accepts those.

**Wrong guesses.** Accepting any port would turn another cluster's capability into one for an unrelated file.

**Cost.** It works only in the folder of a server that had the rekey, under this release or a later one.

**Test.** `test_an_earlier_file_brings_no_secret_back` in `tests/system/test_rekey.py`.
