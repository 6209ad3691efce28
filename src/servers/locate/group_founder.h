// Adds name groups, on the locate group's leader. Every step can be repeated, so a new leader starts again
// from the first. docs/internals/adding-groups.md says why the order matters.
#pragma once

#include <functional>

#include "servers/common/context.h"
#include "servers/locate/table.h"

namespace wick::locate {

// The command that begins the groups up to `groups`, with their founders chosen among the servers that
// answer.
Result<Command> begin_groups_command(const ServerContext& context, const proto::ClusterMap& roster,
                                     GroupId groups);

class GroupFounder {
 public:
  // `spread_news` tells every group of the removed accounts and the servers that have left.
  GroupFounder(const ServerContext& context, Signal& map_changed, std::function<Result<void>()> spread_news)
      : context_(context),
        locate_(context.replicas.group(kLocateGroup)),
        map_changed_(map_changed),
        spread_news_(std::move(spread_news)) {}

  // The leader's duty.
  [[noreturn]] void run();

 private:
  Result<void> grow(const proto::ClusterMap& roster);
  Result<void> found(GroupId group);
  Result<void> copy_common_keys(GroupId first, GroupId end);
  Result<void> commit(Command command);
  Via via(GroupId group) const;

  const ServerContext& context_;
  Group& locate_;
  Signal& map_changed_;
  std::function<Result<void>()> spread_news_;
};

}  // namespace wick::locate
