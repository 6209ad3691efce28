// What jobs are shown of the processor, as it was at one moment: its installed programs and their settings.
//
// A root that is built from a view does not follow the machine. A bind mount keeps the file or folder that it
// was made from when a link is switched or a file is replaced, and does not get later mounts. So a view also
// remembers what it depends on, and is taken again once that has changed.
#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <string>
#include <vector>

#include "platform/linux/descriptor.h"

namespace wick::process {

class MachineView {
 public:
  struct Item {
    enum class Kind : uint8_t { bind, copy, link, folder };
    Kind kind;
    std::filesystem::path source;  // The real path on the machine, or the text of the link.
  };

  // `more` is shown besides the usual places, and must exist.
  static Result<MachineView> take(const std::vector<std::string>& more);

  // By path in the job. A folder comes before what is in it.
  const std::map<std::filesystem::path, Item>& items() const { return items_; }
  // It costs one `statx` for each item.
  bool is_current();
  // The view is no longer current once this file or folder changes, appears or goes.
  void end_with(const std::filesystem::path& path) { depend_on(path, Stamp::Depth::content); }
  // For a path of the machine with no links in it.
  bool shows(const std::filesystem::path& path) const;

 private:
  // What is at a path. Only for what is copied or listed does the time of its last change count.
  struct Stamp {
    enum class Depth : uint8_t { identity, content };
    static Stamp of(const std::string& path, Depth depth);
    bool operator==(const Stamp&) const = default;

    Depth depth;
    uint64_t device = 0;
    uint64_t inode = 0;
    int64_t changed = 0;
  };

  void add_place(const std::filesystem::path& path);
  void add_settings(const std::filesystem::path& folder);
  void depend_on(const std::string& path, Stamp::Depth depth);
  std::vector<std::string> mounts_within() const;

  std::map<std::filesystem::path, Item> items_;
  std::vector<std::pair<std::string, Stamp>> stamps_;
  Descriptor mount_table_;  // It polls as changed after any mount or unmount.
  std::vector<std::string> mounts_;
};

}  // namespace wick::process
