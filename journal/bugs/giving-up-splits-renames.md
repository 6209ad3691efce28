# After giving up on servers, renames between groups are half done

**Found by** the independent check of the core.

**Symptom.** Some groups went back in time and others did not. Old files that had been moved between them had both names or neither, and
`wick fsck` found nothing. Removing one of two names reclaimed the file under the other.

**Cause.** A rename takes the entry and its reference from one group's log to another's, and leaves no history. Only one half was lost.

The same goes for a new directory whose parent's group forgets it, with all that was saved in it, and for a link to a file whose own group
forgets it. The holders then erased that file's bytes within a minute.

**Fix.** A file with two names is [kept as long as either](giving-up-loses-later-links.md). At first the rest was left to `wick fsck`, which could
not give back a directory or an erased file. Now a group that has skipped tells all the others, and each lists the entries that name its objects.

- A named file with no record gets it back from the entry, with the holders that say they have its bytes. Until its group has done that, the
  group reports a horizon of 0, so no audit erases anything.
- A file that counts a name but has none gets an entry in `/lost+found`, which takes over the reference. So does a directory with no home entry.
- A home entry that its directory disagrees with becomes the home if there is no other, and otherwise a link.

**Why it is safe.** It never removes a name. A destroyed file is not brought back, since only numbers that the surviving history never gave out
qualify, and each only once. What looks nameless is checked again, by the search that renames cannot evade or by the parent's version.

**What cannot be had.** The old name itself: one group has forgotten it and the other has erased it. A small file that was still carried in the
lost log, and a directory whose record was only there, are among the changes that are given up, and their names stay to show it.

The first version could miss a link that was renamed while the groups were listed. They now note such renames, as they do for a search.

**Cost.** After a skip, each name group reads the name space once, and its leader keeps eight bytes for each name of its files. No space comes
back until then. What a lost change removed may appear in `/lost+found`.

**Test.** `Seeds/GoingBack` in `tests/directory`, which is random, and `tests/system/test_salvage_names.py`.
