#include "servers/storage/watched_disk.h"

namespace wick::files {
namespace {

constexpr Duration kTestEvery = 10s;
constexpr Duration kLongWait = 1s;
// A drive that meets a bad sector may stop for 7 s, and a save that waits for it has 30. Looks are counted,
// not timed, so that time in which the process was paused does not count.
constexpr int kLooksAtAHungDisk = 10;
constexpr int kFailuresOfADeadDisk = 3;
constexpr Duration kUsualTestTime = 200ms;
// More would take up the threads that serve the other disks.
constexpr size_t kMostCallsOfASuspect = 32;

std::unexpected<Error> out_of_use() {
  return fail(Code::unavailable, "one of a server's disks is not working");
}

}  // namespace

template <typename Work>
std::invoke_result_t<Work> WatchedDisk::call(Work work) {
  struct Outcome {
    explicit Outcome(Loop& loop) : ended(loop) {}

    std::optional<std::invoke_result_t<Work>> result;
    Signal ended;
  };
  if (given_up_) return out_of_use();
  const auto outcome = std::make_shared<Outcome>(loop_);
  threads_.spawn([this, outcome, work = std::move(work), place = calls_.insert(calls_.end(), loop_.now())] {
    const auto& result = outcome->result.emplace(work());
    saw_error_ |= !result && result.error().code != Code::no_space;
    calls_.erase(place);
    outcome->ended.notify_all();
  });
  const auto place = callers_.insert(callers_.end(), &outcome->ended);
  const Finally leave([&] { callers_.erase(place); });
  outcome->ended.wait_for([&] { return outcome->result || given_up_; });
  if (given_up_) return out_of_use();
  return std::move(*outcome->result);
}

class WatchedDisk::File final : public DiskFile {
 public:
  File(WatchedDisk& disk, std::unique_ptr<DiskFile> file) : disk_(disk), file_(std::move(file)) {}

  uint64_t size() const override { return file_->size(); }

  Result<Bytes> read(uint64_t offset, size_t size, DiskPriority priority) override {
    if (disk_.calls_.size() >= kMostCallsOfASuspect && disk_.is_suspect()) return out_of_use();
    return disk_.call([=, file = file_] { return file->read(offset, size, priority); });
  }

  Result<Bytes> read_device(uint64_t offset, size_t size, DiskPriority priority) override {
    if (disk_.calls_.size() >= kMostCallsOfASuspect && disk_.is_suspect()) return out_of_use();
    return disk_.call([=, file = file_] { return file->read_device(offset, size, priority); });
  }

  std::weak_ptr<const FilePages> pages() override { return file_->pages(); }

  Result<void> write(uint64_t offset, std::span<const Bytes> pieces, bool sync,
                     DiskPriority priority) override {
    const Instant started = disk_.loop_.now();
    WICK_TRY(disk_.call([=, file = file_, kept = std::vector(pieces.begin(), pieces.end())] {
      return file->write(offset, kept, sync, priority);
    }));
    disk_.usual_write_ += (disk_.loop_.now() - started - disk_.usual_write_) / 4;
    return {};
  }

  Result<void> sync() override {
    return disk_.call([file = file_] { return file->sync(); });
  }

  Result<void> truncate(uint64_t size) override {
    return disk_.call([size, file = file_] { return file->truncate(size); });
  }

  void uncache(uint64_t offset, uint64_t size) override {
    std::ignore = disk_.call([=, file = file_] {
      file->uncache(offset, size);
      return Result<void>();
    });
  }

  Result<bool> has_its_name() override {
    return disk_.call([file = file_] { return file->has_its_name(); });
  }

 private:
  WatchedDisk& disk_;
  std::shared_ptr<DiskFile> file_;
};

void WatchedDisk::test(bool thoroughly) {
  Result<void> result = recognise_(*disk_);
  const bool is_gone = !result && result.error().code != Code::io;
  if (result && thoroughly) {
    result = disk_->self_test();
    tested_at_ = loop_.now();
    has_refused_ |= !result && result.error().code == Code::no_space;
  }
  failed_tests_ = result || result.error().code == Code::no_space ? 0 : failed_tests_ + 1;
  if (failed_tests_ >= (is_gone ? 1 : kFailuresOfADeadDisk)) verdict_ = result;
  testing_since_ = kNever;
  tested_.notify_all();
}

Result<void> WatchedDisk::examine() {
  if (testing_since_ == kNever) {
    testing_since_ = loop_.now();
    looks_at_this_test_ = 0;
    const bool thoroughly = std::exchange(saw_error_, false) || failed_tests_ > 0 ||
                            longest_wait() > kLongWait || loop_.now() > tested_at_ + kTestEvery;
    threads_.spawn([this, thoroughly] { test(thoroughly); });
    tested_.wait(loop_.now() + kUsualTestTime);
  } else if (++looks_at_this_test_ == kLooksAtAHungDisk) {
    return fail(Code::timeout, "it has stopped answering");
  }
  return verdict_;
}

void WatchedDisk::give_up() {
  given_up_ = true;
  for (Signal* caller : callers_) caller->notify_all();
}

void WatchedDisk::let_go() {
  threads_.join();
  disk_.reset();
}

bool WatchedDisk::is_suspect() const { return failed_tests_ > 0 || loop_.now() - kLongWait > testing_since_; }

Duration WatchedDisk::expected_wait() const {
  return std::max(usual_write_, longest_wait()) * (1 + std::ssize(calls_));
}

// Names are looked up from the folder, so each change first makes sure that the disk is still mounted there.
Result<std::unique_ptr<DiskFile>> WatchedDisk::open_file(std::string_view name) {
  return call([this, name = std::string(name)]() -> Result<std::unique_ptr<DiskFile>> {
    if (!recognise_(*disk_)) return out_of_use();
    return std::make_unique<File>(*this, WICK_TRY(disk_->open_file(name)));
  });
}

Result<void> WatchedDisk::rename(std::string_view from, std::string_view to) {
  return call([this, from = std::string(from), to = std::string(to)] {
    return recognise_(*disk_) ? disk_->rename(from, to) : out_of_use();
  });
}

Result<void> WatchedDisk::remove(std::string_view name) {
  return call(
      [this, name = std::string(name)] { return recognise_(*disk_) ? disk_->remove(name) : out_of_use(); });
}

Result<std::vector<std::string>> WatchedDisk::list(std::string_view folder) {
  return call([this, folder = std::string(folder)] { return disk_->list(folder); });
}

Result<DiskSpace> WatchedDisk::space(std::string_view folder) {
  return call([this, folder = std::string(folder)] { return disk_->space(folder); });
}

Result<void> WatchedDisk::self_test() {
  return call([this] { return disk_->self_test(); });
}

Result<std::unique_ptr<Store>> WatchedDisk::open_store(std::string_view /*name*/) {
  return fail(Code::invalid);
}

Result<std::unique_ptr<StoreReader>> WatchedDisk::read_store(std::string_view /*name*/) {
  return fail(Code::invalid);
}

}  // namespace wick::files
