// Gives Linux the pages of a large file that a job is about to read. Otherwise each 128 KiB stops the job for
// a trip through FUSE, which takes longer than fetching and storing the bytes does.
//
// Pages are stored only into an inode that nobody has opened yet, and its first open or truncation waits for
// them. So a store meets no locked page, and can never undo a write or a change of version.
// See journal/pages-ahead.md.
#pragma once

#include <algorithm>
#include <unordered_map>
#include <vector>

#include "client/files/open_file.h"
#include "mount/freshness/kernel_cache.h"
#include "platform/linux/spare_cores.h"

namespace wick::mount {

class PageGiver {
 public:
  explicit PageGiver(const Client& client) : client_(client) {}

  bool may_give(const Inode& file) const;
  // Starts on those chunks of such a file. Never blocks.
  void give(KernelCache& kernel_cache, const InodeRef& file, std::vector<uint64_t> chunks);
  // Blocks until the file's pages have been given, or for a moment if their bytes are slow to come.
  void await(const Inode& file);
  // Gives it no more, ever. Blocks until the stores that are under way have ended.
  void stop(Inode& file);

 private:
  struct Giving {
    size_t stores = 0;  // Those that are under way.
  };

  Result<void> give_some(KernelCache& kernel_cache, const Inode& file, const files::OpenFile& saved,
                         std::span<const uint64_t> chunks);

  Client client_;
  Loop& loop_ = client_.session.loop();
  std::unordered_map<uint64_t, Giving> givings_;  // By inode, until they end.
  Semaphore batches_{loop_, 32};
  Semaphore helpers_{loop_, std::clamp<size_t>(SpareCores::allowed() / 2, 3, 8)};
  Signal changed_{loop_};
  Threads threads_{loop_};
};

}  // namespace wick::mount
