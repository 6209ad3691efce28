# Changing the cluster's secret

One secret made every port and check field, so a stolen server's disk or ticket gave all authority for ever. The cure was to export to a new
cluster, which loses history and capabilities, and copies 90 TB. But entries hold only an object's number, its generation and rights, and no
command verifies a stored capability when it is applied. So the same disks serve under any secret, and replicas that apply one log under
different secrets agree.

## Who remains

The thief has all authority too, so nothing that the old cluster says can be believed. The danger is a server that the thief has listed:
servers show their pass to every listed port, and that pass can mint.

| Option | Verdict |
| --- | --- |
| Send the new secret to each listed server's port | The roster is the thief's to change |
| The operator confirms the roster first | The thief adds a server between the look and the change |
| Each identity lists the ports that remain, and later joiners carry a signature | The ports come from the roster, unless a file goes round twice |
| The kernel refuses to show the pass at other ports | Clients would still show theirs |
| **A server's port follows from the new secret and its id** | Chosen. Whoever was given the secret remains, and no list is needed |

The secret travels in a file, as tickets do. Machines are done one by one, in any order, because servers with different secrets are only
partitioned. So there is no protocol to interrupt, and it works when the thief has locked the administrator out.

## What was nearly missed

- The stored roster also holds the groups' ports, and a stored era its heirs' ports.
- A job's long log is a stored capability. Left alone it could be neither read nor destroyed, so it is minted again when it is read. A processor
  must then not be able to report one with an old port.
- Receipts and tags shared a key. Receipts now use the present secret.

## Tags

Tags stay under the first secret, since every entry for a file stores one. A tag binds a blob to a file, so a thief with a new login could
forge one for any blob whose id and hash they knew.

| Option | Verdict |
| --- | --- |
| Rewrite every entry | It takes hours, during which the hole is open or the files unreadable |
| Compute the tag at each lookup | Every place that gives out a description must do so, and one that is missed makes files unreadable only after a rekey |
| **After a rekey, the server asks the file's group which blob it has** | Chosen. It costs one call for each file and server, and nothing in a cluster that keeps its first secret |

## What was left

Unfinished jobs end. Minting their capabilities again would also revive the thief's, which may have the whole name space and the network.
