#include "platform/linux/mount_table.h"

#include <fcntl.h>

#include <algorithm>

#include "platform/linux/read_file.h"

namespace wick {
namespace {

std::string_view take_until(std::string_view& text, std::string_view separator) {
  const std::string_view part = text.substr(0, text.find(separator));
  text.remove_prefix(std::min(part.size() + separator.size(), text.size()));
  return part;
}

// /proc writes awkward bytes as a backslash and three octal digits.
std::string take_field(std::string_view& line) {
  const std::string_view text = take_until(line, " ");
  std::string plain;
  for (size_t at = 0; at < text.size(); ++at) {
    const bool escape = text[at] == '\\' && at + 3 < text.size();
    plain +=
        escape ? static_cast<char>(std::stoi(std::string(text.substr(at + 1, 3)), nullptr, 8)) : text[at];
    if (escape) at += 3;
  }
  return plain;
}

}  // namespace

std::vector<MountRecord> read_mount_table() {
  const std::string text = read_file(AT_FDCWD, "/proc/self/mountinfo");
  std::vector<MountRecord> table;
  for (std::string_view rest = text; !rest.empty();) {
    std::string_view line = take_until(rest, "\n");
    MountRecord& mount = table.emplace_back();
    mount.id = take_field(line);
    take_until(line, " ");
    mount.device = take_field(line);
    mount.root = take_field(line);
    mount.folder = take_field(line);
    take_until(line, " - ");
    mount.type = take_field(line);
    mount.source = take_field(line);
    mount.options = take_field(line);
  }
  return table;
}

bool is_within(const std::filesystem::path& path, const std::filesystem::path& folder) {
  const std::string& inner = path.native();
  const std::string& outer = folder.native();
  return !outer.empty() && inner.starts_with(outer) &&
         (inner.size() == outer.size() || outer.ends_with('/') || inner[outer.size()] == '/');
}

std::filesystem::path rebased(const std::filesystem::path& path, const std::filesystem::path& from,
                              const std::filesystem::path& to) {
  const std::filesystem::path rest =
      std::filesystem::path(path.native().substr(from.native().size())).relative_path();
  return rest.empty() ? to : to / rest;
}

}  // namespace wick
