// A put makes a temporary name and renames it, because a mount shows its own drafts before they are saved.
#include "tools/verify/mounted_view.h"

#include <dirent.h>
#include <fcntl.h>

#include <array>
#include <cstring>

#include "platform/linux/descriptor.h"
#include "platform/linux/offloaded.h"
#include "tools/verify/history.h"

namespace wick::verify {
namespace {

std::unexpected<Error> failure(Code code) { return fail(code, std::strerror(errno)); }

Result<uint64_t> outcome_of_change(int status) {
  if (status == 0) return 0;
  return failure(errno == ENOENT   ? Code::not_found
                 : errno == ENOSPC ? Code::no_space
                                   : Code::outcome_unknown);
}

Result<Observation> read_value(const Path& path, bool holds_file) {
  std::array<char, 32> text{};
  const Descriptor file(holds_file ? ::open(path.c_str(), O_RDONLY | O_CLOEXEC) : -1);
  if (holds_file && !file) return errno == ENOENT ? Result<Observation>() : failure(Code::unavailable);
  const ssize_t size = holds_file ? ::read(file.get(), text.data(), text.size())
                                  : ::readlink(path.c_str(), text.data(), text.size());
  if (size < 0) return errno == ENOENT && !holds_file ? Result<Observation>() : failure(Code::unavailable);
  return Observation{parse_value({text.data(), static_cast<size_t>(size)})};
}

bool write_value(const Path& path, bool holds_file, const std::string& text) {
  if (!holds_file) return ::symlink(text.c_str(), path.c_str()) == 0;
  Descriptor file(::open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0644));
  return file && ::write(file.get(), text.data(), text.size()) == std::ssize(text) &&
         ::close(file.release()) == 0;
}

Result<bool> is_listed(const Path& path) {
  const std::unique_ptr<DIR, int (*)(DIR*)> directory(::opendir(path.parent_path().c_str()), ::closedir);
  if (!directory) return failure(Code::unavailable);
  errno = 0;
  while (const dirent* entry = ::readdir(directory.get())) {
    if (path.filename() == entry->d_name) return true;
  }
  return errno == 0 ? Result<bool>(false) : failure(Code::unavailable);
}

class MountedView final : public NameView {
 public:
  MountedView(Loop& loop, Path mount) : loop_(loop), mount_(std::move(mount)) {}

  bool shows_versions() const override { return false; }
  Duration timeout() const override { return kMountTimeout; }

  Result<Observation> look(const Place& place) override {
    return offloaded(loop_, [&] { return read_value(path(place), place.holds_file); });
  }

  // A listing also fills Linux's cache, from which the value is then read.
  Result<Observation> list(const Place& place) override {
    return WICK_TRY(offloaded(loop_, [&] { return is_listed(path(place)); })) ? look(place) : Observation();
  }

  Result<uint64_t> put(const Place& place, uint64_t value, Condition /*condition*/) override {
    return offloaded(loop_, [&]() -> Result<uint64_t> {
      const std::string text = std::to_string(value);
      const Path temporary = mount_ / place.directory.name / ("new" + text);
      if (!write_value(temporary, place.holds_file, text)) return failure(Code::unavailable);
      return outcome_of_change(::rename(temporary.c_str(), path(place).c_str()));
    });
  }

  Result<uint64_t> create(const Place& place, uint64_t value) override {
    return offloaded(loop_, [&]() -> Result<uint64_t> {
      const std::string text = std::to_string(value);
      const Descriptor file(::open(path(place).c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0644));
      if (!file && errno == EEXIST) return fail(Code::unavailable, kOvertaken);
      if (!file) return failure(Code::unavailable);
      if (::write(file.get(), text.data(), text.size()) == std::ssize(text) && ::fsync(file.get()) == 0)
        return 0;
      return failure(Code::outcome_unknown);
    });
  }

  Result<uint64_t> remove(const Place& place, Condition /*condition*/) override {
    return offloaded(loop_, [&] { return outcome_of_change(::unlink(path(place).c_str())); });
  }

  Result<uint64_t> rename(const Place& from, const Place& to, Condition /*condition*/) override {
    return offloaded(loop_,
                     [&] { return outcome_of_change(::rename(path(from).c_str(), path(to).c_str())); });
  }

 private:
  Path path(const Place& place) const { return mount_ / place.path(); }

  Loop& loop_;
  Path mount_;
};

}  // namespace

std::unique_ptr<NameView> make_mounted_view(Loop& loop, Path mount) {
  return std::make_unique<MountedView>(loop, std::move(mount));
}

}  // namespace wick::verify
