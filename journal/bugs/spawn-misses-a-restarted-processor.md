# A spawn misses a processor that restarts meanwhile

**Found by** the independent check of the core and its clients.

**Symptom.** It failed after 30 s, though the processor had been back for 29.

**Cause.** The processor's port was looked up once, and is new at each start.

**Fix.** A spawn or a new segment first waits until the processor answers, and looks it up again every 2 s. Cutting the real call short would have left its outcome unknown.

**Cost.** One round trip.

**Test.** `test_a_spawn_finds_a_processor_that_restarts_meanwhile` in `tests/system/test_process_ends.py`.
