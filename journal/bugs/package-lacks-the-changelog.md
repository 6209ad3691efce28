# The package lacked the changelog, and the upgrade a step

**Found by** the independent check of the upgrade.

**Symptom.** The packaged manual said to read the changelog first, and pointed to the README's known issues, but the
package had neither. No step mended the settings of a server that had joined under 0.1.0.

**Cause.** Only `docs/` was installed. The fix for joining servers helps only those that join later.

**Fix.** The package has both files, and the upgrade has the step.

**Cost.** None.

**Test.** `tests/system/test_package.py`.
