// The register of grants, in the locate group. It gives each set of anchors one number, for good.
//
// Ending an anchor writes one key. A grant has ended if any of its anchors has, or if its number was skipped.
// Keys, with numbers big-endian:
//
//   G GRANT (4)                       its `GrantRecord`
//   H RECORD                          the number of the grant with that record
//   I DIRECTORY GENERATION GRANT (4)  empty: the grant has that anchor
//   J DIRECTORY GENERATION            empty: that anchor has ended
//   K ACCOUNT                         how often the anchors of its login have been ended
//   N                                 how many grants have been made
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

// Both give the marks of the next few grants after `last`, and move that on. They give nothing at the end.
// See `RemovedAccounts`.
using Marks = std::optional<std::vector<uint64_t>>;
Marks marks_of_anchored(View& view, const proto::Anchor& anchor, uint32_t& last);
Marks marks_of_ended(View& view, uint32_t& last);

class GrantTable final : public StateMachine {
 public:
  Result<std::string> apply(Transaction& transaction, std::string_view bytes) override;
};

}  // namespace wick::locate
