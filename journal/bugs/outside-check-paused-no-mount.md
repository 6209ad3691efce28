# The outside check paused no mount

**Found by** an independent reading of the check in release 0.3.0.

**Symptom.** None: `pause_mounts` always passed, and `levels` saw no mount grow.

**Cause.** Mounts were found by their command line. Each has a `last-answers` child with the same one, and the later process won.

**Fix.** That child is left out. Every fault also proves its effect.

| Fault | Proof |
| --- | --- |
| A pause | The process has stopped. A node's owns its socket, and a mount leaves a lookup unanswered |
| A kill or a move | The process has gone, and the next has another id, or another address |
| Any of the network | The firewall's rule has counted packets |
| A wrong clock; a slow or failing disk | The shim has counted a reading, or a write |
| A bad sector | Another program fails to read it through the shim. The server may have no reason to try |
| A power cut; a full or wiped disk | A write fails, or the folder is empty |
| Damage | Every byte that is written differs from the one that it replaces |

**Cost.** A fault lasts until its effect has shown, which adds milliseconds.

**Test.** `system.promises`. With the child put back, `pause_mounts` ends the run.
