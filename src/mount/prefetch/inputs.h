// A job's reading, as its mount sees it: what it uses is logged for prefetching. On a workstation's mount
// this does nothing.
#pragma once

#include <unistd.h>

#include <memory>
#include <optional>

#include "mount/files/inodes.h"
#include "mount/names/claimed_directories.h"
#include "mount/prefetch/guessed_pages.h"
#include "mount/prefetch/job_caches.h"
#include "mount/prefetch/linux_guesses.h"
#include "mount/prefetch/page_giver.h"
#include "mount/prefetch/prefetcher.h"

namespace wick::mount {

class Inputs {
 public:
  Inputs(const Client& client, const ClaimedDirectories& claimed, JobCaches* caches, Descriptor lister,
         PageFills& fills)
      : client_(client),
        claimed_(claimed),
        caches_(caches),
        prefill_(std::move(lister)),
        guessed_(client, fills, guesses_, std::bind_front(&Inputs::read_unseen, this)) {}

  void start(CommandLine command);
  // For when the command has ended by itself.
  void finish();

  // Whether a request comes from the thread that has Linux ask for the names in `to_prefill`.
  bool is_lister(pid_t thread) const { return prefill_.is_lister(thread); }
  std::deque<std::string>& to_prefill(const Inode& directory);

  // None of these blocks.
  void looked_up(const Inode& parent, std::string_view name, bool exists);
  // For each page of saved entries that a listing fetches.
  void saw_entries(const Inode& directory, std::span<const Entry> entries);
  void listed(const Inode& directory);
  // Starts to give Linux what the job will probably read of a large file, if nobody has opened it yet.
  void give_pages(KernelCache& kernel_cache, const InodeRef& file);
  PageGiver& pages() { return pages_; }
  // For a saved file that is being opened for reading. False if nothing has fetched it ahead.
  bool opened(Inode& file);
  // Whether a read of a saved file into Linux's pages should be refused, as a guess that will not pay.
  bool declines(pid_t thread, const Inode& file, files::Extent read);
  // For such a read that was not refused. Adds the pages that Linux would probably ask for next, one by one.
  LinuxGuesses::Wider widen(pid_t thread, const Inode& file, files::Extent read);
  void read(const Inode& file, files::Extent read);

 private:
  bool fetches_alone(const Inode& file, files::Extent read);
  void read_unseen(const Inode& file, files::Extent read);

  Client client_;
  const ClaimedDirectories& claimed_;
  JobCaches* caches_;
  PrefillQueue prefill_;
  PageGiver pages_{client_};
  LinuxGuesses guesses_{static_cast<size_t>(getpagesize())};
  GuessedPages guessed_;
  uint32_t reads_ = 0;
  std::optional<Prefetcher> prefetcher_;
};

}  // namespace wick::mount
