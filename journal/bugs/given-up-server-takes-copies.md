# A server that was given up takes copies of files

**Found by** the independent check of the core.

**Symptom.** A server that had been given up was started again and again, as systemd does. Each time it stopped within a moment, but in 8 s it
took 10 MB of new files, which then had one copy on a running server.

**Cause.** It learns of its ban from the first answer of another server, and stops at its next look, up to 250 ms later. It stored files all along.

**Fix.** A server stores no upload until it has heard from another, nor once it knows that it must stop.

**Cost.** A server that starts and reaches no other takes no files, though clients may reach it.

**Test.** `Copies.AServerThatWasGivenUpTakesNone`.
