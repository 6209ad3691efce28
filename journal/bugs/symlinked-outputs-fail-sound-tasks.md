# Sound tasks fail if an output is, or lies behind, a symlink

**Found by** the independent check of jobs in release 0.3.0.

**Symptom.** A task that made its output's folder again behind a symlink was told that the output "was removed". One that moved a symlinked output aside was told that it "was changed elsewhere".

**Cause.** The removal was reported under every declared path, but the new draft only under its own. And a moved symlink counted as read at its own version, while the check compared that of its target.

**Fix.** At the end each declared path is followed once, and a draft is reported under all that lead to it. A moved symlink counts as read at the version that its lookup found.

**Cost.** None.

**Test.** `tests/system/test_output_paths.py`
