# A task's delayed removal took another machine's later save

**Found by** reading the code, and then reproduced.

**Symptom.** A task ran `rm d/f; mv d old` on its declared output `d/f`. A workstation then saved `old/f`, which vanished when the task
succeeded.

**Cause.** The removal of an output is only hidden at first. When it was carried out, it removed whatever had the name by then.

**Fix.** It removes only the file that was there when the task removed it, whatever mode or time that has been given since.

**Cost.** One lookup, mostly cached, when an output is removed, and one when the removal is carried out.

**Test.** `test_a_removed_output_whose_folder_has_moved_spares_anothers_later_save` in `tests/system/test_moved_outputs.py`.
