# An upgrade refuses a server's own volumes

**Found by** the independent check of the operator's tools.

**Symptom.** Under 0.1.0 one of three servers had been down until its copies were made again. It came back, and the cluster was upgraded.
That server then refused its volumes as another's, and the other two waited for it.

**Cause.** Volumes with no mark were taken for those of any server that the catalogue lists for all their blobs. Copies that have been
moved stay in the volumes until they are compacted, and with three servers both of the others hold them all.

**Fix.** That server must stand out: every other one must lack a quarter of the blobs, and at least twelve. A small cluster is still
judged by the receipts in its log.

**Cost.** Another server's volumes are accepted if the catalogue cannot tell, and then count as an old disk.

**Test.** `UnmarkedVolumes` in `tests/node`, which is random.
