// A view of a disk that may fail, hang or be unmounted while its server goes on.
//
// Linux cannot take back a call to a disk that hangs. So each call runs in a thread of this object's, and
// once the disk has been given up, its callers get an error and leave those threads behind.
#pragma once

#include <list>

#include "platform/disk.h"
#include "wick/threads.h"

namespace wick::files {

class WatchedDisk final : public Disk {
 public:
  // Fails unless the folder still shows the same disk.
  using Recogniser = std::function<Result<void>(Disk&)>;

  WatchedDisk(Loop& loop, std::shared_ptr<Disk> disk, Recogniser recognise)
      : loop_(loop), disk_(std::move(disk)), recognise_(std::move(recognise)) {}

  // Call it about once a second. An error means that the disk should be given up.
  Result<void> examine();
  // Every call fails from now on, with those that are waiting.
  void give_up();
  // Blocks until the calls that were left behind have ended, and lets go of the disk.
  void let_go();

  // Whether it has failed its last test, or is long over one.
  bool is_suspect() const;
  // Whether a test has given `no_space` since this was last asked.
  bool take_refusal() { return std::exchange(has_refused_, false); }
  // Roughly how long a new request would take.
  Duration expected_wait() const;

  Result<std::unique_ptr<DiskFile>> open_file(std::string_view name) override;
  Result<std::vector<std::string>> list(std::string_view folder) override;
  Result<void> rename(std::string_view from, std::string_view to) override;
  Result<void> remove(std::string_view name) override;
  Result<DiskSpace> space(std::string_view folder) override;
  Result<void> self_test() override;
  // A store has threads of its own that could not be left behind, so these two are `invalid`.
  Result<std::unique_ptr<Store>> open_store(std::string_view name) override;
  Result<std::unique_ptr<StoreReader>> read_store(std::string_view name) override;

 private:
  class File;

  // `work` must own all that it uses.
  template <typename Work>
  std::invoke_result_t<Work> call(Work work);
  Duration longest_wait() const { return calls_.empty() ? Duration() : loop_.now() - calls_.front(); }
  void test(bool thoroughly);

  Loop& loop_;
  std::shared_ptr<Disk> disk_;
  Recogniser recognise_;
  bool given_up_ = false;
  std::list<Instant> calls_;  // When each began, oldest first.
  std::list<Signal*> callers_;
  Duration usual_write_ = 1ms;

  bool saw_error_ = false;  // Since the last test began.
  Instant tested_at_ = loop_.now();
  Instant testing_since_ = kNever;
  int looks_at_this_test_ = 0;
  int failed_tests_ = 0;  // In a row.
  bool has_refused_ = false;
  Result<void> verdict_;
  Signal tested_{loop_};
  Threads threads_{loop_};
};

}  // namespace wick::files
