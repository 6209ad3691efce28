# A task that read its output through a link erased another's update

**Symptom.** The task declared `/shows/list`, read it through a link to `/shows`, and rewrote it. Another machine's save in between was lost, with status 0.
So it was through a symlink that the task made itself.

**Cause.** The mount found out which places were outputs only before a change, so the read had passed unseen.

**Fix.** Looks and reads are noted for every file that has an output's last name, by its folder's object. Whether it is the output matters only at the commit.

**Cost.** Linux does not cache the names and attributes of such namesakes.

**Test.** `ReadByAnotherPath` in `tests/system/test_linked_outputs.py`.

**Wrong guesses.** Following the declared paths at each read misses a symlink that is made after it.
