# After `--give-up-on`, the search for moved copies passed over a silent server, or never ended

**Found by** reading [the search](survivor-erases-a-moved-copy.md), and then shown in the simulator. It was not staged with real processes.

**Symptom.** A file's last copy was on a server that its record did not name. If that server was silent, the search ended without it, so
it was free to erase the copy on its return. If it was retiring, or the copy was damaged, the search failed each time. No space then came back
anywhere, the group's later files were not searched for, and nothing was put in `/lost+found`.

**Cause.** Silence counted as having no copy. A retiring server may not become a holder, and a damaged copy gets no receipt. Any one
failure ended the whole salvage.

**Fix.** The search is repeated while a file has not been found and a server is silent that is neither its holder, nor given up, nor expelled.
The same goes for a file whose record is lost. A retiring server's copy is fetched by another. A copy that no server can mend is passed
over, once the lost holders have been expelled. A failure with one copy holds up only erasing, and is logged.

**Cost.** In those cases no space comes back until the silent server returns or is expelled.

**Test.** `tests/file/stray_copies_test.cc`.

**Wrong guesses.** The first fix repeated the whole salvage while it waited. Its independent check showed that each round then put files
that had been revoked since into `/lost+found`. A group now records that it has mended its names, which
`Mending.IsNotRepeatedWhileTheSearchForCopiesWaits` shows.
