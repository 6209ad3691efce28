// Who made a change. The servers decide that: the user is the one whose pass the call shows, and the machine
// is its source address. Only a processor is believed when it says that it acts for a user and a job.
#pragma once

#include <optional>
#include <span>
#include <string>

#include "protocol/directory.pb.h"
#include "replica/group.h"
#include "servers/common/context.h"

namespace wick {

// The call has been admitted. Nothing for a server's.
std::optional<proto::Author> author_of(const Call& call, const proto::ChangeOrigin& origin = {});

// Only the founder may say that a change is somebody else's, and only by name.
Result<void> check_given_author(const Call& call, const proto::Author& author);

// Fills in `user`. It blocks, and gives false without the names if the locate group does not answer soon.
bool name_users(const ServerContext& context, std::span<proto::Author* const> authors);

// An object has no history of its own, and may have no name. So its group keeps its last revocation under
// this letter and its number, for the retention time.
inline constexpr std::string_view kRevocationKeys = "V";

void record_revocation(Transaction& transaction, uint64_t object, const proto::Author& by, bool destroyed);
std::optional<proto::Revocation> last_revocation(View& view, uint64_t object);

}  // namespace wick
