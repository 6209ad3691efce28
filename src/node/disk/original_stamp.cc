#include "node/disk/original_stamp.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <array>

#include "platform/linux/descriptor.h"
#include "wick/time.h"

namespace wick {
namespace {

// Data that is put back within this time of its last stamp passes for the original.
constexpr Duration kLeastLead = 20ms;
// Some file systems keep only whole seconds.
constexpr Duration kMostLead = 10s;

Path stamp_in(const Path& data) { return data / "replica" / "original.stamp"; }

Duration since_epoch(const timespec& time) { return 1s * time.tv_sec + 1ns * time.tv_nsec; }

bool is_ahead(const struct stat& status) { return since_epoch(status.st_mtim) > since_epoch(status.st_ctim); }

// The file system's clock need not be this machine's, so a second try goes by the first one's change time.
Result<void> set_ahead(const Path& path) {
  const Descriptor file(::open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, DEFFILEMODE));
  Duration now = std::chrono::system_clock::now().time_since_epoch();
  // Some programs restore only the files whose bytes differ.
  std::ignore = ::pwrite(file.get(), &now, sizeof now, 0);
  for (Duration lead = kLeastLead; lead <= kMostLead; lead *= 2) {
    const std::array times{timespec{0, UTIME_OMIT}, timespec{(now + lead) / 1s, (now + lead) % 1s / 1ns}};
    struct stat status{};
    if (!file || ::futimens(file.get(), times.data()) != 0 || ::fstat(file.get(), &status) != 0)
      return system_error("cannot stamp " + path.string());
    if (is_ahead(status)) return {};
    now = since_epoch(status.st_ctim);
  }
  return fail(Code::io, path.string() + " does not keep its time");
}

}  // namespace

bool is_copied_data(const Path& data) {
  struct stat status{};
  return ::stat(stamp_in(data).c_str(), &status) == 0 && !is_ahead(status);
}

// A stamp that could not be set would pass for a copy's.
Result<void> stamp_as_original(const Path& data) {
  Result<void> stamped = set_ahead(stamp_in(data));
  if (!stamped && is_copied_data(data)) ::unlink(stamp_in(data).c_str());
  return stamped;
}

}  // namespace wick
