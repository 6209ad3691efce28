# `--name=$EMPTY` swallowed the next word

**Found by** the independent check of the operator's tools.

**Symptom.** `wick submit --name= --after=JOB ...` named the job `--after=JOB`, and ran it at once.

**Cause.** CLI11 takes `--name=` for `--name` with its value still to come.

**Fix.** Such a word gets the NUL that already hides other odd words from CLI11.

**Cost.** None.

**Test.** `test_an_empty_value_does_not_swallow_the_next_option` in `tests/system/test_wrangling.py`.
