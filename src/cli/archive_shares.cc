#include "cli/archive_shares.h"

#include <filesystem>

#include "cli/output.h"
#include "client/names/tree_progress.h"
#include "protocol/frozen.h"

namespace wick::cli {
namespace {

// Stands among the paths for what nothing could end after an import, such as a place in a show.
constexpr char kUnknownShare[] = "?";

Result<uint64_t> directory_at(const Client& client, Target place, const std::string& path) {
  if (path != "." && !path.starts_with("./")) return 0;
  for (const auto& name : std::filesystem::path(path)) {
    if (name != ".") place.names.push_back(name);
  }
  const Result<Entry> found = Names(client).lookup(place);
  if (!found && !spoils_one_name(found.error())) return fail(found.error());
  return found && found->kind == EntryKind::directory ? found->capability.object : 0;
}

}  // namespace

Result<void> ShareReader::read_anchors_in(const backup::Inventory& inventory, uint64_t directory) {
  for (std::string after; !read_.contains(directory);) {
    const proto::InventoryPage page = WICK_TRY(inventory.list(directory, after));
    for (const proto::InventoryPage::Item& item : page.items()) {
      after = item.entry().name();
      if (!item.anchors().empty()) anchors_[{directory, after}] = item.anchors();
    }
    if (!page.more()) read_.insert(directory);
  }
  return {};
}

Result<std::vector<std::string>> ShareReader::shares_behind(const Branch& top, const Capability& directory,
                                                            const Entry& entry) {
  std::vector<std::string> shares;
  if (entry.capability.grant == directory.grant) return shares;
  const Result<backup::Inventory> inventory = backup::Inventory::of(client_);
  if (!inventory) return shares;
  const Result<void> read = read_anchors_in(*inventory, directory.object);
  // Servers of 0.5.0 do not say.
  if (!read && read.error().code == Code::unavailable && read.error().message.contains("upgrade"))
    return std::vector<std::string>{kUnknownShare};
  WICK_TRY(read);
  const auto anchors = anchors_.extract({directory.object, entry.name});
  for (const proto::Dependence& anchor : anchors ? anchors.mapped() : Anchors()) {
    if (anchor.membership() != 0) return std::vector<std::string>{kUnknownShare};
    if (anchor.directory() == live_number(entry.capability.object)) continue;
    if (!places_.has_written(anchor.directory())) WICK_TRY(places_.survey(top));
    if (auto path = places_.of_directory(anchor.directory())) shares.push_back(*std::move(path));
  }
  return shares;
}

Result<void> tie_to_shares(const Client& client, const Target& top, const TarEntry& entry,
                           const Target& name) {
  if (entry.shares.empty()) return {};
  const Result<backup::Inventory> inventory = backup::Inventory::of(client);
  if (!inventory) {
    print_error(printable(entry.path) +
                ": it ended with a share, which only the administrator's import keeps");
    return {};
  }
  proto::Binding binding;
  binding.set_directory(name.start.object);
  binding.set_name(name.names.back());
  binding.set_rights(kAllRights);
  for (const std::string& path : entry.shares) {
    const uint64_t directory = WICK_TRY(directory_at(client, top, path));
    directory == 0 ? binding.set_revoked(true) : binding.add_anchors()->set_directory(directory);
  }
  if (binding.revoked()) {
    print_error(printable(entry.path) +
                ": it came through a place in a show, or a share that is missing, so it has been imported as "
                "revoked; use `wick show grant` or `wick cap recover`");
  }
  return inventory->bind(binding);
}

}  // namespace wick::cli
