// A processor's way to the profiles that the servers keep. They are only hints, so nothing here can fail.
#pragma once

#include <string>

#include "mount/prefetch/profile.h"
#include "wick/session.h"

namespace wick::mount {

class ProfileStore {
 public:
  ProfileStore(Session& session, const Capability& pool_pass) : session_(session), pool_pass_(pool_pass) {}

  // Both block. `key` is any text, of which only a hash leaves the processor.
  Profile get(std::string_view key) { return Profile::parse(get_bytes(key)).value_or(Profile()); }
  void put(std::string_view key, const Profile& profile) { put_bytes(key, profile.wire()); }
  // The same for any other hint.
  Bytes get_bytes(std::string_view key);
  void put_bytes(std::string_view key, Bytes bytes);

 private:
  Session& session_;
  Capability pool_pass_;
};

}  // namespace wick::mount
