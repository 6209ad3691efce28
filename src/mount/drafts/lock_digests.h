// The numbers by which tasks know that they mean the same lock. One follows its folder or file through
// renames and links. The other follows its path, which may come to lead to a new one.
#pragma once

#include <xxhash.h>

#include <array>

#include "client/claims/file_lock.h"
#include "mount/fuse/inodes.h"

namespace wick::mount {

// Nobody holds this one, since digests are odd. An intent carries it so that readers hear of the intent.
inline constexpr uint64_t kNoLock = 2;

using LockDigests = std::array<uint64_t, 2>;

inline LockDigests lock_digests(uint64_t kind, const PlaceKey& key, const Place& place) {
  const auto digest = [&](const std::string& text, uint64_t seed) {
    return XXH3_64bits_withSeed(&kind, sizeof kind, XXH3_64bits_withSeed(text.data(), text.size(), seed)) | 1;
  };
  const uint64_t own = digest(key.second, key.first);
  return {own, place.parent ? digest(place.path(), 0) : own};
}

inline LockDigests lock_digests(const Place& name, bool is_token) {
  return lock_digests(is_token ? 1 : 0, name.key(), name);
}

inline LockDigests lock_digests(const FileLock& lock, LockMode mode, const Place& file) {
  return lock_digests(2 * (1 + static_cast<uint64_t>(lock.kind())) + (mode == LockMode::exclusive ? 1 : 0),
                      {lock.serial(), {}}, file);
}

}  // namespace wick::mount
