# Telling whether a retry has trusted a stamp

## The problem

A failed attempt's lines in a declared log are dropped, but its stamp stays. The retry skipped that step and succeeded without them.

## Options

Only the last was built. The others were dropped by argument, and none was timed.

| Option | Why not |
| --- | --- |
| Fail every retry that finds its command's mark | No render with a declared log could be retried |
| Fail one that does not change every such name again | A crashed renderer's temporary folder would fail all its retries |
| Put the dropped lines first | A table that a retry makes afresh gets its rows twice, in silence. A lost processor leaves none |
| Fetch the stamps at each task's start, and watch only those | One more round trip for every frame |
| Note how each task uses every name, and compare that with the marks at its end | Chosen. The call at the end was made already |

## What counts as trust

A read does, and so does a look, unless the same process goes on to change the name before it writes an output. That spares `>`, `cp` and `rm -rf`, and catches `[ -e s ] || step; touch s`.
A folder that is written in and a file that is locked are tools, or `mkdir -p` and `flock` would fail retries. A listing counts only for names that came or went, since Python lists its folder at each import.

At first, what was made before the log's first line counted too. An independent check showed that Python's compiled modules then failed plain retries. Now only an empty file does.

A trail first held 32 KiB of paths, and one that overflowed failed every retry. The same check showed that this failed renders of many tiles, and that 3,000 files with a line each took 16 s instead of 2.
It now holds 8 KiB, and an overflow fails only a retry that changes fewer names.

Outputs that are edited or rewritten from their old version are left out. `ar` reads the old archive, and rightly trusts the objects of a failed `make`.

## What stays

Three programs make the calls of sound ones: one that tests a stamp and rewrites it before it logs anything, one whose stamp is a folder that it writes in, and one whose stamp is outside the name space.
So does one whose stamp has bytes, or is a folder, and comes before its first line. They get only the remark in their report. All but the third have a test that is expected to fail.

A later independent check found four more, which have such tests too: a removed or listed stamp after many files, a mode, a list that was emptied, and a stamp that is moved aside and read there.
None was tried. Each rule that would catch one also fails sound retries: those that list a folder of tiles, run `chmod +x`, open an empty file, or rotate one.

One more rule was weighed for these: a name is a stamp if the failed attempt looked at it, logged, and then changed it, and the retry logs nothing in between.
But `if not exists(d): log("making", d); mkdir(d)` does just that, and each of its retries would fail. It was not built.
