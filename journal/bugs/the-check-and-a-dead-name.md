# A dead name that a restored tree lacked

The backup's rule in `tests/promises` once failed on its own `get -r`, which passes over a dead name with a status of 1. The restored tree gave no such complaint, so it seemed that a restore drops revoked names in silence.

It does not. Tried by hand, a revoked file, and a link to a revoked directory inside or outside the tree, all come back revoked. A name of something that has been *destroyed* is left out, and `backup create` names it.
A read gives one message for both, "altered, revoked or destroyed", and the check's clients do both to the files of their sealed trees. That fits the failure, though that run's own remarks were not kept.

The rule had been relaxed to ignore all dead names. It now demands that each is either dead on both sides, or named by `create`.
