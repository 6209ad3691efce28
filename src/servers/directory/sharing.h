// Giving a directory's capability a grant, and ending such grants when the directory is revoked.
//
// The command that revokes a directory also notes that its shares must end. Whoever leads the group has the
// register end them, and then erases the note. Until then the revocation has no answer.
#pragma once

#include "servers/directory/coordinator.h"

namespace wick::directory {

// The grant of a share of a directory, from somebody who holds that with `held`.
Result<GrantId> grant_for_share(NameGroup& names, GrantId held, const proto::Anchor& directory);

// What takes the place of `grant` for whoever revokes the directory. It must be asked for beforehand.
Result<GrantId> grant_after_revoking(NameGroup& names, GrantId grant, const stored::Step& revocation);

// As `Coordinator::carry_out`, for a plan whose last step revokes an object.
Result<proto::Granted> carry_out_revocation(NameGroup& names, Coordinator& coordinator, Plan plan,
                                            const Call& call, const proto::ChangeOrigin& origin);

void note_shares_to_end(Transaction& transaction, uint64_t directory, uint64_t generation);
// Blocks until those of the directory's earlier generations have ended. Any error is `outcome_unknown`.
Result<void> finish_revoking(NameGroup& names, uint64_t directory);
// The leader's duty: finishes the revocations whose callers have gone.
void finish_revocations(NameGroup& names);

}  // namespace wick::directory
