# Taking a share back

**The problem.** A guest who had linked or noted a subfolder of a share went on reading and removing files after the share was revoked. So did a thief after `wick user renew`.
Two holders got the very same capability for a file, so nothing could tell them apart. A script that linked `/shared/hero` as `/short` showed it every time.

## What a grant is

None of these was built but the last.

| Option | Verdict |
| --- | --- |
| Revoke everything below the directory | Unbounded, and it ends the owner's links, sealed copies and open files too |
| Ask whether the object is still under the shared directory | A file has no parent, and a move would change who may read it |
| Chain conditions, as macaroons do | The text would need a field that grows |
| Hide the number in the check, so that 0.4.0 clients can carry it | No cache could tell which of its entries had ended |
| A number with a generation, which a revocation raises. A link across grants stores a child of both | Minting needs the present generation, even in a state machine. And it leaks: a third person who is given a folder with such a link gets the child, which outlives their own grant |
| **A number for a set of anchors, which is either in force or has ended** | Chosen. Minting needs no state. What has ended only grows, so it rides on the set of removed accounts, which already survives failovers, recoveries and added groups, and reaches every cache |

The price is that a lookup through a link needs the number of a union, so each server asks the register once for it.

## Wrong guesses

- **That a link needs to store no anchor which its directory's capability has.** A guest links a folder of their own into the share. Seen from there it has all the share's anchors, so whatever is
  linked or moved into it comes out clean on the other side. Hence realms, and the refusal of renames *into* a grant as well as out of one.
- **That it is enough to end the grants and then revoke.** In between, a guest who follows a fresh link gets a new number with the same anchor. So an anchor has a generation, and stays ended.
- **That a moved file is as good as a copy.** Its bytes are, but a move out and back would leave the guest a lasting capability for the owner's file, with `d`.
- **That a mount's check of `ln` covered links to directories.** Their symlinks' inodes have no parent. A job could so have copied its user's shares into a thief's folder, which its system test showed.
- **That a job could follow the founder's links with no grant.** It then outlived a revocation, and could move folders out. A processor now gets the link's anchor, which is the same for every user.
- **That `seal` could go on linking.** An asset that an artist had sealed into a share would have died with their login. It now makes files of its own there.

## Jobs

With the login's grant in every capability, a processor would cache a shared tree once for each user, and peers would not find each other's chunks. Minting without grants for processors, and killing the
jobs of whoever loses one, would end unrelated renders. So only the login's own grant is dropped, at submission, since a renewal kills those jobs anyway.
That costs the run group's leader one call for each login, once.

[Shows](shows.md) build on this.
