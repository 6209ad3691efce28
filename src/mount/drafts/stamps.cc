#include "mount/drafts/stamps.h"

#include <xxhash.h>

#include <filesystem>
#include <ranges>

#include "mount/tree.h"

namespace wick::mount {
namespace {

constexpr size_t kMostUses = 1 << 17;
constexpr size_t kMostPathBytes = 8 << 10;
// A trail may be an attempt's last, so it covers this much of the time to come.
constexpr int64_t kTimeAhead = Duration(2s).count();
constexpr int64_t kClockError = Duration(50ms).count();
constexpr const char* kTooMany = "more files than could be recorded";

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

void Stamps::looked_up(const Place& place, const Inode* found, pid_t thread) {
  Use* use = use_of(place.key());
  const bool exists = found != nullptr;
  if (use == nullptr || use->is_changed || (use->look && use->look->found == exists)) return;
  use->look = Look{thread, exists, ++clock_};
  if (!sees_every_look_ || tree_.outputs.covers(place)) return;
  if (!exists) {
    use->look->missed_in = place.key().first;
    return;
  }
  use->look->name = place.name;
  use->look->changed = found->entry.changed;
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
  if (!tree_.outputs.covers(place)) ++count_;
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
  const bool existed = has_missed_uses_ || known(place.key()).existed;
  size_t& bytes = left_bytes_[existed ? 1 : 0];
  if (is_early && !existed && bytes > kMostPathBytes) {
    std::erase_if(left_, [&](const auto& each) {
      const bool goes = is_preparation(each.second);
      if (goes) bytes -= each.second.stamp.ByteSizeLong();
      return goes;
    });
  }
  const bool fits = bytes <= kMostPathBytes;
  if (!fits) note_crowded(place.parent, existed);
  const int64_t now = tree_.committer.wall_time();
  if (!fits && std::exchange(has_more_, true) && now + kTimeAhead / 2 < ends_by_) return;
  ++edition_;
  if (began_ == 0 && !(is_early && fits)) began_ = now;
  ends_by_ = now + kTimeAhead;
  if (!fits) return;
  proto::Trail::Stamp stamp;
  stamp.set_path(place.path());
  stamp.set_existed(existed);
  bytes += stamp.ByteSizeLong();
  left_.try_emplace(place.key(), place, std::move(stamp), is_early);
}

void Stamps::note_crowded(const InodeRef& folder, bool existed) {
  const std::string path =
      crowded_bytes_ > kMostPathBytes ? "" : (std::filesystem::path(Place{folder, ""}.path()) / "").native();
  if (!crowded_.emplace(path, existed).second) return;
  crowded_bytes_ += path.size();
  ++edition_;
}

void Stamps::end() { ends_by_ = tree_.committer.wall_time() + kClockError; }

proto::Trail Stamps::trail() const {
  proto::Trail trail;
  for (const Left& left : left_ | std::views::values) {
    if (!tree_.outputs.covers(left.place) && !is_preparation(left)) *trail.add_stamps() = left.stamp;
  }
  for (const auto& [path, existed] : crowded_) {
    proto::Trail::Stamp& stamp = *trail.add_stamps();
    stamp.set_path(path);
    stamp.set_existed(existed);
  }
  trail.set_has_more(has_more_);
  trail.set_count(count_);
  trail.set_began(began_ != 0 ? began_ : ends_by_);
  trail.set_ended_by(ends_by_);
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

// Neither a listing nor a missing name has a time.
Result<bool> Stamps::has_searched(const proto::Trail::Stamp& crowded) {
  if (crowded.path().empty()) return true;
  const auto folder = WICK_TRY(tree_.outputs.folder_at(std::filesystem::path(crowded.path()).parent_path()));
  if (!folder) return false;
  const auto is_miss = [&](const Use& use) {
    return use.look && use.look->missed_in == folder->object && !use.is_changed;
  };
  return known({folder->object, ""}).look ||
         (crowded.existed() && std::ranges::any_of(uses_ | std::views::values, is_miss));
}

std::optional<std::string> Stamps::find_unrecorded(const proto::Trail& earlier) const {
  if (!earlier.has_more() || count_ >= earlier.count()) return std::nullopt;
  for (const Use& use : uses_ | std::views::values) {
    if (use.look && (use.is_trusted || !(use.is_changed || use.is_tool)) &&
        use.look->changed > earlier.began() && use.look->changed <= earlier.ended_by())
      return quoted_name(use.look->name);
  }
  if ((!sees_every_look_ || has_missed_uses_) && std::cmp_less(count_, earlier.stamps_size()))
    return kTooMany;
  return std::nullopt;
}

Result<std::optional<std::string>> Stamps::find_trusted(const proto::Trail& earlier) {
  for (const proto::Trail::Stamp& stamp : earlier.stamps()) {
    if (std::filesystem::path(stamp.path()).has_filename()) {
      if (WICK_TRY(trusts(stamp))) return quoted_name(stamp.path());
    } else if (std::cmp_less(count_, earlier.stamps_size()) && count_ < earlier.count() &&
               WICK_TRY(has_searched(stamp))) {
      return kTooMany;
    }
  }
  return find_unrecorded(earlier);
}

}  // namespace wick::mount
