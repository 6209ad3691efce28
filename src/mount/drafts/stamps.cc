#include "mount/drafts/stamps.h"

#include <xxhash.h>

#include <filesystem>
#include <ranges>

#include "mount/tree.h"

namespace wick::mount {
namespace {

constexpr size_t kMostUses = 1 << 17;
constexpr size_t kMostPathBytes = 8 << 10;

uint64_t digest_of(const PlaceKey& key) {
  return XXH3_64bits_withSeed(key.second.data(), key.second.size(), key.first);
}

}  // namespace

Stamps::Use* Stamps::use_of(const PlaceKey& key) {
  if (tree_.outputs.empty()) return nullptr;
  const uint64_t digest = digest_of(key);
  if (uses_.size() < kMostUses || uses_.contains(digest)) return &uses_[digest];
  has_missed_uses_ = true;
  return nullptr;
}

Stamps::Use* Stamps::use_of(const Inode& inode) {
  return inode.parent && !tree_.outputs.empty() ? use_of(Place{inode.parent, inode.entry.name}.key())
                                                : nullptr;
}

Stamps::Use Stamps::known(const PlaceKey& key) const {
  const auto found = uses_.find(digest_of(key));
  return found == uses_.end() ? Use() : found->second;
}

void Stamps::looked_up(const Place& place, bool found, pid_t thread) {
  Use* use = use_of(place.key());
  if (use != nullptr && !use->is_changed && (!use->look || use->look->found != found))
    use->look = Look{thread, found, ++clock_};
}

void Stamps::listed(const Inode& directory) {
  if (Use* use = use_of(PlaceKey(directory.entry.capability.object, ""))) use->look = Look();
}

void Stamps::opened_to_read(const Inode& file) {
  if (Use* use = use_of(file)) use->is_trusted |= file.entry.size > 0 && !tree_.moved_inputs.has_made(file);
}

void Stamps::locked(const Inode& file) {
  if (Use* use = use_of(file)) use->is_tool = true;
}

void Stamps::may_change(const Place& place, pid_t thread) {
  Use* use = place.parent && !tree_.outputs.empty() ? use_of(place.key()) : nullptr;
  if (use == nullptr) return;
  if (tree_.outputs.covers(place) && wrote_output_at_.size() < kMostUses) wrote_output_at_[thread] = ++clock_;
  if (std::exchange(use->is_changed, true)) return;
  const std::optional<Look> look = use->look;
  use->existed = look ? look->found : !tree_.inodes.at_name(*place.parent, place.name).empty();
  if (look) {
    const auto wrote = wrote_output_at_.find(look->thread);
    use->is_trusted |= (wrote != wrote_output_at_.end() && wrote->second > look->at) ||
                       (look->thread != thread &&
                        tree_.processes.process_of(look->thread) != tree_.processes.process_of(thread));
  }
  for (const Inode* folder = place.parent.get(); Use* above = use_of(*folder);
       folder = folder->parent.get()) {
    above->is_tool = true;
    above->is_trusted = false;
  }
}

// Programs make folders and caches before they begin. An empty file has no other use than as a stamp.
bool Stamps::is_preparation(const Left& left) const {
  const auto is_empty_file = [](const InodeRef& each) {
    return each->is(EntryKind::file) && each->entry.size == 0;
  };
  const std::vector<InodeRef> inodes = tree_.inodes.at_name(*left.place.parent, left.place.name);
  return left.is_early && !left.stamp.existed() &&
         (inodes.empty() || !std::ranges::all_of(inodes, is_empty_file));
}

void Stamps::note_change(const Place& place) {
  if (!place.parent || tree_.outputs.empty() || tree_.outputs.covers(place) || left_.contains(place.key()))
    return;
  const bool is_early = !has_more_ && !tree_.dropped_outputs.has_lines();
  if (is_early && left_bytes_ > kMostPathBytes) {
    std::erase_if(left_, [&](const auto& each) { return is_preparation(each.second); });
    left_bytes_ = trail().ByteSizeLong();
  }
  has_more_ = left_bytes_ > kMostPathBytes;
  if (has_more_) return;
  proto::Trail::Stamp stamp;
  stamp.set_path(place.path());
  stamp.set_existed(has_missed_uses_ || known(place.key()).existed);
  left_bytes_ += stamp.ByteSizeLong();
  left_.try_emplace(place.key(), place, std::move(stamp), is_early);
}

proto::Trail Stamps::trail() const {
  proto::Trail trail;
  for (const Left& left : left_ | std::views::values) {
    if (!tree_.outputs.covers(left.place) && !is_preparation(left)) *trail.add_stamps() = left.stamp;
  }
  trail.set_has_more(has_more_);
  return trail;
}

Result<bool> Stamps::trusts(const proto::Trail::Stamp& stamp) {
  const std::filesystem::path path = stamp.path();
  const std::optional<Capability> folder = WICK_TRY(tree_.outputs.folder_at(path.parent_path()));
  if (!folder) return false;
  const PlaceKey key(folder->object, path.filename());
  const Use use = known(key);
  if (!stamp.existed() && use.look && !use.look->found) return false;
  if (use.is_trusted || use.is_changed || use.is_tool) return use.is_trusted;
  const auto entry = tree_.committer.lookup(tree_.client, *folder, key.second);
  if (!entry && is_outage(entry.error())) return fail(entry.error());
  const bool exists = entry && entry->value;
  if (use.look || !sees_every_look_ || has_missed_uses_) return exists || stamp.existed();
  return exists != stamp.existed() && known({folder->object, ""}).look;
}

Result<std::optional<std::string>> Stamps::find_trusted(const proto::Trail& earlier) {
  for (const proto::Trail::Stamp& stamp : earlier.stamps()) {
    if (WICK_TRY(trusts(stamp))) return stamp.path();
  }
  return std::nullopt;
}

}  // namespace wick::mount
