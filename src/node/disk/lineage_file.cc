// The file has one line: the node's port, and then a rank for each group.
#include "node/disk/lineage_file.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <fstream>

#include "client/connect/local_files.h"

namespace wick {

LineageWitness open_lineage_file(Loop& loop, const Folder& folder, const NodeConfig& config) {
  const Path path = folder.node(config.name) / "lineages";
  const std::string port = config.key().port.text();
  LineageWitness witness;
  std::ifstream file(path);
  if (std::string owner; file >> owner && owner == port) {
    for (uint32_t& rank : witness.ranks) file >> rank;
  }
  witness.save = [&loop, path, port](const LineageWitness::Ranks& ranks) {
    Result<void> written;
    const std::string text = fmt::format("{} {}\n", port, fmt::join(ranks, " "));
    loop.offload([&] { written = replace_file(path, text, Access::everyone); });
    return written;
  };
  return witness;
}

}  // namespace wick
