# Status 0 of a copy means whole and right

**The problem.** `export` exited with 0 without a file that had been moved from a directory ahead of it to one behind it. `get -r`, `put -r` and
`seal` had the same fault. `put` saved a mixture of a file that was being rewritten, and `import` dropped owners and attributes in silence.

**Trees.** Each directory's version is noted before it is listed, and looked at again after the whole walk. If none has changed, the copy is the tree
as it was between the two passes. That costs one more call for each directory that is not sealed. These were considered and not built:

- *List again and compare.* It costs a second walk, and a file that keeps moving can be missed by both.
- *Compare the directory's time alone.* `rsync` and `tar` set it back. A local folder has a change time, so `put -r` uses that.
- *Complain only of moves.* A live tree would then pass more often, but the servers keep no record of renames, and saving under a temporary name is one.
- *Snapshots* would end the errors too, and are the right next step.

So an export of a tree that is in use exits with 1, as GNU tar does, and names the directories. Its archive is still finished. A seal fails whole.

**Files.** Comparing size and time misses writes through a mapping, and those within one tick of a coarse clock. So `put` also reads the file again
and compares hashes, before it names anything. Two equal readings are the bytes that the file had between them. That costs a second read of the local
file, which has not been measured for one that is larger than memory. A read lease would show that nobody writes, but only to the file's owner.

**Tests.** `tests/system/test_changing_trees.py`, and `Walks.ASealHasAFileThatIsMovedMeanwhileOnceOrFails`.
