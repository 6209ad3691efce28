// Brings names and bytes into a processor's caches ahead of a job, with that job's own authority.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "client/names/name_cache.h"
#include "mount/prefetch/profile.h"

namespace wick::mount {

class PathFetcher {
 public:
  PathFetcher(const Client& client, std::vector<std::string> mounted_at, ClaimedLookup claimed)
      : client_(client), mounted_at_(std::move(mounted_at)), claimed_(std::move(claimed)) {}

  // A copy that may outlive the job's mount.
  PathFetcher detached() const { return {client_, mounted_at_, nullptr}; }

  const Client& client() const { return client_; }

  // All of these block, and leave out what they cannot get: the job will hear why if it asks.

  // One entry for each path.
  PrefetchedPaths resolve(std::span<const std::string> paths, std::string_view hints = {}) const;
  PrefetchedPaths resolve(std::span<const Profile::Use* const> uses, std::string_view hints = {}) const;
  // `entries` are those of `uses`.
  void fetch(std::span<const Profile::Use* const> uses, std::span<const std::optional<Entry>> entries);
  // Blocks for a few seconds, in which it renews the leases, and fetches again the names and verdicts that a
  // change of leader has voided. Otherwise a job that is slow to start would ask for them one at a time.
  void keep_fresh(std::span<const Profile::Use* const> uses, std::string_view hints) const;

  // Fetches the first megabytes of those that are files.
  void fetch_starts(std::span<const std::string> paths) const;
  // Fetches the files below a folder, the nearest first, up to a bound.
  void fetch_tree(const std::string& top) const;

 private:
  void fetch_chunks(const File& file, const Profile::Use& use);

  Client client_;
  std::vector<std::string> mounted_at_;
  ClaimedLookup claimed_;
  uint64_t bytes_guessed_ = 0;
};

}  // namespace wick::mount
