# Saves whose answers are lost

**The problem.** The mount had three ways to ask whether such a save had happened. Appends asked the directory, which remembers each saver's last save. Other saves
compared the entry's size and time with their own. The save of a closed log relied on the name's version. The last two are wrong as soon as another
machine appends or renames, and the independent check of release 0.3.0 made each run a change twice.

**The rule.** Every save that may be sent again has a saver and a number, and keeps them until one try is answered. Only the directory's record says whether it happened.

| Option for telling the tries apart | Result |
| --- | --- |
| Store the draft's size, as appends did | Two tries with a truncation between them can have the same size |
| Send only the same bytes again until they are answered | The old upload must be kept alive for hours |
| Store the try's index, and keep the tries in the mount | Chosen. The servers only repeat that number, so they need no change |

The size and time are still compared, but only once the save is known to have happened, to spare a merge if nobody has changed the file since.

Two saves have no saver. A pending version is named by its claim's id, which works once. An empty file that is named for a lock must wait for an exclusive creator, as no
rewrite does. If that goes unanswered, the draft stops counting as a truncation, so a second save can only make an empty file where there is none.
