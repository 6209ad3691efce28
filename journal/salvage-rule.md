# Whatever a group still holds gets a path

**Problem.** When only some groups go back in time, a move or link between two of them is left half made. Salvage asked of each file whether any entry
mentioned it, and of each directory whether it had a home. An independent check found four cases that passed both: a loop of directories, a file that
only history mentioned, a moved symlink, and wrong counts of hard links.

**Rule.** Every record that stands for a name is compared with the entries, one for one: a reference, a parent, a member of a link set. A symlink or link
had no such record, so the group that it leaves now keeps one. Names go on changing during salvage, so each mending step checks again, or does no harm
where nothing was wrong. In doubt it makes a spare name in `/lost+found`.

These were weighed, and not built:

| Option | Why not |
| --- | --- |
| Shelter a file only if it has no live name | A copy is the same file. A moved copy would lose its name for good, and its reference would leak |
| Leave ordinary history for a moved symlink | Restoring a tree would bring it back at its old name, and nothing would tell anybody that it was missing |
| Put a lost symlink back at its old name | After two moves there are two old names, and either may be in use |
| Keep handovers for ever | Once the history of a removal has ended, the handover looks like a loss. Every recovery would bring back old symlinks |
| Break a loop by turning one home into a link | The tree would keep a link to its own top, on which walks run in circles |
| Set each link set's count to the number of names found | A listing is not a snapshot, so it would miscount links that change meanwhile |
