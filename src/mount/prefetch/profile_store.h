// A processor's way to the profiles that the servers keep. They are only hints, so no job fails by them.
#pragma once

#include <array>
#include <string>

#include "mount/prefetch/command_line.h"
#include "mount/prefetch/profile.h"
#include "wick/session.h"

namespace wick::proto {
class JoinReply;
class JoinRequest;
}  // namespace wick::proto

namespace wick::mount {

class ProfileStore {
 public:
  ProfileStore(Session& session, const Capability& pool_pass) : session_(session), pool_pass_(pool_pass) {}

  // Those of a command's profiles, the narrowest first. Only the last is shared with other users.
  static std::array<std::string, 3> keys_of(const CommandLine& command, const Capability& root);
  // That of its live profile, which no other user shares.
  static std::string live_key_of(const CommandLine& command, const Capability& root);

  // These block. `key` is any text, of which only a hash leaves the processor.
  Profile get(std::string_view key) { return Profile::parse(get_bytes(key)).value_or(Profile()); }
  void put(std::string_view key, const Profile& profile) { put_bytes(key, profile.wire()); }
  // The same for any other hint.
  Bytes get_bytes(std::string_view key);
  void put_bytes(std::string_view key, Bytes bytes);
  // All shots are on one roll, so that those which share textures find each other.
  Result<proto::JoinReply> join(const proto::JoinRequest& request);

 private:
  Session& session_;
  Capability pool_pass_;
};

}  // namespace wick::mount
