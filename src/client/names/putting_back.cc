#include "client/names/putting_back.h"

namespace wick {
namespace {

Result<Capability> remake_folders(Names& names, const WayBack& way) {
  if (way.folders.empty()) return fail(Code::not_found, "the directory does not exist any more");
  Capability reached = way.root;
  for (const auto& [name, mode] : way.folders) {
    const Target target = {reached, {name}};
    Result<Entry> folder = names.lookup(target);
    if (!folder && folder.error().code == Code::not_found) folder = names.mkdir(target, {.mode = mode});
    if (!folder && folder.error().code == Code::exists) folder = names.lookup(target);
    if (!folder) return fail(folder.error());
    if (folder->kind != EntryKind::directory) return fail(Code::not_directory);
    reached = folder->capability;
  }
  return reached;
}

}  // namespace

Result<void> put_back(const Client& client, const FileToPutBack& file, std::vector<MoveId> settles) {
  Names names(client);
  const Entry& entry = file.entry;
  NameChange change{entry.name,
                    entry.capability,
                    {.if_version = 0,
                     .mode = entry.mode,
                     .modified = entry.modified,
                     .serial = entry.serial != 0 ? std::optional(entry.serial) : std::nullopt,
                     .links = entry.links,
                     .settles = std::move(settles),
                     .puts_back = true}};
  if (entry.kind == EntryKind::symlink) change.action = NameChange::Symlink{entry.content};
  const auto named = names.change(file.directory, {&change, 1});
  if (named) return {};
  if (named.error().code != Code::not_found) return fail(named.error());
  // The move may have emptied the folder, which has then been removed.
  const Capability folder = WICK_TRY(remake_folders(names, file.way_back));
  if (entry.kind == EntryKind::file) change.action = file.elsewhere;
  WICK_TRY(names.change(folder, {&change, 1}));
  return {};
}

}  // namespace wick
