// The mounts that this process can see.
#pragma once

#include <filesystem>
#include <string>
#include <string_view>
#include <vector>

namespace wick {

inline constexpr std::string_view kWickMountType = "fuse.wick";
inline constexpr const char* kSandboxMountSource = "wick";

struct MountRecord {
  std::string id;
  std::string device;          // MAJOR:MINOR.
  std::filesystem::path root;  // The part of its file system that it shows.
  std::filesystem::path folder;
  std::string type;
  std::string source;
  std::string options = {};  // Of its file system, with commas between.
};

// The oldest first.
std::vector<MountRecord> read_mount_table();

// Whether `path` is `folder` or lies below it. Both are compared as text.
bool is_within(const std::filesystem::path& path, const std::filesystem::path& folder);

// Where `path`, which is within `from`, would be if `from` were at `to`.
std::filesystem::path rebased(const std::filesystem::path& path, const std::filesystem::path& from,
                              const std::filesystem::path& to);

}  // namespace wick
