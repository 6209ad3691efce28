// Giving a directory's capability a grant, and ending such grants when the directory is revoked.
#pragma once

#include "servers/directory/coordinator.h"

namespace wick::directory {

// The grant of a share of a directory, from somebody who holds that with `held`.
Result<GrantId> grant_for_share(NameGroup& names, GrantId held, const proto::Anchor& directory);

// What takes the place of `grant` for whoever revokes the directory. It must be asked for beforehand.
Result<GrantId> grant_after_revoking(NameGroup& names, GrantId grant, const stored::Step& revocation);

// As `Coordinator::carry_out`, for a plan whose last step revokes an object. If that is a directory, its
// grants are ended first, since the reply leaves with the commit.
Result<proto::Granted> carry_out_revocation(NameGroup& names, Coordinator& coordinator, Plan plan,
                                            const Call& call, const proto::ChangeOrigin& origin);

}  // namespace wick::directory
