# A file that was renamed over a log erased others' later lines

**Found by** the independent check of [the rule for drafts and names](../drafts-and-names.md).

**Symptom.** A program renamed an unclosed file over a log that its own machine was writing too. Lines that other machines then appended were gone after its close.

**Cause.** This mount's lines must end with the replaced file, and could not be told from others'. So if it had any, none were kept.

**Fix.** Each save of the replaced file notes which bytes it has added, and the new file gets all the rest. If such a save's reply is lost or takes over 1 s, its lines are kept too.

**An option that lost.** The replaced file could go unsaved from the rename on. But it keeps the name if the new file's writer is killed, and its `fsync` would then have lied.

**Cost.** 16 bytes for each save that follows another machine's, until the new file is closed.

**Test.** `test_but_it_gets_what_others_add_between_those_lines` in `tests/system/open_files.py`, on a workstation and in a job.
