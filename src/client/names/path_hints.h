// What directories and symlinks an earlier walk found, so that a later one can ask for all of them at once.
//
// Each hint is enciphered with a key made from its name and its directory's capability, so it is of use only
// to one who could have looked the name up. A walk believes none of them: it only fetches what they point to.
//
//   tag (8)  version (8)  whole (1)  size (2)  enciphered: 'd' and a capability less its port, or 's' and a
//   path
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <unordered_map>

#include "wick/entry.h"

namespace wick {

class PathHints {
 public:
  struct Hint {
    Entry entry;         // It has only its kind, and its content or a capability with no port.
    bool whole = false;  // The directory was small enough to be sent whole.
  };

  // The text must outlive this. It is read as far as it is well formed.
  explicit PathHints(std::string_view text);
  std::optional<Hint> find(const Capability& directory, std::string_view name) const;

  // For an entry of the directory that is a directory or a symlink.
  static void append(std::string& text, const Capability& directory, const Entry& entry, bool whole);

 private:
  std::unordered_map<std::string_view, std::string_view> by_tag_;
};

}  // namespace wick
