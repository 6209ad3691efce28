#include "mount/files/inodes.h"

#include <ranges>

#include "mount/files/writing.h"
#include "platform/name_hash.h"
#include "protocol/frozen.h"
#include "protocol/show_names.h"

namespace wick::mount {
namespace {

constexpr size_t kMostOwnNumbers = 65536;

bool same_version(const Inode& inode, const Entry& entry) {
  if (inode.superseded || inode.entry.kind != entry.kind) return false;
  // A later snapshot may have the slot of one that has gone, and then only the check tells them apart.
  const Capability& known = inode.entry.capability;
  if (is_frozen(known.object) && !is_shelf(known.object) && known.grant == entry.capability.grant &&
      known != entry.capability)
    return false;
  if (inode.is(EntryKind::directory)) return is_same_folder(inode.entry, entry);
  return inode.entry.capability == entry.capability && inode.entry.version == entry.version;
}

// Whether the entry has the inode's bytes, whatever has become of its mode and time.
bool same_bytes(const Inode& inode, const Entry& entry) {
  return !inode.superseded && inode.entry.version != 0 && inode.entry.serial == entry.serial &&
         inode.entry.capability.same_object(entry.capability);
}

template <typename Map, typename Key>
auto values_at(Map& map, const Key& key) {
  const auto [first, last] = map.equal_range(key);
  return std::ranges::subrange(first, last) | std::views::values;
}

template <typename Map, typename Key>
void erase_value(Map& map, const Key& key, const Inode* inode) {
  const auto [first, last] = map.equal_range(key);
  const auto found = std::find_if(first, last, [&](const auto& item) { return item.second == inode; });
  WICK_CHECK(found != last);
  map.erase(found);
}

}  // namespace

bool is_at_or_below(const Inode& inode, const Inode& top) {
  if (top.directory && top.directory->children.empty()) return &inode == &top;
  const Inode* above = &inode;
  while (above != nullptr && above != &top) above = above->parent.get();
  return above != nullptr;
}

void note_entered(Inode& folder) {
  folder.directory->was_entered = true;
  Inode* above = folder.parent.get();
  while (above != nullptr && !std::exchange(above->directory->leads_to_entered, true))
    above = above->parent.get();
}

void place_show(const Inode& parent, Entry& entry) {
  if (!entry.is_show) return;
  const Inode* top = &parent;
  while (top->parent && top->parent->id != kRootId) top = top->parent.get();
  entry.is_show = top->parent && top->entry.name == kShowsFolder;
}

bool Inode::unpublished() const { return writing && writing->unpublished(); }

bool Inode::being_written() const { return unpublished() || (writing && writing->handles > 0); }

int64_t Inode::time_shown() const {
  const bool has_own = directory && directory->own_time;
  return has_own ? std::max(entry.modified, directory->own_time->modified) : entry.modified;
}

std::string Place::path() const {
  std::vector<std::string_view> names = {name};
  for (const Inode* above = parent.get(); above->parent; above = above->parent.get())
    names.push_back(above->entry.name);
  std::string path;
  for (const std::string_view each : names | std::views::reverse) path.append("/").append(each);
  return path;
}

void LinkedNames::note(const Place& place, const Entry& entry) {
  if (entry.links < 2) return;
  const auto [item, added] =
      places_.try_emplace({entry.serial, place.parent->entry.capability.object, place.name}, place);
  if (added) oldest_first_.push_back(item);
  if (oldest_first_.size() <= kMostNames) return;
  places_.erase(oldest_first_.front());
  oldest_first_.pop_front();
}

std::vector<Place> LinkedNames::of(uint64_t serial, size_t most) const {
  std::vector<Place> found;
  for (auto each = places_.lower_bound({serial, 0, {}});
       each != places_.end() && get<0>(each->first) == serial && found.size() < most; ++each)
    found.push_back(each->second);
  return found;
}

Inodes::Inodes(const Capability& root, uint32_t uid, uint32_t gid) : uid_(uid), gid_(gid) {
  remember(add(nullptr, {.capability = root, .kind = EntryKind::directory, .mode = 0755}));
}

Inodes::~Inodes() {
  linked_names_ = {};
  lost_names_ = {};
  known_.clear();
}

std::vector<InodeRef> Inodes::at_name(const Inode& parent, std::string_view name) const {
  std::vector<InodeRef> found;
  for (const Inode* other : values_at(directories_, parent.entry.capability.object)) {
    if (other == &parent || !other->entry.capability.same_object(parent.entry.capability)) continue;
    for (Inode* inode : values_at(other->directory->children, name)) {
      if (!inode->directory) found.push_back(inode->shared_from_this());
    }
  }
  for (Inode* inode : values_at(parent.directory->children, name)) found.push_back(inode->shared_from_this());
  return found;
}

// A draft is left out of a path that may not change it, since an open would reach the draft's own directory.
std::vector<const Inode*> Inodes::sharing_drafts(const Inode& directory) const {
  const Capability& own = directory.entry.capability;
  std::vector<const Inode*> found = {&directory};
  for (const Inode* other : values_at(directories_, own.object)) {
    const Capability& theirs = other->entry.capability;
    const bool may_change = own.same_object(theirs) && (own.rights & theirs.rights & kWrite) != 0;
    if (other != &directory && (own == theirs || (may_change && own.allows(kRead)))) found.push_back(other);
  }
  return found;
}

std::vector<InodeRef> Inodes::directories(const Port& port, uint64_t object) const {
  std::vector<InodeRef> found;
  for (Inode* inode : values_at(directories_, object)) {
    if (inode->entry.capability.port == port) found.push_back(inode->shared_from_this());
  }
  return found;
}

std::vector<InodeRef> Inodes::directories_numbered(uint64_t number) const {
  if (number == kRootId) return {at(kRootId)};
  std::vector<InodeRef> found;
  for (const uint64_t object : {number, number | ~uint64_t{INT64_MAX}}) {
    for (Inode* inode : values_at(directories_, object)) found.push_back(inode->shared_from_this());
  }
  return found;
}

std::vector<InodeRef> Inodes::idle(size_t count) const {
  std::vector<InodeRef> found;
  for (const auto& [id, inode] : known_) {
    if (!inode->directory && inode->handles == 0 && inode->parent) found.push_back(inode);
  }
  count = std::min(count, found.size());
  std::ranges::nth_element(found, found.begin() + static_cast<ptrdiff_t>(count), {}, &Inode::id);
  found.resize(count);
  return found;
}

std::vector<uint64_t> Inodes::childless() const {
  std::vector<uint64_t> ids;
  for (const auto& [object, inode] : directories_) {
    if (inode->lookups > 0 && inode->directory->children.empty()) ids.push_back(inode->id);
  }
  return ids;
}

void Inodes::each_named(const std::function<void(const Inode&)>& visit) const {
  for (const auto& [object, directory] : directories_) {
    for (const auto& [name, inode] : directory->directory->children) visit(*inode);
  }
}

bool Inodes::any_open() const {
  return std::ranges::any_of(known_, [](const auto& each) { return each.second->handles > 0; });
}

InodeRef Inodes::unpublished(const Inode& parent, std::string_view name) const {
  for (const Inode* directory : sharing_drafts(parent)) {
    for (Inode* inode : values_at(directory->directory->children, name) | std::views::reverse) {
      // A merged log lacks the lines of other machines.
      if (inode->unpublished() && !inode->writing->is_merged() && !inode->writing->overtaken)
        return inode->shared_from_this();
    }
  }
  return nullptr;
}

InodeRef Inodes::find_file(const InodeRef& parent, const Entry& entry) {
  Inode* found = nullptr;
  for (const Inode* directory : sharing_drafts(*parent)) {
    for (Inode* inode : values_at(directory->directory->children, entry.name)) {
      if (!same_bytes(*inode, entry) || (found != nullptr && found->being_written())) continue;
      const bool fits = inode->entry.capability == entry.capability && inode->entry.version <= entry.version;
      const bool is_open_elsewhere = found != nullptr && found->handles > 0 && inode->handles == 0;
      if ((fits && !is_open_elsewhere) || inode->being_written()) found = inode;
    }
  }
  if (found == nullptr) return nullptr;
  // A declared output is known by its path, so a writer's inode must hang where the writer found it.
  if (found->parent != parent && !found->writing) move(*found, parent, entry.name);
  if (entry.version > found->entry.version && !found->unpublished()) {
    found->entry = entry;
    linked_names_.note({parent, entry.name}, entry);
    on_amended(*found);
  }
  return found->shared_from_this();
}

InodeRef Inodes::find_or_add(const InodeRef& parent, const Entry& entry) {
  if (InodeRef file = entry.kind == EntryKind::file ? find_file(parent, entry) : nullptr) return file;
  for (Inode* inode : values_at(parent->directory->children, entry.name) | std::views::reverse) {
    if (!same_version(*inode, entry)) continue;
    if (inode->directory && entry.version > inode->entry.version) inode->entry = entry;
    // A link above it may have been replaced by one with another grant.
    if (inode->directory && entry.version == inode->entry.version) inode->entry.capability = entry.capability;
    if (inode->directory) on_found(*inode);
    return inode->shared_from_this();
  }
  return add(parent, entry);
}

InodeRef Inodes::add(const InodeRef& parent, const Entry& entry) {
  InodeRef inode(new Inode, [this](Inode* unused) { destroy(unused); });
  inode->id = next_id_++;
  inode->serial = parent ? serial_of(*parent, entry) : entry.capability.object & INT64_MAX;
  inode->number = parent ? number_of(*parent, entry) : kRootId;
  inode->entry = entry;
  if (parent) move(*inode, parent, entry.name);
  if (inode->is(EntryKind::directory)) {
    inode->directory = std::make_unique<Directory>();
    directories_.emplace(entry.capability.object, inode.get());
  }
  on_found(*inode);
  return inode;
}

void Inodes::destroy(Inode* inode) {
  if (inode->directory) erase_value(directories_, inode->entry.capability.object, inode);
  if (inode->parent) erase_value(inode->parent->directory->children, inode->entry.name, inode);
  // Deleting it may end its parent, which then only joins the list.
  dying_.push_back(inode);
  if (dying_.size() > 1) return;
  for (size_t next = 0; next < dying_.size();) delete dying_[next++];
  dying_.clear();
}

void Inodes::remember(const InodeRef& inode) {
  if (inode->lookups++ == 0) known_.emplace(inode->id, inode);
}

void Inodes::forget(uint64_t id, uint64_t lookups) {
  const auto found = known_.find(id);
  if (found == known_.end() || id == kRootId) return;
  Inode& inode = *found->second;
  inode.lookups -= std::min(lookups, inode.lookups);
  if (inode.lookups > 0) return;
  inode.pages_pushed = false;
  known_.erase(found);
}

void Inodes::move(Inode& inode, const InodeRef& parent, std::string name) {
  const bool loops = inode.directory && is_at_or_below(*parent, inode);
  unlink(inode);
  if (loops) return;
  inode.parent = parent;
  inode.entry.name = name;
  linked_names_.note({parent, name}, inode.entry);
  parent->directory->children.emplace(std::move(name), &inode);
  if (inode.directory && (inode.directory->was_entered || inode.directory->leads_to_entered))
    note_entered(inode);
}

void Inodes::unlink(Inode& inode) {
  if (!inode.parent) return;
  erase_value(inode.parent->directory->children, inode.entry.name, &inode);
  if (inode.directory) inode.directory->last_parent = inode.parent;
  inode.parent = nullptr;
}

void Inodes::note_own_change(const Inode& directory, int64_t now) {
  for (const Inode* each : sharing_drafts(directory))
    each->directory->own_time = {std::max(now, each->time_shown() + 1), each->entry.modified};
}

void Inodes::note_servers_time(Inode& directory, int64_t modified, bool has_drafts) {
  auto& own = directory.directory->own_time;
  if (own && modified != own->servers_then && !has_drafts) own.reset();
  directory.entry.modified = modified;
}

void Inodes::forget_own_time(const Inode& directory) {
  for (const Inode* each : sharing_drafts(directory)) each->directory->own_time.reset();
}

// A sealed copy has its original's serials, but `diff` and `cp` must not take the two for one file.
void Inodes::give_serial(Inode& inode, uint64_t serial) {
  if (numbers_.size() >= kMostOwnNumbers) numbers_.erase(numbers_.begin());
  inode.serial = serial;
  numbers_[serial] = inode.number;
  on_renumbered(serial);
}

uint64_t Inodes::number_of(const Inode& parent, const Entry& entry) const {
  const uint64_t serial = serial_of(parent, entry);
  const auto own = numbers_.find(serial);
  return own == numbers_.end() ? serial : own->second;
}

uint64_t Inodes::serial_of(const Inode& parent, const Entry& entry) {
  uint64_t number = entry.serial;
  if (entry.kind == EntryKind::directory) {
    number = entry.capability.object;
  } else if (entry.sealed || number == 0) {
    number = hash_of_name(parent.entry.capability.object, entry.name);
  }
  return number & INT64_MAX;
}

Semaphore::Held take_turn(Loop& loop, Inode& inode) {
  if (!inode.turn) inode.turn = std::make_unique<Semaphore>(loop, 1);
  Semaphore::Held turn = inode.turn->acquire();
  if (inode.writing) inode.writing->check(inode.entry);
  return turn;
}

std::vector<Semaphore::Held> take_turns(Loop& loop, const std::map<uint64_t, InodeRef>& inodes) {
  const auto all = inodes | std::views::values;
  for (InodeRef awaited;;) {
    std::vector<Semaphore::Held> turns;
    if (awaited) turns.push_back(take_turn(loop, *awaited));
    const auto busy = std::ranges::find_if(all, [&](const InodeRef& each) {
      return each != awaited && each->turn && !each->turn->try_acquire();
    });
    if (busy != all.end()) {
      awaited = *busy;
      continue;
    }
    for (const InodeRef& each : all) {
      if (each != awaited) turns.push_back(take_turn(loop, *each));
    }
    return turns;
  }
}

}  // namespace wick::mount
