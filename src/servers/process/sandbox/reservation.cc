#include "servers/process/sandbox/reservation.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <set>
#include <sstream>

#include "platform/linux/read_file.h"
#include "preload/index_layout.h"
#include "servers/process/sandbox/system.h"

namespace wick::process {
namespace {

constexpr const char* kOnlineCores = "/sys/devices/system/cpu/online";

// Each core has a paragraph, which starts with its number.
std::string describe_cores(const std::set<uint64_t>& cores) {
  std::string text;
  bool is_shown = true;
  std::istringstream machine(read_file(AT_FDCWD, "/proc/cpuinfo"));
  for (std::string line; std::getline(machine, line);) {
    if (line.starts_with("processor")) is_shown = cores.contains(number_after(line, ":"));
    if (is_shown) text += line + '\n';
  }
  return text;
}

// All of it is shown as free, for the whole run.
std::string describe_memory(uint64_t bytes) {
  constexpr std::string_view kWhole[] = {"MemTotal:", "MemFree:", "MemAvailable:", "CommitLimit:"};
  std::string text;
  std::istringstream machine(read_file(AT_FDCWD, "/proc/meminfo"));
  for (std::string line; std::getline(machine, line);) {
    const std::string label = line.substr(0, line.find(':') + 1);
    if (line.ends_with(" kB") && label != "Hugepagesize:")
      line = fmt::format("{:<15} {:>8} kB", label, std::ranges::count(kWhole, label) > 0 ? bytes >> 10 : 0);
    text += line + '\n';
  }
  return text;
}

}  // namespace

Result<void> show_reservation(Covers& covers, const proto::Plan& plan) {
  if (const std::set<uint64_t> cores(plan.pinned_to().begin(), plan.pinned_to().end()); !cores.empty()) {
    WICK_TRY(covers.set(kOnlineCores, fmt::format("{}\n", fmt::join(cores, ","))));
    WICK_TRY(covers.set("/proc/cpuinfo", describe_cores(cores)));
  }
  if (plan.memory() == 0) return {};
  WICK_TRY(covers.set("/proc/meminfo", describe_memory(plan.memory())));
  return must(symlink(std::to_string(plan.memory()).c_str(), preload::kReservedMemoryPath),
              "note the job's memory");
}

}  // namespace wick::process
