# No revocation orphans an object

A revocation gives the new capability to its caller and to at most one entry. If those were lost, nobody could read the data, remove
the directory or get its space back. Half a revocation, lost with a server, did the same. None of these options was measured.

| Option | Verdict |
| --- | --- |
| Renew the home along with the link | It gives the directory back to all who can read the home's parent, from whom it may have been revoked |
| Make the link the home | `rm -r` of what was a link would delete the tree |
| Let a revoked home be removed with its tree | Those who were shut out could destroy the new holder's data |
| Have salvage guess which revocations were half lost, and link those | Built twice. Both guesses undid revocations that were meant, for every reader of `/` |
| **The administrator can have any object's present capability** | Chosen. A person decides, so nothing is guessed |

It is no new secret, since entries hold only a number and a generation, and any server mints from those. It is a new power for the
admin pass, so that needs every right. The administrator could already replace any user's login and so act as them.

Salvage lost its comparison of generations, a read of every named file's record, a call, and a field in two kinds of record.
