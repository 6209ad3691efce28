# The packaged manual had dead links

**Found by** the independent check of the operator's tools.

**Symptom.** Links between the guide, the README and the changelog led nowhere in `/usr/share/doc/wick`.

**Cause.** The contents of `docs/` were installed one level up, and the journal not at all.

**Fix.** They are installed as they lie in the source.

**Cost.** The guide is now in `docs/guide` there.

**Test.** `test_the_manuals_links_lead_somewhere` in `test_package.py`.
