# A busy processor's memory was not shown to level off

**Found by** the outside check's hour.

**Symptom.** A processor gained 1.3 MiB in each third of the hour.

**Cause.** Probably bounded tables that were still filling. Each row is one run of up to four minutes on one processor, and
gives the node's `RssAnon`.

| Load | Result |
| --- | --- |
| 6,189 spawns of `echo` | Level at 13.3 MiB from about the 4,096th, when the table of ended processes is full |
| 5,857 jobs of `echo` | Level at 2.4 MiB |
| 12,502 jobs that read and rewrite one file, with the default file cache | Still rising, by about 370 bytes a job |
| 2,783 jobs that read and rewrite 100 files, with `file_cache = "16M"` | Level at 25 MiB from about the 1,000th |

**Fix.** None seems to be needed. No run has been long enough to fill the default cache, or to show a very slow leak.

**Cost.** None.

**Test.** None.
