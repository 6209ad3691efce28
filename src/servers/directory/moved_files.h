// A task that moves a file onto a declared output takes the old name away at once, but the new one comes only
// if the task succeeds. So the removal commits together with a `MovedFile`, which says "put this name back".
//
// The commit that gives the file's bytes a name again *settles* that record. If the attempt is fenced first,
// the leader puts the name back. Until one or the other, the history keeps the file, whatever its age.
#pragma once

#include "servers/directory/coordinator.h"

namespace wick::directory {

// Adds the steps that settle the records which the request's edits name, in whatever groups they are.
Result<void> plan_settling(NameGroup& names, const proto::ChangeRequest& request, Plan& plan);

// For a step that removes this entry, which has just gone into the history.
Result<void> record_move(Transaction& transaction, const stored::Step& step, const stored::Entry& entry);
// As `Steps::hold` and `Steps::finish`. A step that is not held does both at once.
Result<void> hold_moves(Transaction& transaction, const stored::Step::Settle& settle);
stored::Links links_ended_by(View& view, const stored::Step::Settle& settle);
void finish_moves(NameGroup& names, Transaction& transaction, const stored::Step::Settle& settle,
                  bool commit);

// Puts back the files that fenced attempts have moved. Blocks. With `no_space`, some must wait for room.
// With `only`, it leaves those of other slots than these fences'.
Result<void> put_moved_files_back(NameGroup& names, const proto::Fences* only = nullptr);
// A leader's duty. If a recovery has made the run group forget attempts, nobody else would fence them.
void fence_forgotten_movers(NameGroup& names);

}  // namespace wick::directory
