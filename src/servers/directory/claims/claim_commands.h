// What the commands about claims do to the state. Taking one on a name or a directory is a `Step`.
#pragma once

#include "servers/directory/name_group.h"

namespace wick::directory {

// Lets go of a pending version's file.
void drop_pending(NameGroup& names, Transaction& transaction, const stored::Step& pending);
// Ends a claim, and with it any pending version.
void release_claim(NameGroup& names, Transaction& transaction, uint64_t id);
// Ends claims, and names their pending versions. Unless their holder is silent, an empty one is left to it.
Result<void> revoke_claims(NameGroup& names, Transaction& transaction, const proto::ClaimIds& claims,
                           uint32_t format, bool is_silent);
void amend_claim(ClaimTable& claims, Transaction& transaction, const proto::ClaimTerms& terms);
void note_silence(ClaimTable& claims, Transaction& transaction, const stored::Silence& silence);

// For a step that gives a name another entry, or none. No earlier version may be named after it.
void end_lapsed_claims(NameGroup& names, Transaction& transaction, const stored::Step& change);
// For a step that takes a claim, under which the name may be made and removed again without another step.
void end_lapsed_reservations(ClaimTable& claims, Transaction& transaction, const stored::Step& take);
// Ends others' watches of the name that the step changes or claims.
void end_watches(NameGroup& names, Transaction& transaction, const stored::Step& change);
void fence_locks(Transaction& transaction, const proto::ClaimIds& locks);
// `fenced` if the lock has been revoked.
Result<void> check_lock(View& view, uint64_t id);

// Gives a `LockReply`, with nothing granted if another claim is in the way.
Result<std::string> change_lock(ClaimTable& claims, Transaction& transaction,
                                const stored::LockChange& change);

}  // namespace wick::directory
