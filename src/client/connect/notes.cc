#include "client/connect/notes.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <csignal>

#include "platform/linux/read_file.h"

namespace wick {
namespace {

namespace fs = std::filesystem;

constexpr size_t kMostAncestors = 64;

std::string folder_for(std::string_view topic) {
  return fmt::format("/dev/shm/wick-{}-{}", topic, geteuid());
}

// Ends the name of each note, since a process's number means nothing in another PID namespace.
std::string pid_namespace() {
  std::error_code error;
  return " " + fs::read_symlink("/proc/self/ns/pid", error).string();
}

// Every user can make files in /dev/shm, and whoever knows a claim's id can end the claim.
bool is_own_folder(const std::string& path) {
  struct stat status = {};
  return lstat(path.c_str(), &status) == 0 && S_ISDIR(status.st_mode) && status.st_uid == geteuid() &&
         (status.st_mode & (S_IRWXG | S_IRWXO)) == 0;
}

}  // namespace

Note::Note(std::string_view topic, const std::string& text) {
  const std::string folder = folder_for(topic);
  std::string path = fmt::format("{}/{}{}", folder, text, pid_namespace());
  mkdir(folder.c_str(), S_IRWXU);
  if (is_own_folder(folder) && mknod(path.c_str(), S_IFREG | S_IRUSR | S_IWUSR, 0) == 0)
    path_ = std::move(path);
}

Note::~Note() {
  if (!path_.empty()) unlink(path_.c_str());
}

bool Note::was_read() const {
  struct stat status = {};
  return stat(path_.c_str(), &status) == 0 && status.st_size > 0;
}

std::vector<fs::path> notes_on(std::string_view topic) {
  const std::string folder = folder_for(topic);
  return is_own_folder(folder) ? paths_in(folder) : std::vector<fs::path>();
}

bool has_ended(const fs::path& note, pid_t process) {
  const std::string here = pid_namespace();
  return here != " " && note.native().ends_with(here) && kill(process, 0) != 0 && errno == ESRCH;
}

std::vector<pid_t> self_and_ancestors() {
  constexpr std::string_view kLabel = "\nPPid:";
  std::vector<pid_t> line;
  for (pid_t process = getpid(); process != 0 && line.size() < kMostAncestors;) {
    line.push_back(process);
    const std::string status = read_file(AT_FDCWD, fmt::format("/proc/{}/status", process));
    const size_t at = status.find(kLabel);
    if (at == std::string::npos) break;
    process = static_cast<pid_t>(std::strtol(status.c_str() + at + kLabel.size(), nullptr, 10));
  }
  return line;
}

std::vector<fs::path> paths_in(const std::string& folder) {
  std::vector<fs::path> paths;
  std::error_code error;
  for (fs::directory_iterator each(folder, error); !error && each != fs::directory_iterator();
       each.increment(error))
    paths.push_back(each->path());
  return paths;
}

}  // namespace wick
