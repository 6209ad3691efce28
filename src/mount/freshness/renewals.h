// Renews Linux's names in bulk, just ahead of a thread that goes through them in order, as `git status` does.
//
// Linux may keep a name only for a fraction of a second, so each such scan would cost a trip through FUSE for
// every name. Helper threads list the folders instead, and are answered with the names that Linux has had
// before. This is for a workstation, since a job has its profile.
#pragma once

#include <array>
#include <atomic>
#include <map>

#include "mount/freshness/kernel_cache.h"
#include "mount/prefetch/prefill_queue.h"
#include "platform/linux/mount_table.h"

namespace wick::mount {

class Renewals {
 public:
  using Names = std::deque<PrefillQueue::Name>;

  // Without a place, it does nothing.
  Renewals(LinuxLoop& loop, Session& session, const KernelCache& kernel_cache,
           std::optional<MountRecord> place)
      : loop_(loop), session_(session), kernel_cache_(kernel_cache), place_(std::move(place)) {}

  // Call it as each lookup begins. It blocks while a helper works for the thread, which would otherwise race
  // that helper for the names, or end its scan and find the mount still in use.
  void before_lookup(pid_t thread, const Inode& parent, const std::string& name);
  // For a folder that is being opened. Nothing unless the thread is a helper.
  std::optional<Names> take_names(pid_t thread, const Inode& directory);

 private:
  static constexpr size_t kMostScans = 32;

  struct Scan {
    pid_t thread = 0;
    Instant last_miss = {};
    std::string last_path;
    uint64_t last_folder = 0;
    bool has_left_folder = false;
    size_t misses_in_order = 0;
    size_t window = 0;                // How many names its last order covered.
    int64_t renewed = 0;              // How many of those were due.
    bool is_ordered = false;          // A helper is at work for it.
    std::map<uint64_t, Names> names;  // Of that order, by their directories' ids.
  };
  // The loop leaves an order alone while a helper has it.
  struct Order {
    std::vector<std::string> folders;
    std::atomic<pid_t> helper = 0;
  };
  using Orders = std::array<Order, kMostScans>;

  Scan* helped_by(pid_t thread);
  Scan* scan_of(pid_t thread);
  bool gets_timeout(const Inode& inode) const;
  bool is_leased(const Inode& inode) const;
  void order(Scan& scan, const Inode& after);
  bool start_helpers();
  void receive();

  LinuxLoop& loop_;
  Session& session_;
  const KernelCache& kernel_cache_;
  std::optional<MountRecord> place_;
  std::array<Scan, kMostScans> scans_;
  std::shared_ptr<Orders> orders_;  // One for each scan, once the helpers have been started.
  Descriptor helpers_;
  Signal order_done_{loop_};
  std::unique_ptr<LinuxLoop::Watch> watch_;
};

}  // namespace wick::mount
