# Each new version of a file inherited a damaged chunk

**Found by** the outside check, in a full run of the tests on a busy machine.

**Symptom.** After a disk had been damaged, `wick status` showed files short of copies for three minutes, until the check
gave up. The server mended 900 blobs meanwhile, each once.

**Cause.** An edit borrows its unchanged chunks from the version before, unread. A file that was edited all the time passed a
damaged chunk on faster than its versions were mended, so its newest version never had two good copies.

**Fix.** A chunk that has been found damaged is lent no more, and the writer sends it again from the other copy. Reading
every chunk that is lent would also cover damage that nobody has seen, but each small edit would then read the whole file on
two servers.

**Cost.** None.

**Test.** `Sharing.DamageThatHasBeenSeenIsNotPassedOnToTheNextVersion`.

**Wrong guesses.** That the first scrub was slow. The same run's other restarts were clean within 4 s. Its twelve breaches
about names were no bug either: all came after the run had been given up, while clients still wrote to the record that the
judge was reading.
