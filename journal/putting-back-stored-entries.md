# A rollback puts back what the servers stored

**Problem.** A rollback rebuilt a tree from what its caller could see. It linked the capabilities that it was shown, minted new ones for
directories that it had made anew, and found directories by name. An outside test of the ways to get data back showed what followed: links that died
with their restorer, revoked shares that came back, and a shot that was rewound outside the tree.

| Option | Result |
| --- | --- |
| Have `link` drop the anchors that the linker did not need | Not taken. A wrong drop leaks, and it does nothing for revoked links |
| A new kind of edit, in batches | Written first. It changed `directory.proto` and two public headers, on which about 190 of 786 objects depend, and few entries need it |
| A call of its own, `PutBack`, for one name | **Chosen.** It plans the same steps as before, so the log needs no gate. Plain files are still linked in batches of 256 |
| Revive any removed directory by its number, from the cut | Not taken. One that was moved out, worked in and removed there would bring that work's history along, and could no longer be restored where it was lost |
| Revive it only from a removal in the tree's own history | **Chosen.** If a directory is missing, the rollback reads the history of the whole tree once |
| Use any directory that has the name now, so that a second run need not make again what the first made anew | Tried. A test of the fix then gave one client's files to the guests of another's folder. Only one with a mark in its serial is used now |
| Keep who removed a link in the history alone | The user can `forget` that. The cut's copy has it now |

**Whose removal of a link counts.** The history's rule refuses anybody without `o`. For a snapshot that would keep a show's lead from undoing an artist's `rm`, so
only a removal by somebody with `d` counts there. A link that was renamed after the snapshot and then removed has a copy from the rename, so only its directory's history can tell.

**Forgotten moves.** `--at` could have kept a trace of each forgotten move. That does not help a file that was saved and then moved, nor data from 0.5.0. So it counts
a thing's arrivals and known departures since the time, and leaves one that has an arrival too many.

**Cost.** One commit for each link that comes back. One more read in `--at` for each directory that has changed. Where a leader has 0.5.0, it falls back on
a plain restore, and names a link that has left the history.
