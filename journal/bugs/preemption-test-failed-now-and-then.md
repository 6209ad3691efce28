# The test of pre-emption failed now and then

**Found by** running the system tests while their processes were stopped at random for up to 0.4 s, as on a busy
machine.

**Symptom.** `test_a_wrangler_preempts_for_another_users_shot` waited in vain for the bulk job. It always did if one
processor was paused as the test began.

**Cause.** The test was wrong. Its bulk tasks sleep unless they are on their second attempt, and it rushed the shot
without knowing that both had begun. A task that is not yet placed, or is stopped before it begins, rightly still has
its first attempt to come. The shot's two tasks could also run in one slot, one after the other.

**Fix.** The test waits until both bulk commands have begun, and the shot's tasks wait for each other, so both slots
must be taken.

**Cost.** None.

**Test.** `tests/system/test_wrangling.py`.

**Wrong guesses.** That it was enough for both tasks to show one attempt. That only says that they are placed, and the
test still failed in 2 runs of 20.
