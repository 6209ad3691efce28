// The file nodes/NAME/disks.toml, which lists a server's disks.
#pragma once

#include "client/connect/folder.h"
#include "client/connect/toml_file.h"

namespace wick {

struct DisksFile {
  static Path of(const Folder& folder, const std::string& server) {
    return folder.node(server) / "disks.toml";
  }

  // Relative paths are within the server's data folder.
  std::vector<std::string> disks = {};
  std::vector<std::string> retiring = {};
  // The node's folder, when the file was written. A copy of the cluster must keep off the original's disks.
  std::optional<std::string> owner = std::nullopt;
};

inline void describe(Fields& fields, DisksFile& file) {
  fields.required("disks", file.disks);
  fields.optional("retiring", file.retiring);
  fields.optional("owner", file.owner);
}

}  // namespace wick
