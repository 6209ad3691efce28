# Shows

**The problem.** A show was a link for each artist to one share. Taking one person off meant revoking it for all, the link showed as a symlink, and any artist could swap a published asset.

## One cache for all members

Name caches, page stores and peers all go by capability, and each member needs a grant of their own. Only the last option was built.

| Option | Verdict |
| --- | --- |
| Jobs keep the member's grant | Safe with no new code. But every processor keeps each show once for each member, and peers serve only the same member |
| Give processors a common grant, and kill all of a leaver's running tasks | Simple, but it ends an eight-hour render of another show |
| The same, only for the job's own show, marked by a grant on its root | A library of textures is another show, and is what most needs sharing |
| Ask each processor at a removal which jobs have entered the show | It misses spawned processes, and a silent processor holds the removal up |
| **A common grant, with the member's checked by the job's mount and carried by its changes** | Chosen. The job loses the show and nothing else |

A cold check would have put a round trip before the job's first request in the show. Ending a grant already waits out one lease for answers that caches have handed on, so the mount trusts a fresh entry for half of that, and fetches the verdict meanwhile.

`test_a_second_members_frame_reads_nothing_from_the_servers` counts the bytes.

## Reserving

| Option | Verdict |
| --- | --- |
| A flag on one entry, which hides `w` from lookups | The first design. It binds nobody who had entered, noted or linked the folder before, which is every artist with a shell open |
| The same, and give all artists new grants | It breaks their running jobs |
| Ask at each change whether the directory lies under a reserved one | It needs ancestors in other groups, exactly and not lazily, so the main job would pay |
| **A guard on every directory below, and a pin on every one above** | Chosen. Reserving costs a commit for each folder, and a change costs nothing more |

The price is that an unreserved folder cannot be renamed into a reserved one, as with XFS's projects.

## Wrong guesses

- **That rights alone make the roles.** A move between folders narrowed the entry to the mover's rights. So once an artist had moved a folder, no lead could reserve it or forget its history. Within a show it no longer does.
- **That an artist has no `d` on any file in the show.** They have it on a bare file of their own, and could link that in, wait for it to be published, and destroy it.
- **That a real directory is only a matter of display.** `rmdir` removes a link, so `os.removedirs` would have climbed out of an emptied shot and taken the member's own link.
