# What the mount's rules leave open

After [the rules](a-local-disk.md) were built, the README still had entries about the mount that lost data or gave a wrong answer. Most ended by a rule. This page has the choices, and the arguments for what is left.

## Ended

| Case | Options | Chosen, and why |
| --- | --- | --- |
| `: >> out`, and then a failed rewrite, left an empty output | Call it a private output until its first line, or a log that is not published until then | The second. As a private output it would have been marked outdated after a failure, would have failed beside another appender, and two tasks' locks on it would not have met |
| A job could not link a held file | Hold both names, give `EXDEV`, or publish it | Publish it. A link publishes a private file too, and a copy would have shown the same bytes |
| A follower got `ESTALE` after its own `fchmod` | Make it mirror the writer's draft, since Linux takes the answer's size, or answer with its own size | Its own size. The mirror had given it unsaved lines, which then moved |
| `cp`, `install` and `mv` had their `O_EXCL` dropped, by their names | Find a fact, or delete that | Deleted. `cp` and a taker of a lock file make the very same calls. `mv` needs nothing, since a refused name now shows. `cp` fails aloud, as in a race on a local disk, but for as long as the other copy takes |

[Links](removing-links.md) and [daemons](who-holds-a-lock.md) have pages of their own.

The first is not quite ended. A lock publishes the empty log, so that other tasks' locks meet it, and a failed rewrite then leaves that. At the lock, such a task has made the same calls as one that will only append.

## A later save undoes a declared output

An output acts as a private copy that is moved into place. On a local disk, `text=$(cat f); ...; echo $text > f` undoes a `mv new f` that comes in between, and keeps no history. So each of the README's cases is what
the stated rule gives. The `EIO` is an extra, and rests on one fact: this machine has read an older version, and not this one.

| Case | Why it has no such fact |
| --- | --- |
| It found the output missing | So does every `make`, and every script that waits for a frame and then removes it. The overwrite's own lookup finds the new version, exactly as their `stat` does |
| The bytes came by another machine, or without a mount | The saver has made no call about the old version |
| It tries again | That is the way to undo an output on purpose |

## A reader with pages of its own misses a mapping's stores

Linux keeps pages by inode, tells a mount of no store, and serves a cached page or a mapping without asking. So two descriptors agree on stores only if they share an inode.

- Readers that began on different versions must keep different bytes, and one writer can share with only one of them.
- A follower that shares an appender's inode gets torn lines when a merge moves them. Sharing only with appenders that can map would give that to every log that is opened with `a+`, which is far commoner than one that is mapped.
- Sending all reads past the pages would mend `read` alone, at the price of the whole cache.

No rule was found that does not trade this for a commoner wrong answer.

## A follower that `/proc` does not show reads zeros

A reader takes the last page, and then the size. If it loses its core in between while the file grows, it copies that page's zeros. So either the mount must know that no reader is there, which takes `/proc`, or the old page must
have the new bytes first. [Three ways to do that](bugs/starved-follower-reads-zeros.md) have lost already.

The case is known from Linux's source. A real mount has not shown it, in 2,400 growths under three such readers on a loaded machine. [The fake Linux](a-core-without-fuse.md) shows it at once if it hides its readers.

| Option | Verdict |
| --- | --- |
| A mount in a pid namespace of its own sends every read past the pages | It would have no cache, and before Linux 6.6 no shared mappings |
| Wait for a fixed time before each growth | A guess |
| A helper maps the last page, and stores the new bytes past the end, which takes no lock | Not tried. It needs an open for writing, which a read-only file refuses and `inotify` reports, and newer kernels clear those bytes whenever they write the page back |
