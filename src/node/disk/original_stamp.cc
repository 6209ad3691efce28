#include "node/disk/original_stamp.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <array>

#include "platform/linux/descriptor.h"
#include "wick/time.h"

namespace wick {
namespace {

// No write can give a file a time before its birth.
constexpr Duration kBeforeBirth = 1ms;
// Data that is put back within this time of its last stamp passes for the original.
constexpr Duration kLeastLead = 20ms;
// Some file systems keep only whole seconds.
constexpr Duration kMostLead = 10s;

Path stamp_in(const Path& data) { return data / "replica" / "original.stamp"; }

Duration since_epoch(const timespec& time) { return 1s * time.tv_sec + 1ns * time.tv_nsec; }

Duration since_epoch(const statx_timestamp& time) { return 1s * time.tv_sec + 1ns * time.tv_nsec; }

Duration wall_time() { return std::chrono::system_clock::now().time_since_epoch(); }

// A greater lead is that of a copy which was made while the clock was behind.
bool is_ahead(const struct stat& status) {
  const Duration lead = since_epoch(status.st_mtim) - since_epoch(status.st_ctim);
  return lead > 0s && lead <= kMostLead;
}

std::optional<Duration> birth_of(const Path& path) {
  struct statx status{};
  if (::statx(AT_FDCWD, path.c_str(), 0, STATX_BTIME, &status) != 0) return std::nullopt;
  if ((status.stx_mask & STATX_BTIME) == 0 || status.stx_btime.tv_sec == 0) return std::nullopt;
  return since_epoch(status.stx_btime);
}

bool names_its_birth(const Path& path) {
  struct stat status{};
  return ::stat(path.c_str(), &status) == 0 && birth_of(path) == since_epoch(status.st_mtim) + kBeforeBirth;
}

bool set_time(const Descriptor& file, Duration time) {
  const std::array times{timespec{0, UTIME_OMIT}, timespec{time / 1s, time % 1s / 1ns}};
  return file && ::futimens(file.get(), times.data()) == 0;
}

// Some programs restore only the files whose bytes differ.
Descriptor open_with_new_bytes(const Path& path) {
  Descriptor file(::open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, DEFFILEMODE));
  const Duration now = wall_time();
  std::ignore = ::pwrite(file.get(), &now, sizeof now, 0);
  return file;
}

// The old stamp holds good until the rename. False if the file system is full or keeps no times of birth.
bool replace(const Path& path) {
  const Path next = Path(path).replace_extension("next");
  ::unlink(next.c_str());
  const Descriptor file = open_with_new_bytes(next);
  const std::optional<Duration> birth = birth_of(next);
  const bool replaced = birth && set_time(file, *birth - kBeforeBirth) && names_its_birth(next) &&
                        ::rename(next.c_str(), path.c_str()) == 0;
  if (!replaced) ::unlink(next.c_str());
  return replaced;
}

// The file system's clock need not be this machine's, so a second try goes by the first one's change time.
Result<void> set_ahead(const Path& path) {
  const Descriptor file = open_with_new_bytes(path);
  Duration now = wall_time();
  for (Duration lead = kLeastLead; lead <= kMostLead; lead *= 2) {
    struct stat status{};
    if (!set_time(file, now + lead) || ::fstat(file.get(), &status) != 0)
      return system_error("cannot stamp " + path.string());
    if (is_ahead(status)) return {};
    now = since_epoch(status.st_ctim);
  }
  return fail(Code::io, path.string() + " does not keep its time");
}

}  // namespace

bool is_copied_data(const Path& data) {
  struct stat status{};
  return ::stat(stamp_in(data).c_str(), &status) == 0 && !is_ahead(status) &&
         !names_its_birth(stamp_in(data));
}

// A stamp that could not be set would pass for a copy's.
Result<void> stamp_as_original(const Path& data) {
  if (replace(stamp_in(data))) return {};
  Result<void> stamped = set_ahead(stamp_in(data));
  if (!stamped && is_copied_data(data)) ::unlink(stamp_in(data).c_str());
  return stamped;
}

}  // namespace wick
