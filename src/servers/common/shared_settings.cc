#include "servers/common/shared_settings.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "client/locate/locator.h"
#include "protocol/locate.wick.h"

namespace wick {
namespace {

constexpr Duration kPatience = 1s;

}  // namespace

proto::SharedSettings own_settings(const ServerContext& context) {
  proto::SharedSettings settings;
  settings.set_retention_ns(context.settings.retention.count());
  settings.set_repair_after_ns(context.settings.repair_after.count());
  settings.set_job_memory_ns(context.settings.job_memory.count());
  settings.set_jobs_may_use_network(context.settings.jobs_may_use_network);
  return settings;
}

Result<Duration> longest_retention(const ServerContext& context) {
  Loop& loop = context.loop();
  const auto map = context.session.locator().known();
  Duration longest = context.settings.retention;
  WICK_TRY(parallel_for(loop, map->servers_size(), map->servers_size(), [&](size_t index) -> Result<void> {
    const proto::ServerRecord& server = map->servers(static_cast<int>(index));
    if (server.id() == context.self || server.state() == proto::ServerRecord::GONE ||
        context.replicas.silence(server.id()) > kPatience)
      return {};
    const Via via{loop.now() + kPatience, WICK_TRY(Port::from_wire(server.port()))};
    const proto::SharedSettings theirs =
        WICK_TRY(proto::FinderStub(context.kernel()).show_settings(context.keys.server_pass(), {}, via));
    const Duration retention(theirs.retention_ns());
    if (retention > context.settings.retention && loop.counter("longer_retentions_heard_total")++ == 0) {
      spdlog::warn(
          "{} runs with a longer `retention` than this server's wick.toml has, and the longest counts",
          server.name());
    }
    longest = std::max(longest, retention);
    return {};
  }));
  return longest;
}

}  // namespace wick
