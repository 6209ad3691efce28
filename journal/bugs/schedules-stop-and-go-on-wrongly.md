# A schedule stopped in silence, or outlived its user

**Found by** an outside test of schedules.

**Symptom.** A folder named `.snapshots` stopped its parent's schedule and rollbacks. A removed user's schedule went on.

**Cause.** The refusal that tells a person of the hidden name also met schedules and `undo-` snapshots. Nothing looked at a schedule's account.

**Fix.** Only a snapshot by hand is refused. A schedule whose account has been removed counts as absent. Its record stays, since erasing it could race with a new schedule.

**Cost.** A show's schedule ends when the lead who set it is removed, and must be set again.

**Test.** `tests/directory/schedules_test.cc`.
