# A colleague with `rw` erases a sealed tree for good

**Found by** the independent check of recovery, upgrade and authority in release 0.3.0.

**Symptom.** A sealed tree that was moved out of a shared folder left nothing in that name's history. Once the mover had removed and forgotten it,
nobody could restore it.

**Cause.** A move leaves history if it narrows the entry. That was judged by the rights that the entry shows, which for a sealed tree are always `r`.

**Fix.** A home is judged by its own rights.

**Cost.** None.

**Test.** `Rights.AnOwnerRestoresASealedTreeThatAColleagueMovedAwayAndForgot` in `tests/directory`.
