// Whole-file reads and atomic replacement.
#include "client/connect/local_files.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>

#include "client/names/after_change.h"
#include "platform/linux/descriptor.h"
#include "wick/threads.h"

namespace wick {
namespace {

constexpr size_t kLargestSmallFile = 1 << 20;

}  // namespace

Result<std::string> read_small_file(const Path& path) {
  // Under sudo, /dev/stdin is another user's pipe or terminal, and cannot be opened again.
  const Descriptor file(path == "-" ? ::dup(STDIN_FILENO) : ::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file) return system_error("cannot read " + path.string());
  std::string contents;
  std::array<char, 4096> buffer;
  while (const ssize_t size = ::read(file.get(), buffer.data(), buffer.size())) {
    if (size < 0) return system_error("cannot read " + path.string());
    contents.append(buffer.data(), size);
    if (contents.size() > kLargestSmallFile) return fail(Code::too_large, path.string() + " is over 1 MiB");
  }
  return contents;
}

Result<void> replace_file(const Path& path, std::string_view contents, Access access) {
  std::string temporary = path.string() + ".XXXXXX";
  const Descriptor file(::mkostemp(temporary.data(), O_CLOEXEC));
  if (!file) return system_error("cannot write " + path.string());
  const Finally cleaning([&] { ::unlink(temporary.c_str()); });
  // A short write sets no errno, and means that the disk is full.
  errno = ENOSPC;
  const bool done = ::write(file.get(), contents.data(), contents.size()) == std::ssize(contents) &&
                    ::fchmod(file.get(), std::to_underlying(access)) == 0 && ::fsync(file.get()) == 0;
  if (!done) return system_error("cannot write " + path.string());
  return rename_durably(temporary, path);
}

Result<void> rename_durably(const Path& from, const Path& to) {
  if (::rename(from.c_str(), to.c_str()) != 0) return system_error("cannot write " + to.string());
  return after_change(sync_folder_of(to), to.string() + " has been written, but may not be on the disk");
}

bool is_present(const Path& path) { return ::access(path.c_str(), F_OK) == 0; }

}  // namespace wick
