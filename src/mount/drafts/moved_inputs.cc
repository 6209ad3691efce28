#include "mount/drafts/moved_inputs.h"

#include "mount/tree.h"

namespace wick::mount {
namespace {

// Beyond this, a failed job may leave a temporary file.
constexpr size_t kMostTracked = 1 << 16;
constexpr size_t kCallsAtOnce = 16;
constexpr Duration kPatience = 10s;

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
  moves_.push_back({from, std::move(saved), std::move(file)});
}

// If the name has been used again, or the servers cannot be reached, the file is in that name's history.
void MovedInputs::put_back() {
  // One that has a version has been moved on from the output, and saved there.
  std::erase_if(moves_, [](const Move& move) { return move.file->entry.version != 0; });
  if (moves_.empty()) return;
  const Instant deadline = tree_.loop.now() + kPatience;
  std::ignore = parallel_for(tree_.loop, moves_.size(), kCallsAtOnce, [&](size_t index) {
    const auto& [from, saved, file] = moves_[index];
    const NameChange change{from.name,
                            saved.capability,
                            {.if_version = 0,
                             .mode = saved.mode,
                             .modified = saved.modified,
                             .serial = saved.serial != 0 ? std::optional(saved.serial) : std::nullopt,
                             .links = saved.links}};
    if (const Duration left = deadline - tree_.loop.now(); left > 0s) {
      std::ignore = Names({tree_.client.session, tree_.client.login, left})
                        .change(from.parent->entry.capability, {&change, 1});
    }
    return Result<void>();
  });
}

}  // namespace wick::mount
