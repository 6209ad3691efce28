// A job's reading, as its mount sees it: what it uses is logged for prefetching. On a workstation's mount
// this does nothing.
#pragma once

#include <memory>
#include <optional>

#include "mount/behind/claimed_directories.h"
#include "mount/fuse/inodes.h"
#include "mount/prefetch/job_caches.h"
#include "mount/prefetch/prefetcher.h"

namespace wick::mount {

class Inputs {
 public:
  Inputs(const Client& client, const ClaimedDirectories& claimed, JobCaches* caches, Descriptor lister)
      : client_(client),
        claimed_(claimed),
        caches_(caches),
        prefill_(client.session.loop(), std::move(lister)) {}

  void start(CommandLine command);
  // For when the command has ended by itself.
  void finish();

  // Whether a request comes from the thread that has Linux ask for the names in `to_prefill`.
  bool is_lister(pid_t thread) const { return prefill_.is_lister(thread); }
  std::deque<PrefillQueue::Name>& to_prefill(const Inode& directory);

  // None of these blocks.
  void looked_up(const Inode& parent, std::string_view name, bool exists);
  // For each page of saved entries that a listing fetches.
  void saw_entries(const Inode& directory, std::span<const Entry> entries);
  // False if no profile says which of its names the job goes on to use.
  bool listed(const Inode& directory);
  // For a saved file that is being opened for reading. False if nothing has fetched it ahead.
  bool opened(Inode& file);
  static void read(const Inode& file, uint64_t offset, size_t size);

 private:
  Client client_;
  const ClaimedDirectories& claimed_;
  JobCaches* caches_;
  PrefillQueue prefill_;
  std::optional<Prefetcher> prefetcher_;
};

}  // namespace wick::mount
