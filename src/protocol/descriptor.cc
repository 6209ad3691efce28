#include "protocol/descriptor.h"

#include <algorithm>
#include <climits>
#include <ranges>

#include "platform/linux/mount_table.h"
#include "wick/time.h"

namespace wick {
namespace {

constexpr int kMaxLocks = 1024;
// A processor joins the directory to each output, so the two limits multiply.
constexpr size_t kMaxDirectorySize = 4095;
constexpr Duration kLongestGrace = 10min;
constexpr int kMaxCallable = 64;
constexpr int kMaxWords = 100'000;

bool is_plain_path(const std::string& path) {
  return path.starts_with('/') && path.size() <= kMaxDirectorySize && !path.contains('\0') &&
         (path == "/" || !path.ends_with('/')) &&
         std::filesystem::path(path).lexically_normal().native() == path;
}

}  // namespace

bool can_show_mount_at(const std::string& folder) {
  constexpr const char* kNotCovered[] = {"/", "/tmp", "/etc", "/dev"};
  constexpr const char* kNotEntered[] = {"/proc", "/segments", "/wick/"};
  const auto is_too_long = [](const auto& name) { return name.size() > NAME_MAX; };
  return is_plain_path(folder) && std::ranges::none_of(std::views::split(folder, '/'), is_too_long) &&
         std::ranges::count(kNotCovered, folder) == 0 &&
         std::ranges::none_of(kNotEntered, [&](const char* own) { return is_within(folder, own); });
}

std::string path_in_job(const std::string& path, const MountedFolders& mounts) {
  for (const proto::MountedFolder& mount : mounts) {
    if (is_within(path, mount.shows())) return rebased(path, mount.shows(), mount.folder());
  }
  return rebased(path, "/", "/wick");
}

std::unexpected<Error> descriptor_too_large() {
  return fail(Code::too_large, "a command with its environment and input takes at most 1 MiB; use a file");
}

Result<void> check_descriptor(const proto::Descriptor& process) {
  if (process.arguments().empty()) return fail(Code::invalid, "there is no command to run");
  // The count comes first, since even measuring millions of words would hold up a node.
  if (process.arguments_size() + process.environment_size() > kMaxWords)
    return fail(Code::too_large, "a command has at most 100,000 arguments and variables; use a file");
  if (process.ByteSizeLong() > kMaxDescriptorSize) return descriptor_too_large();
  if (std::max({process.directory().size(), process.alias().size(), process.alias_of().size()}) >
      kMaxDirectorySize) {
    return fail(Code::too_large, "the path of a command's directory takes at most 4095 bytes");
  }
  if (process.outputs_size() > kMaxOutputs) {
    return fail(Code::too_large, "a command can declare at most 1000 outputs; use frames");
  }
  const auto is_too_long = [](const std::string& path) { return path.size() > kMaxDirectorySize; };
  if (std::ranges::any_of(process.outputs(), is_too_long))
    return fail(Code::too_large, "the path of a declared output takes at most 4095 bytes");
  if (std::cmp_greater(process.grace_ms(), kLongestGrace / 1ms))
    return fail(Code::invalid, "the grace period is at most 10 minutes");
  const auto can_show = [](const proto::MountedFolder& mount) {
    return can_show_mount_at(mount.folder()) && is_plain_path(mount.shows());
  };
  if (std::cmp_greater(process.mounts_size(), kMaxMounts) ||
      !std::ranges::all_of(process.mounts(), can_show)) {
    return fail(Code::invalid,
                "a job is shown at most 64 mounts, each at a plain path that is not the sandbox's own");
  }
  if (process.has_origin() && !is_plain_path(process.origin().path()))
    return fail(Code::invalid, "the folder in which a command was submitted needs a plain path");
  if (process.owner().uid() == UINT32_MAX || process.owner().gid() == UINT32_MAX)
    return fail(Code::invalid, "Linux has no user or group 4294967295");
  if (process.locks_size() > kMaxLocks)
    return fail(Code::too_large, "a job can be submitted under the locks of at most 1,024 files");
  if (process.callable_size() > kMaxCallable)
    return fail(Code::too_large, "a command can be given at most 64 services");
  const auto has_zero = [](const std::string& text) { return text.contains('\0'); };
  if (std::ranges::any_of(process.arguments(), has_zero) ||
      std::ranges::any_of(process.environment(), has_zero) ||
      std::ranges::any_of(process.outputs(), has_zero) ||
      has_zero(process.directory() + process.alias() + process.alias_of())) {
    return fail(Code::invalid, "a command, its environment and its paths cannot hold a zero byte");
  }
  for (const std::string& variable : process.environment()) {
    if (!variable.contains('=') || variable.starts_with('=')) {
      return fail(Code::invalid, "an environment variable is written NAME=VALUE");
    }
  }
  return {};
}

}  // namespace wick
