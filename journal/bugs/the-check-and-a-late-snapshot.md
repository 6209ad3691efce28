# The check blamed a snapshot that came late

**Symptom.** `system.promises` failed with one breach: a `remove_tree` ended as `incomplete`, since "the directory has snapshots", and no fault excused that.

**Cause.** Under 30% loss, `create_snapshot` had ended as "outcome unknown", which the loss excuses. The client then removed the snapshot, passed over any failure of that, and removed the tree.
The snapshot took effect in between, as an unknown outcome allows. So the refusal was right.

**Fix.** When the tree's removal is refused for a snapshot, the client reports why the snapshot's own removal had failed. That needs its excuse like any call. "Not found" passes only after a step whose outcome was unknown.
