// Brings names and bytes into a processor's caches ahead of a job, with that job's own authority.
#pragma once

#include <list>
#include <span>
#include <string>
#include <unordered_map>
#include <vector>

#include "client/files/open_file.h"
#include "client/names/name_cache.h"
#include "mount/prefetch/part_plan.h"
#include "mount/prefetch/profile.h"

namespace wick::mount {

class PathFetcher {
 public:
  PathFetcher(const Client& client, std::vector<std::string> mounted_at, ClaimedLookup claimed)
      : client_(client), mounted_at_(std::move(mounted_at)), claimed_(std::move(claimed)) {}

  // A copy that may outlive the job's mount.
  PathFetcher detached() const { return {client_, mounted_at_, nullptr}; }

  const Client& client() const { return client_; }
  // For each of the job's reads of a large file.
  void note_read(uint64_t object, files::Extent read);
  // A short job reads all over a few archives or databases, and cares more for round trips than for bytes. So
  // any job may have a few megabytes fetched as whole files. This spends that allowance, if it is enough.
  bool affords_whole(uint64_t size);

  // All of these block, and leave out what they cannot get: the job will hear why if it asks.

  // One entry for each path.
  PrefetchedPaths resolve(std::span<const std::string> paths, std::string_view hints = {}) const;
  PrefetchedPaths resolve(std::span<const Profile::Use* const> uses, std::string_view hints = {}) const;
  // `entries` are those of `uses`. It keeps pace with the job, so it may last as long.
  void fetch(std::span<const Profile::Use* const> uses, std::span<const std::optional<Entry>> entries);
  // Blocks for a few seconds, in which it renews the leases, and fetches again the names and verdicts that a
  // change of leader has voided. Otherwise a job that is slow to start would ask for them one at a time.
  void keep_fresh(std::span<const Profile::Use* const> uses, std::string_view hints) const;

  // Fetches the first megabytes of those that are files.
  void fetch_starts(std::span<const std::string> paths);
  // Fetches the files below a folder, the nearest first, up to a bound.
  void fetch_tree(const std::string& top);

 private:
  using LargeFiles = std::unordered_map<uint64_t, files::OpenFile>;  // By object.
  struct Following {
    PartPlan* plan;
    Signal* moved_on;
  };

  static constexpr uint64_t kAllowanceForWholeFiles = 12 << 20;
  static constexpr uint64_t kFirstCreditForStarts = 16 << 20;

  // The part of a credit that was given on trust which may not be spent now.
  uint64_t withheld(uint64_t trust) const;
  void follow(PartPlan plan, const LargeFiles& files);
  void guess_starts(std::vector<File> files);

  Client client_;
  std::vector<std::string> mounted_at_;
  ClaimedLookup claimed_;
  std::list<Following> followings_;
  uint64_t allowance_for_whole_files_ = kAllowanceForWholeFiles;
  // The starts of large files are guessed only as far as the job reads those that were guessed before.
  uint64_t credit_for_starts_ = kFirstCreditForStarts;
  std::unordered_map<uint64_t, uint64_t> unread_starts_;  // Their bytes, by object.
};

}  // namespace wick::mount
