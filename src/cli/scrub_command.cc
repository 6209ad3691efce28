// `wick server scrub`.
#include <fmt/format.h>

#include "cli/command.h"
#include "cli/output.h"
#include "client/locate/locator.h"
#include "protocol/scrub.wick.h"

namespace wick::cli {
namespace {

constexpr Duration kAskEvery = 200ms;

// Blocks until the server has read all its copies, and has tried to mend the bad ones.
Result<void> scrub(const Client& client, const proto::ServerRecord& server, Instant deadline) {
  Loop& loop = client.session.loop();
  const Port port = WICK_TRY(Port::from_wire(server.port()));
  proto::ScrubRequest request;
  request.set_id(loop.random_below(UINT64_MAX));
  for (;; loop.sleep_for(kAskEvery)) {
    const auto state = WICK_TRY(proto::ScrubberStub(client.session.kernel())
                                    .scrub(*client.login.admin_pass, request, {client.deadline(), port}));
    if (state.done() && state.mending() == 0) {
      if (state.unmendable() == 0) return {};
      return fail(Code::corrupt,
                  fmt::format("{} damaged copies could not be mended; run `wick fsck`", state.unmendable()));
    }
    if (loop.now() >= deadline) return fail(Code::timeout, "it is still reading its copies, and goes on");
  }
}

}  // namespace

Result<void> server_scrub_command(Command& command) {
  command.parse();
  return command.with_client([&](Client& client) -> Result<void> {
    if (!client.login.admin_pass) return fail(Code::denied, "this needs an administrator's login");
    const Instant deadline = command.given_timeout() ? client.deadline() : kNever;
    const auto map = WICK_TRY(client.session.locator().map(client.deadline()));
    // One server's failure must not cut the others' scrubs short.
    Result<void> outcome;
    WICK_TRY(parallel_for(command.loop(), map->servers_size(), map->servers_size(), [&](size_t index) {
      const proto::ServerRecord& server = map->servers(static_cast<int>(index));
      if (server.state() == proto::ServerRecord::GONE) return Result<void>();
      if (const Result<void> done = scrub(client, server, deadline); !done && outcome)
        outcome =
            fail(done.error().code, fmt::format("{}: {}", printable(server.name()), done.error().message));
      return Result<void>();
    }));
    return outcome;
  });
}

}  // namespace wick::cli
