#include "mount/drafts/moved_inputs.h"

#include "mount/drafts/patience.h"
#include "mount/tree.h"

namespace wick::mount {
namespace {

// Beyond this, a failed job may leave a temporary file.
constexpr size_t kMostTracked = 1 << 16;
constexpr size_t kCallsAtOnce = 16;

Result<Client> client_until(const Tree& tree, Instant deadline) {
  const Duration left = deadline - tree.loop.now();
  if (left <= 0s) return fail(Code::timeout);
  return Client{tree.client.session, tree.client.login, left};
}

}  // namespace

void MovedInputs::note_made(const Inode& file) {
  if (!tree_.outputs.empty() && made_.size() < kMostTracked) made_.insert(file.serial);
}

bool MovedInputs::is_moved_by(const Place& from, const Place& to) const {
  if (!tree_.outputs.covers(to) || tree_.outputs.covers(from)) return false;
  return std::ranges::any_of(tree_.inodes.at_name(*from.parent, from.name), [&](const InodeRef& inode) {
    return inode->is(EntryKind::file) && !made_.contains(inode->serial);
  });
}

void MovedInputs::note_move(const Place& from, Entry saved, InodeRef file) {
  std::erase_if(moves_, [&](const Move& earlier) { return earlier.file == file; });
  std::vector<Folder> folders;
  for (const Inode* above = from.parent.get(); above->parent; above = above->parent.get())
    folders.push_back({above->entry.name, above->entry.mode});
  std::ranges::reverse(folders);
  moves_.push_back({from, std::move(saved), std::move(file), std::move(folders)});
}

void MovedInputs::note_move_away(const Inode& file) {
  const auto is_it = [&](const Move& move) { return move.file.get() == &file; };
  if (made_.size() < kMostTracked && std::ranges::none_of(moves_, is_it))
    made_.insert(file.writing->own_serial.value_or(file.serial));
}

Result<Capability> MovedInputs::remake_folders(const Move& move, Instant deadline) {
  Capability reached = tree_.inodes.at(FUSE_ROOT_ID)->entry.capability;
  for (const auto& [name, mode] : move.folders) {
    const Client client = WICK_TRY(client_until(tree_, deadline));
    Names names(client);
    const Target target = {reached, {name}};
    Result<Entry> folder = names.mkdir(target, {.mode = mode});
    if (!folder) folder = names.lookup(target);
    if (!folder) return fail(folder.error());
    if (folder->kind != EntryKind::directory) return fail(Code::not_directory);
    reached = folder->capability;
  }
  return reached;
}

Result<void> MovedInputs::name_in(const Capability& directory, const Move& move, Instant deadline) {
  const Entry& saved = move.saved;
  const NameChange change{move.from.name,
                          saved.capability,
                          {.if_version = 0,
                           .mode = saved.mode,
                           .modified = saved.modified,
                           .serial = saved.serial != 0 ? std::optional(saved.serial) : std::nullopt,
                           .links = saved.links}};
  const Client client = WICK_TRY(client_until(tree_, deadline));
  WICK_TRY(Names(client).change(directory, {&change, 1}));
  return {};
}

// If the name has been used again, or the servers cannot be reached, the file is in that name's history.
void MovedInputs::put_back() {
  // One that has a version has been moved on from the output, and saved there.
  std::erase_if(moves_, [](const Move& move) { return move.file->entry.version != 0; });
  if (moves_.empty()) return;
  const Instant deadline = tree_.loop.now() + kPatienceWithOutputs;
  std::ignore = parallel_for(tree_.loop, moves_.size(), kCallsAtOnce, [&](size_t index) {
    const Move& move = moves_[index];
    const Result<void> named = name_in(move.from.parent->entry.capability, move, deadline);
    if (named || named.error().code != Code::not_found) return Result<void>();
    // The move may have emptied the folder, which has then been removed.
    if (const Result<Capability> folder = remake_folders(move, deadline))
      std::ignore = name_in(*folder, move, deadline);
    return Result<void>();
  });
}

}  // namespace wick::mount
