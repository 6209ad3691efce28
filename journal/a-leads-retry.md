# A lead's retry

**The problem.** A lead could rewrite a script in the show, retry a colleague's job, and so run anything with that colleague's whole root. A test read the colleague's diary in that way.

Part of that is not new. A queued frame runs whatever the show holds when it starts, so any artist can already affect it, and its owner took that risk by submitting it.
What a retry adds is that the risk never ends: any job that is still remembered can be run again, at the lead's choice, long after its owner has finished with it or has killed it.
So the rule binds only the tasks that a lead queues again. Pausing, resuming and skipping move tasks that their owners have queued.

| Option | Verdict |
| --- | --- |
| Refuse the retry if the lead has changed the show since | Mending a file and retrying is the usual case, and a lead can have a second account make the change |
| Allow only failed tasks | The diary was read by a failed task |
| Hide the retried task's log from the lead | The script writes to the show instead |
| Run it with the lead's root | It turns the hole round: the artist's command gets the lead's other shows. And anybody may name any show |
| Run it with the show alone | A library of textures is another show. A renderer that lacks one often goes on, so the retry would save a wrong frame |
| Make a directory with links to what both have | Somebody must own and remove it, and a save to the owner's home would land there in silence |
| **The owner's root, but only what the lead has at the same path. Anything else fails the task** | Chosen. Neither gains anything, and a retry either sees what the first attempt saw or fails loudly |

The mount does it, since a job gets inodes only from lookups and listings. Such a task has no shared index, which holds what the owner's other jobs have seen, and so no pages from the library either. That cost was not measured.

**What is left.** The task can tell whether a guessed name exists in its owner's root, since an absent one must stay absent for search paths to work. It keeps the job's environment and input, and its saves have the owner as their author.
