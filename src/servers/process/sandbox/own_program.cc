#include "servers/process/sandbox/own_program.h"

#include <fcntl.h>
#include <sched.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <iterator>
#include <sstream>

#include "platform/linux/read_file.h"
#include "servers/process/sandbox/system.h"

namespace wick::process {
namespace {

struct Mapping {
  uint64_t start = 0;
  uint64_t size = 0;
  uint64_t offset = 0;
  int protection = 0;
  bool is_as_in_file = false;
};

std::vector<Mapping> mappings_of(const std::string& path) {
  std::istringstream lines(read_file(AT_FDCWD, "/proc/self/smaps"));
  // Linux escapes a newline there, and nothing else.
  std::string ending = " ";
  for (const char each : path) ending += each == '\n' ? "\\012" : std::string(1, each);
  std::vector<Mapping> mappings;
  for (std::string line; std::getline(lines, line);) {
    if (!line.ends_with(ending)) continue;
    Mapping& mapping = mappings.emplace_back();
    uint64_t end = 0;
    char dash = 0;
    std::string rights;
    std::istringstream(line) >> std::hex >> mapping.start >> dash >> end >> rights >> mapping.offset;
    mapping.size = end - mapping.start;
    mapping.protection = (rights.contains('r') ? PROT_READ : 0) | (rights.contains('w') ? PROT_WRITE : 0) |
                         (rights.contains('x') ? PROT_EXEC : 0);
    while (std::getline(lines, line) && !line.starts_with("Anonymous:")) continue;
    mapping.is_as_in_file = rights.contains('x') || (!rights.contains('w') && line.ends_with(" 0 kB"));
  }
  return mappings;
}

// The same file through another mount, which Linux takes for another file. Nothing if it has been replaced.
Descriptor open_twin(const std::string& path) {
  const pid_t helper = fork_into(CLONE_NEWNS | CLONE_FILES);
  // The helper shares its parent's descriptors, and their numbers are small enough for an exit status.
  if (helper == 0) _exit(std::max(open(path.c_str(), O_RDONLY | O_CLOEXEC), 0));
  int status = 0;
  if (helper > 0) waitpid(helper, &status, 0);
  if (!WIFEXITED(status) || WEXITSTATUS(status) == 0) return {};
  Descriptor twin(WEXITSTATUS(status));
  struct stat found{};
  struct stat own{};
  const bool same = fstat(twin.get(), &found) == 0 && stat("/proc/self/exe", &own) == 0 &&
                    found.st_dev == own.st_dev && found.st_ino == own.st_ino;
  return same ? std::move(twin) : Descriptor();
}

// Code and constants are mapped from the twin, so that their pages stay shared, and a fork need not visit
// them. The rest is copied. These are raw calls, because a sanitizer would object to them.
Result<void> map_again(const Mapping& mapping, const Descriptor& twin, const Descriptor& memory) {
  if (twin && mapping.is_as_in_file) {
    return must(syscall(SYS_mmap, mapping.start, mapping.size, mapping.protection, MAP_PRIVATE | MAP_FIXED,
                        twin.get(), mapping.offset),
                "map the program again");
  }
  const long copy =
      syscall(SYS_mmap, 0L, mapping.size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1L, 0L);
  WICK_TRY(must(copy, "make room for the program's data"));
  // Nothing but the stack may be written between the copy and the move.
  const bool moved =
      syscall(SYS_pread64, memory.get(), copy, mapping.size, mapping.start) ==
          static_cast<long>(mapping.size) &&
      syscall(SYS_mprotect, copy, mapping.size, mapping.protection) == 0 &&
      syscall(SYS_mremap, copy, mapping.size, mapping.size, MREMAP_MAYMOVE | MREMAP_FIXED, mapping.start) > 0;
  return must(moved ? 0 : -1, "copy the program's data");
}

// Without privilege, the program can be set only together with the rest of the layout.
Result<void> set_program(const Descriptor& program) {
  const std::string text = read_file(AT_FDCWD, "/proc/self/stat");
  std::istringstream words(text.substr(text.rfind(')') + 1));
  const std::vector<std::string> fields(std::istream_iterator<std::string>(words), {});
  // The numbers are those of proc(5), where the first field after the name is the third.
  const auto field = [&](size_t number) {
    return number - 3 < fields.size() ? number_after(fields[number - 3], "") : 0;
  };
  prctl_mm_map layout{.start_code = field(26),
                      .end_code = field(27),
                      .start_data = field(45),
                      .end_data = field(46),
                      .start_brk = field(47),
                      .start_stack = field(28),
                      .arg_start = field(48),
                      .arg_end = field(49),
                      .env_start = field(50),
                      .env_end = field(51),
                      .exe_fd = static_cast<uint32_t>(program.get())};
  layout.brk = syscall(SYS_brk, 0L);
  return must(prctl(PR_SET_MM, PR_SET_MM_MAP, &layout, sizeof layout, 0L), "replace /proc/self/exe");
}

}  // namespace

// Linux replaces the program only once no mapping is of the old one.
Result<void> disown_program() {
  std::error_code error;
  const std::string path = std::filesystem::read_symlink("/proc/self/exe", error);
  const Descriptor twin = open_twin(path);
  const Descriptor memory = WICK_TRY(must_open(AT_FDCWD, "/proc/self/mem", O_RDONLY));
  for (const Mapping& mapping : mappings_of(path)) WICK_TRY(map_again(mapping, twin, memory));

  Descriptor empty(memfd_create("wick-sandbox", MFD_CLOEXEC));
  WICK_TRY(must(empty.get(), "make a file in memory"));
  empty = WICK_TRY(must_open(AT_FDCWD, "/proc/self/fd/" + std::to_string(empty.get()), O_RDONLY));
  WICK_TRY(set_program(empty));
  return must(fchmod(empty.get(), 0), "close the empty program");
}

}  // namespace wick::process
