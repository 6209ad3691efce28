# Drafts that a quota had refused flooded the servers

120 frames of 900 KB failed in a tree that was over its quota, as they should. With no job running, the servers' disks then grew from 67 MB to 8 GB, and the processor held 150 MB. Once the tree was emptied, it filled again.

A draft that cannot be published goes into the history, and its keeper tried that every second for as long as the error might pass. That suits an outage and full disks, which refuse the upload itself.
A quota refuses only the naming, so each try stored the bytes again. Uploading once would have spared the disks, but not the processor's memory, and the drafts would still have refilled the tree.

The keeper now tries once against a quota. A workstation then keeps the bytes on its own disk, and a task, which has failed and can be run again, says that they could not be kept.
