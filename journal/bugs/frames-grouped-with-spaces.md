# Spaces inside frame numbers split them

**Found by** the independent check of the operator's tools.

**Symptom.** `--frames '1 001-1 240'` queued frames 1 and 240.

**Cause.** Only a comma was checked for grouping thousands.

**Fix.** A space is checked by the same rule. `1 100` is still two frames, as `1,100` is.

**Cost.** `1 001` as two frames needs a comma and a space.

**Test.** `Frames.SpacesDoNotGroupThousands`.
