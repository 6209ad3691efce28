#include "servers/process/sandbox/gpus.h"

#include <fnmatch.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <algorithm>
#include <map>

#include "platform/linux/mount_table.h"
#include "platform/linux/read_file.h"
#include "servers/process/sandbox/system.h"

namespace wick::process {
namespace {

namespace fs = std::filesystem;

// clang-format off
constexpr const char* kCommon[] = {
    "/dev/nvidiactl", "/dev/nvidia-uvm", "/dev/nvidia-uvm-tools", "/dev/nvidia-modeset", "/dev/kfd",
    "/sys/bus", "/sys/class", "/sys/dev", "/sys/devices", "/sys/module"};
// clang-format on

std::vector<fs::path> devices_like(const fs::path& pattern) {
  std::vector<fs::path> found;
  for (const fs::directory_entry& entry : entries_of(pattern.parent_path())) {
    std::error_code error;
    if (fnmatch(pattern.c_str(), entry.path().c_str(), 0) == 0 && fs::is_character_file(entry.path(), error))
      found.push_back(entry.path());
  }
  return found;
}

// A card of NVIDIA's driver may have a render node too, and must not count twice.
std::string main_file_of(const fs::path& render_node) {
  std::error_code error;
  const fs::path address =
      fs::read_symlink("/sys/class/drm" / render_node.filename() / "device", error).filename();
  const std::string facts = read_file(AT_FDCWD, "/proc/driver/nvidia/gpus" / address / "information");
  if (facts.empty()) return render_node;
  return "/dev/nvidia" + std::to_string(number_after(facts, "Device Minor:"));
}

// Root's jobs have an account of their own, which is in no group.
bool jobs_can_open(const std::string& file) {
  struct stat status{};
  if (geteuid() != 0) return access(file.c_str(), R_OK | W_OK) == 0;
  return stat(file.c_str(), &status) == 0 && (status.st_mode & S_IROTH) != 0 &&
         (status.st_mode & S_IWOTH) != 0;
}

bool can_offer(const std::string& file, const std::vector<std::string>& shown_to_all) {
  const auto shows_it = [&](const std::string& shown) {
    std::error_code error;
    const fs::path real = fs::canonical(shown, error);
    return !error && is_within(file, real);
  };
  const char* why_not = std::ranges::any_of(shown_to_all, shows_it) ? "jobs_see shows it to every job"
                        : !jobs_can_open(file)                      ? "jobs have no permission to open it"
                                                                    : nullptr;
  if (why_not != nullptr) spdlog::warn("the GPU of {} is not offered: {}", file, why_not);
  return why_not == nullptr;
}

}  // namespace

Gpus find_gpus(const std::vector<std::string>& shown_to_all) {
  std::map<std::string, GpuFiles> by_main_file;
  for (const fs::path& file : devices_like("/dev/nvidia[0-9]*")) by_main_file[file].push_back(file);
  for (const fs::path& file : devices_like("/dev/dri/renderD*"))
    by_main_file[main_file_of(file)].push_back(file);

  Gpus gpus;
  for (const auto& [main_file, files] : by_main_file) {
    if (files.front() != main_file) {
      spdlog::warn("the GPU of {} is not offered: {} is missing", files.front(), main_file);
    } else if (std::ranges::all_of(files,
                                   [&](const std::string& each) { return can_offer(each, shown_to_all); })) {
      gpus.cards.push_back(files);
    }
  }
  // Tasks cannot choose among a processor's cards, so one that is built into the CPU must not stand in for
  // NVIDIA's.
  const auto is_nvidias = [](const std::string& file) { return file.starts_with("/dev/nvidia"); };
  if (std::ranges::any_of(by_main_file, [&](const auto& each) { return is_nvidias(each.first); }))
    std::erase_if(gpus.cards, [&](const GpuFiles& card) { return !is_nvidias(card.front()); });
  for (const char* file : kCommon) {
    if (access(file, F_OK) == 0) gpus.common.emplace_back(file);
  }
  return gpus;
}

}  // namespace wick::process
