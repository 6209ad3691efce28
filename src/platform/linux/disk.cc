// A name is removed by moving it into the folder `.removed`, so that a crash cannot leave half of a store.
// Opening and reading a disk change nothing on it, since it may turn out to be another server's.
#include "platform/linux/disk.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <map>
#include <mutex>

#include "platform/linux/disk_file.h"
#include "platform/linux/folders.h"
#include "platform/linux/offloaded.h"
#include "platform/linux/rocks_store.h"
#include "wick/threads.h"

namespace wick {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kBin = ".removed";

std::unexpected<Error> failure(const char* verb, const fs::path& path, int number = errno) {
  return system_error(std::string("cannot ") + verb + " " + path.string(), number);
}

class LinuxDisk final : public Disk {
 public:
  LinuxDisk(Loop& loop, fs::path root, Descriptor pin)
      : loop_(loop), root_(std::move(root)), pin_(std::move(pin)), stores_(loop) {}

  Result<std::unique_ptr<DiskFile>> open_file(std::string_view name) override {
    return offloaded(loop_, [&]() -> Result<std::unique_ptr<DiskFile>> {
      const fs::path path = root_ / name;
      WICK_TRY(make_folders(path.parent_path(), S_IRWXU));
      Descriptor file(open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600));
      struct stat status{};
      if (!file || fstat(file.get(), &status) != 0) return failure("open", path);
      auto opened = WICK_TRY(make_disk_file(loop_, std::move(file), path, queue_of(status.st_dev)));
      // The folder is synced for any empty file, which may be new, or may have been created just before a
      // crash.
      if (opened->size() == 0) WICK_TRY(sync_folder_of(path));
      return opened;
    });
  }

  Result<std::unique_ptr<Store>> open_store(std::string_view name) override {
    return offloaded(loop_, [&]() -> Result<std::unique_ptr<Store>> {
      empty_bin_once();
      WICK_TRY(make_folders(root_ / name, S_IRWXU));
      return stores_.open(root_ / name);
    });
  }

  Result<std::unique_ptr<StoreReader>> read_store(std::string_view name) override {
    return offloaded(loop_, [&] { return stores_.open_read_only(root_ / name); });
  }

  Result<std::vector<std::string>> list(std::string_view folder) override {
    return offloaded(loop_, [&]() -> Result<std::vector<std::string>> {
      WICK_TRY(require_in_place());
      std::vector<std::string> names;
      std::error_code error;
      for (fs::directory_iterator at(root_ / folder, error); at != fs::directory_iterator();
           at.increment(error)) {
        if (at->path() != root_ / kBin) names.push_back(at->path().filename());
      }
      if (error && error.value() != ENOENT) return failure("list", root_ / folder, error.value());
      std::ranges::sort(names);
      return names;
    });
  }

  Result<void> rename(std::string_view from, std::string_view to) override {
    return offloaded(loop_, [&] { return rename_now(root_ / from, root_ / to); });
  }

  Result<void> remove(std::string_view name) override {
    return offloaded(loop_, [&] { return remove_now(root_ / name); });
  }

  Result<DiskSpace> space(std::string_view folder) override {
    return offloaded(loop_, [&]() -> Result<DiskSpace> {
      std::error_code error;
      fs::path path = root_ / folder;
      fs::space_info space = fs::space(path, error);
      if (error.value() == ENOENT) space = fs::space(path = root_, error);
      if (error) return failure("measure", root_ / folder, error.value());
      struct stat status{};
      if (stat(path.c_str(), &status) != 0) return failure("measure", path);
      return DiskSpace{space.capacity - space.free + space.available, space.available, status.st_dev};
    });
  }

  Result<void> self_test() override {
    return offloaded(loop_, [&]() -> Result<void> {
      const fs::path path = root_ / (".test-" + std::to_string(next_name_++));
      const Descriptor file(open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600));
      if (file) unlink(path.c_str());
      std::array<char, 4096> block{1};
      if (!file || pwrite(file.get(), block.data(), block.size(), 0) < 0 || fdatasync(file.get()) != 0)
        return failure("write", path);
      posix_fadvise(file.get(), 0, 0, POSIX_FADV_DONTNEED);
      if (pread(file.get(), block.data(), block.size(), 0) < 0) return failure("read", path);
      return {};
    });
  }

 private:
  Result<void> require_in_place() const {
    if (!pin_) return {};
    struct stat pinned{};
    struct stat present{};
    if (fstat(pin_.get(), &pinned) != 0 || stat(root_.c_str(), &present) != 0) return failure("find", root_);
    if (pinned.st_dev == present.st_dev && pinned.st_ino == present.st_ino) return {};
    return fail(Code::not_found, "it is no longer mounted at " + root_.string());
  }

  std::shared_ptr<DiskQueue> queue_of(dev_t device) {
    const std::scoped_lock lock(queues_mutex_);
    std::shared_ptr<DiskQueue>& queue = queues_[device];
    if (!queue) queue = std::make_shared<DiskQueue>(loop_);
    return queue;
  }

  // An earlier run may have crashed while it was removing something.
  void empty_bin_once() {
    std::error_code error;
    std::call_once(bin_emptied_, [&] { fs::remove_all(root_ / kBin, error); });
  }

  Result<void> rename_now(const fs::path& from, const fs::path& to) {
    WICK_TRY(make_folders(to.parent_path(), S_IRWXU));
    const bool moved = ::rename(from.c_str(), to.c_str()) == 0;
    // Linux replaces no folder that has something in it, but it can swap the two.
    if (!moved && ((errno != ENOTEMPTY && errno != EEXIST) ||
                   renameat2(AT_FDCWD, from.c_str(), AT_FDCWD, to.c_str(), RENAME_EXCHANGE) != 0)) {
      return failure("rename", from);
    }
    WICK_TRY(sync_folder_of(to));
    if (!moved) return remove_now(from);
    return from.parent_path() == to.parent_path() ? Result<void>() : sync_folder_of(from);
  }

  Result<void> remove_now(const fs::path& path) {
    if (unlink(path.c_str()) == 0) return sync_folder_of(path);
    if (errno == ENOENT) return {};
    empty_bin_once();
    const fs::path binned = root_ / kBin / std::to_string(next_name_++);
    WICK_TRY(rename_now(path, binned));
    std::error_code error;
    fs::remove_all(binned, error);
    return {};
  }

  Loop& loop_;
  fs::path root_;
  Descriptor pin_;
  RocksStores stores_;
  std::atomic<uint64_t> next_name_ = 0;
  std::once_flag bin_emptied_;
  std::mutex queues_mutex_;  // Files are opened off the loop.
  std::map<dev_t, std::shared_ptr<DiskQueue>> queues_;
};

}  // namespace

Result<std::unique_ptr<Disk>> open_linux_disk(Loop& loop, const fs::path& folder, Descriptor pin) {
  return offloaded(loop, [&]() -> Result<std::unique_ptr<Disk>> {
    std::error_code error;
    const fs::path root = fs::absolute(folder, error);
    if (error) return failure("find", folder, error.value());
    WICK_TRY(make_folders(root, S_IRWXU));
    return std::make_unique<LinuxDisk>(loop, root, std::move(pin));
  });
}

}  // namespace wick
