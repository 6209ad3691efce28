// A name group's part in adding more of them: the first keeps the count, and a new one copies from it the
// keys that all must have.
#pragma once

#include <memory>
#include <string_view>
#include <vector>

#include "servers/common/context.h"

namespace wick {

// Keys that are sent to every name group, and never erased.
struct CommonKeys {
  enum class Merge : uint8_t { highest_wins, present_stays };

  std::string_view prefix;
  Merge merge;
};

// `common` is in the order of its prefixes.
std::unique_ptr<Hosted> host_growth(ServerContext& context, std::vector<CommonKeys> common);

// Gives the group whatever common keys any other has, for when it may have gone back in time.
Result<void> relearn_common_keys(const ServerContext& context, GroupId group);

// As the function of this name for any session. Silence comes back as it does from any other call.
Result<void> for_each_name_group(const ServerContext& context,
                                 const std::function<Result<void>(GroupId)>& visit);

}  // namespace wick
