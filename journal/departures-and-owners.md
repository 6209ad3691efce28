# Servers that leave, and disks that are not a server's own

## A save on servers that have gone

A save was acknowledged although both its holders had retired between its upload and its commit. A receipt proved that
a server had once had the bytes, and nothing tied it to the roster, which lives in another group.

Checking the leader's own map was considered and not built: the map can be old, and a retiring server's count of zero
would still not be final. Each name group now commits the list of departing servers and checks receipts against it when it
applies a command, and the count commits that list first. Expelling a server waits for the same commits.

One guess was wrong. The leader already had an error for an upload that was lost, with the code `timeout`, and the
client was first made to upload again on that code. It never saw it: the directory server turns a timeout during
admission into `busy`, so in the simulator the leader tried 950 times and the call ended with its outcome unknown. A lost
upload is now `corrupt`.

## Whose disk it is

A mark for the whole data folder would miss a folder that mixes parts, and a field in each format would need each store
to be opened, which changes it. So each folder has a mark of its own, written by a wrapper around the disk, which also
covers logs and stores that are added later. A volume's id carries 24 keyed bits, so that one stray volume is found without
reading any.

Data from 7bee117 has no marks. Its logs do not name their server: the crash vector lists every member alike. The volumes
do, indirectly, because a root's stamp is also in the receipt that the log keeps beside the server's id. A small cluster
has everything in its log, and a large one has the catalogue in its store, so both are consulted. Only proof refuses a
disk, since a wrong refusal at an upgrade would stop every server at once.
