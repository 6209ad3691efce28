// The core's calls into the real Linux.
#pragma once

#include "mount/files/pages.h"
#include "mount/freshness/kernel_cache.h"
#include "mount/freshness/kernel_turns.h"
#include "mount/freshness/reads_under_way.h"

namespace wick::mount {

class LinuxPages final : public Pages {
 public:
  LinuxPages(const Processes& processes, KernelCache& cache, KernelTurns& turns)
      : processes_(processes), cache_(cache), turns_(turns) {}

  Result<bool> in_turn(Inode& file, Instant deadline, const std::function<bool()>& work) override {
    return turns_.run(file, deadline, work);
  }
  void prepare_turns() override { turns_.prepare(); }
  Result<void> drop(const Inode& file, uint64_t offset, size_t size, Instant deadline) override {
    return cache_.drop_pages(file, static_cast<off_t>(offset), size, deadline);
  }
  void drop_attributes(const Inode& inode) override { cache_.drop_attributes(inode); }
  void lengthen(const Inode& file, uint64_t size, char last, Instant deadline) override {
    cache_.lengthen(file, size, last, deadline);
  }
  void outwait_reads(Inode& file, uint64_t old_size) override {
    mount::outwait_reads(processes_, file, old_size);
  }
  bool outwait_fills(const Inode& file) override { return cache_.fills().outwait(file.id); }

 private:
  const Processes& processes_;
  KernelCache& cache_;
  KernelTurns& turns_;
};

}  // namespace wick::mount
