// The register of grants, in the locate group. It gives each `GrantRecord` one number, for good.
//
// Ending an anchor writes one key. A grant has ended if any of its anchors has, or if its number was skipped.
// grant_lists.h has the rest of its keys. Numbers are big-endian:
//
//   G GRANT (4)                       its `GrantRecord`
//   H RECORD                          the number of the grant with that record
//   J DIRECTORY GENERATION            empty: that anchor has ended
//   K ACCOUNT                         how often the anchors of its login have been ended
#pragma once

#include <optional>
#include <vector>

#include "replica/group.h"
#include "servers/common/grants.pb.h"

namespace wick::locate {

// Nothing if it would have to be made.
std::optional<GrantId> find_grant(View& view, const proto::Derivation& wanted);
proto::GrantRecord record_of(View& view, GrantId grant);
bool has_ended(View& view, const proto::Anchor& anchor);

// The marks of the next few grants after `last` that have ended, up to about `end`. It moves `last` on, and
// gives nothing at the end. See `RemovedAccounts`.
std::optional<std::vector<uint64_t>> marks_of_ended(View& view, uint32_t& last, uint32_t end);

// For a user who is being removed.
void end_all_logins(Transaction& transaction, uint64_t account);

class GrantTable final : public StateMachine {
 public:
  Result<std::string> apply(Transaction& transaction, std::string_view bytes) override;
};

}  // namespace wick::locate
