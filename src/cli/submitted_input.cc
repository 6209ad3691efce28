#include "cli/submitted_input.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <unistd.h>

#include "cli/local_file.h"
#include "cli/output.h"
#include "platform/linux/descriptor.h"
#include "protocol/descriptor.h"

namespace wick::cli {
namespace {

constexpr const char* kOwnInput = "the standard input";

Result<std::string> read_whole(int descriptor, const std::string& name) {
  std::string input(kMaxDescriptorSize + 1, '\0');
  input.resize(WICK_TRY(read_up_to(descriptor, input, name)));
  if (input.size() <= kMaxDescriptorSize) return input;
  return fail(Code::too_large,
              "a submitted job's input must end within 1 MiB; have it read a file, and give it /dev/null");
}

bool has_ended_empty() {
  pollfd input{STDIN_FILENO, POLLRDHUP, 0};
  int unread = 0;
  return poll(&input, 1, 0) == 1 && ioctl(STDIN_FILENO, FIONREAD, &unread) == 0 && unread == 0;
}

}  // namespace

Result<std::string> submitted_input(const std::optional<std::string>& source) {
  if (source == "-") return read_whole(STDIN_FILENO, kOwnInput);
  if (source) {
    const Descriptor file(open(source->c_str(), O_RDONLY | O_CLOEXEC));
    if (!file) return system_error("cannot read " + *source);
    return read_whole(file.get(), *source);
  }
  struct stat status{};
  if (fstat(STDIN_FILENO, &status) != 0) return "";
  // A file that has been begun is a loop's list, or the calling script.
  if (S_ISREG(status.st_mode) && lseek(STDIN_FILENO, 0, SEEK_CUR) == 0) {
    Result<std::string> input = read_whole(STDIN_FILENO, kOwnInput);
    lseek(STDIN_FILENO, 0, SEEK_SET);  // The caller may yet read it.
    return input;
  }
  if ((S_ISFIFO(status.st_mode) || S_ISSOCK(status.st_mode)) && !has_ended_empty())
    print_error("the job gets nothing from this pipe; add `--input -` to pass it on, or else `< /dev/null`");
  return "";
}

}  // namespace wick::cli
