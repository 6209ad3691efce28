#include "client/connect/node_names.h"

#include "client/connect/settings.h"

namespace wick {

NodeNames::NodeNames(const Folder& folder) {
  std::error_code ignored;
  for (const auto& entry : std::filesystem::directory_iterator(folder.nodes(), ignored)) {
    const std::string name = entry.path().filename();
    const Result<NodeFile> node = read_node_file(folder, name);
    if (!node) continue;
    if (const auto [known, is_new] = by_ip_.emplace(node->address.ip_text(), name); !is_new)
      known->second.clear();
  }
}

Author NodeNames::named(Author author) const {
  if (const auto found = by_ip_.find(author.node); found != by_ip_.end() && !found->second.empty())
    author.node = found->second;
  return author;
}

}  // namespace wick
