#include "servers/catalogue/copy_check.h"

#include "client/locate/cluster_map.h"
#include "client/locate/locator.h"
#include "protocol/scrub.wick.h"
#include "servers/storage/usage_survey.h"

namespace wick::files {
namespace {

using proto::CopyState;

constexpr Duration kCallTime = 2s;
// A server that has been absent for less than this may only be restarting, or stalled.
constexpr Duration kLongestRestart = 10s;

Result<CopyState::State> examine(ServerContext& context, ServerId server, const BlobId& blob) {
  const auto map = context.session.locator().known();
  if (is_absent(context, *map, server)) return CopyState::LACKING;
  const proto::ServerRecord* record = find_server(*map, server);
  if (record == nullptr) return fail(Code::unavailable);
  proto::CopyQuery query;
  query.set_blob(std::string(view_of(blob)));
  const Via via{context.loop().now() + kCallTime, WICK_TRY(Port::from_wire(record->port()))};
  return WICK_TRY(proto::ScrubberStub(context.kernel()).examine(context.keys.server_pass(), query, via))
      .state();
}

bool has_only_just_gone(const ServerContext& context, ServerId server) {
  const auto map = context.session.locator().known();
  return is_absent(context, *map, server) && !has_gone(*map, server) &&
         !context.replicas.is_given_up(server) && context.replicas.absence(server) < kLongestRestart;
}

bool is_silent(const ServerContext& context, ServerId server) {
  return context.replicas.absence(server) > kCallTime;
}

// A server that cannot say, or whose disk cannot, is added to `silent`.
Result<bool> shows_copy(ServerContext& context, ServerId server, const BlobId& blob,
                        std::vector<ServerId>& silent) {
  const bool absent = is_absent(context, *context.session.locator().known(), server);
  const auto state =
      is_silent(context, server) ? CopyState::LACKING : WICK_TRY(examine(context, server, blob));
  if (absent || state == CopyState::AWAY) silent.push_back(server);
  return state == CopyState::HELD || state == CopyState::DAMAGED;
}

// A silent server that the content does not name would erase its copy when it came back.
Result<void> require_others_heard(const ServerContext& context, const std::vector<ServerId>& silent,
                                  const Content& content) {
  const auto map = context.session.locator().known();
  for (const ServerId server : silent) {
    if (std::ranges::count(content.places, server) == 0 && !has_gone(*map, server) &&
        !context.replicas.is_given_up(server))
      return fail(Code::busy, "a server that may have a file's last copy is not answering");
  }
  return {};
}

}  // namespace

Result<CopiesLeft> ask_holders(ServerContext& context, const Content& content) {
  size_t sound = 0;
  size_t lacking = 0;
  size_t unknown = 0;
  for (const ServerId server : content.places) {
    const Result<CopyState::State> state = has_only_just_gone(context, server)
                                               ? fail(Code::unavailable)
                                               : examine(context, server, content.blob);
    sound += state == CopyState::HELD && !is_unreliable(context, server) ? 1 : 0;
    lacking += state == CopyState::LACKING || state == CopyState::AWAY ? 1 : 0;
    unknown += state ? 0 : 1;
  }
  if (sound >= kCopies) return CopiesLeft::all;
  if (lacking + unknown < content.places.size()) return CopiesLeft::some;
  if (unknown > 0) return fail(Code::busy, "a server has not said whether it has the file");
  return CopiesLeft::none;
}

bool is_unreliable(const ServerContext& context, ServerId server) {
  const auto map = context.session.locator().known();
  const proto::ServerRecord* record = find_server(*map, server);
  return is_absent(context, *map, server) || !context.replicas.has_heard(server) ||
         (record != nullptr && record->state() != proto::ServerRecord::ACTIVE);
}

Result<std::optional<Places>> find_holders(ServerContext& context, const Content& content) {
  const auto map = context.session.locator().known();
  std::vector<ServerId> holders;
  std::vector<ServerId> silent;
  for (const proto::ServerRecord& server : map->servers()) {
    if (server.state() == proto::ServerRecord::GONE) continue;
    if (WICK_TRY(shows_copy(context, server.id(), content.blob, silent))) holders.push_back(server.id());
  }
  const auto add_hints = [&](bool only_silent) {
    for (const ServerId hint : content.places) {
      if (std::ranges::count(holders, hint) == 0 && (!only_silent || std::ranges::count(silent, hint) > 0))
        holders.push_back(hint);
    }
  };
  add_hints(true);
  if (holders.empty()) {
    WICK_TRY(require_others_heard(context, silent, content));
    return std::nullopt;
  }
  add_hints(false);
  // Any further copy is made again.
  return Places{holders.at(0), holders.at(1)};
}

Result<std::optional<ServerId>> find_stray_holder(ServerContext& context, const Content& content) {
  std::vector<ServerId> silent;
  for (const ServerId place : content.places) {
    if (WICK_TRY(shows_copy(context, place, content.blob, silent))) return std::nullopt;
  }
  const auto map = context.session.locator().known();
  for (const proto::ServerRecord& server : map->servers()) {
    if (std::ranges::count(content.places, server.id()) > 0) continue;
    if (WICK_TRY(shows_copy(context, server.id(), content.blob, silent))) return server.id();
  }
  WICK_TRY(require_others_heard(context, silent, content));
  return std::nullopt;
}

Result<CopiesLeft> check_copies(ServerContext& context, uint64_t file) {
  proto::FileReference request;
  request.set_file(file);
  // The copies may move while they are asked about, so none is the answer only if they have not.
  for (std::string lacking;;) {
    const Via home = context.to_group(group_of(file), context.loop().now() + kCallTime);
    const auto record =
        proto::LedgerStub(context.kernel()).describe(context.keys.server_pass(), request, home);
    if (!record && record.error().code != Code::not_found) return fail(Code::busy, record.error().message);
    if (!record || record->size() == 0 || record->carried()) return CopiesLeft::all;
    if (std::exchange(lacking, record->content()) == record->content()) return CopiesLeft::none;
    const CopiesLeft left = WICK_TRY(ask_holders(context, WICK_TRY(Content::parse(record->content()))));
    if (left != CopiesLeft::none) return left;
  }
}

}  // namespace wick::files
