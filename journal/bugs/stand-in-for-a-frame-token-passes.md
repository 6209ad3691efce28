# With `{frane}`, all frames wrote one file

**Found by** the independent check of the commands in release 0.3.0.

**Symptom.** The job succeeded, with one file of that name.

**Cause.** Only jumbled, missing and doubled letters counted as slips.

**Fix.** So does one wrong letter. And where the arguments, or an output, have no good token, any word in braces is refused if it is near "frame", has a padding or comes before a dot.
Refusing every word would have refused `awk '{print}'`.

**Cost.** A script that reads `WICK_FRAME` itself must get a pattern such as `{layer}.exr` through a variable.

**Test.** `Frames.AnyWordInAFramesPlaceIsRefusedIfThereIsNoToken` in tests/run.
