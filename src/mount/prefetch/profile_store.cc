#include "mount/prefetch/profile_store.h"

#include "client/files/hash_tree.h"
#include "client/locate/locator.h"
#include "protocol/profile.wick.h"

namespace wick::mount {
namespace {

constexpr Duration kPatience = 1s;

struct Addressed {
  proto::ProfileKey key;
  Via via;
};

Result<Addressed> address(Session& session, std::string_view key) {
  const files::Hash hash = files::sha256(key);
  const auto group = static_cast<GroupId>(kFirstNameGroup + files::FirstWord()(hash) % kFoundedNameGroups);
  Addressed addressed = {.via = {.deadline = session.loop().now() + kPatience}};
  addressed.key.set_hash(std::string(view_of(hash)));
  addressed.via.to = WICK_TRY(session.locator().group_port(group, addressed.via.deadline));
  return addressed;
}

}  // namespace

std::array<std::string, 3> ProfileStore::keys_of(const CommandLine& command, const Capability& root) {
  const std::string owner = root.wire();
  const std::string kind = command.without_files();
  return {"command " + owner + command.without_numbers(), "own kind " + owner + kind, "kind " + kind};
}

std::string ProfileStore::live_key_of(const CommandLine& command, const Capability& root) {
  return "live " + root.wire() + command.without_numbers(CommandLine::Folders::kept);
}

Result<proto::JoinReply> ProfileStore::join(const proto::JoinRequest& request) {
  const Addressed to = WICK_TRY(address(session_, "frames"));
  return proto::ProfilesStub(session_.kernel()).join(pool_pass_, request, to.via);
}

Bytes ProfileStore::get_bytes(std::string_view key) {
  Bytes wire;
  if (auto to = address(session_, key)) {
    to->via.reply_bulk = &wire;
    std::ignore = proto::ProfilesStub(session_.kernel()).get(pool_pass_, to->key, to->via);
  }
  return wire;
}

void ProfileStore::put_bytes(std::string_view key, Bytes bytes) {
  if (auto to = address(session_, key)) {
    to->via.bulk = std::move(bytes);
    std::ignore = proto::ProfilesStub(session_.kernel()).put(pool_pass_, to->key, to->via);
  }
}

}  // namespace wick::mount
