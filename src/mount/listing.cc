#include "mount/listing.h"

#include <dirent.h>

#include <algorithm>
#include <cstring>
#include <map>

#include "mount/lookups.h"

namespace wick::mount {

void Listing::rewind() {
  entries_.clear();
  offset_ = 0;
  after_.clear();
  complete_ = false;
}

Result<void> Listing::fetch_page(Tree& tree) {
  // Drafts are gathered before and after the call, so one that is published meanwhile is not missed.
  std::map<std::string, Entry> merged;
  const auto add_drafts = [&] {
    const auto& children = directory_->directory->children;
    for (auto child = children.upper_bound(after_); child != children.end(); ++child) {
      if (child->second->unpublished()) merged.emplace(child->first, child->second->entry);
    }
  };
  add_drafts();
  changes_ = directory_->directory->changes;
  auto page = WICK_TRY(tree.read([&](const Client& client) {
    return client.session.name_cache().list_page(client, directory_->entry.capability, after_);
  }));
  add_drafts();
  fresh_until_ = merged.empty() ? page.fresh_until : Instant();
  complete_ = page.value.empty();

  if (after_.empty()) {
    for (const char* name : {".", ".."}) entries_.push_back({.name = name, .kind = EntryKind::directory});
  }
  if (!complete_) {
    after_ = page.value.back().name;
    merged.erase(merged.upper_bound(after_), merged.end());
  }
  for (Entry& entry : page.value) merged.emplace(entry.name, std::move(entry));
  for (auto& [name, entry] : merged) entries_.push_back(std::move(entry));
  return {};
}

Result<void> Listing::seek(Tree& tree, uint64_t offset) {
  if (offset == 0 || offset < offset_) rewind();
  for (;;) {
    for (; offset_ < offset && !entries_.empty(); ++offset_) entries_.pop_front();
    if (!entries_.empty() || complete_) return {};
    WICK_TRY(fetch_page(tree));
  }
}

Found Listing::inode_for(Tree& tree, const Entry& entry) const {
  const bool fresh = changes_ == directory_->directory->changes && fresh_until_ > tree.loop.now();
  if (!fresh || tree.inodes.unpublished(*directory_, entry.name)) return {};
  return {tree.inodes.find_or_add(directory_, entry), fresh_until_};
}

uint64_t Listing::number_of(const Tree& tree, const Entry& entry) const {
  if (entry.name == ".." && directory_->parent) return directory_->parent->number;
  if (entry.name == "." || entry.name == "..") return directory_->number;
  const InodeRef draft = tree.inodes.unpublished(*directory_, entry.name);
  return draft ? draft->number : Inodes::number_of(*directory_, entry);
}

Result<void> Listing::read(Tree& tree, Request& request, uint64_t offset, size_t size, bool plus) {
  const auto lock = tree.kernel_cache.lock_held(directory_);
  const auto yielding = tree.lock_holders.add(request);
  // An interrupted read of this listing may still be running.
  const auto turn = take_turn(tree.loop, *directory_);
  if (plus && tree.kernel_cache.checks_search()) refresh_mode(tree, *directory_);
  WICK_TRY(seek(tree, offset));

  std::string reply(size, '\0');
  size_t used = 0;
  std::vector<TimeoutField> timeouts;
  std::vector<uint64_t> given;
  const size_t dirent_at = plus ? sizeof(fuse_entry_out) : 0;
  for (const Entry& entry : entries_) {
    const size_t record_size = dirent_at + FUSE_DIRENT_ALIGN(FUSE_NAME_OFFSET + entry.name.size());
    if (used + record_size > size) break;
    char* record = reply.data() + std::exchange(used, used + record_size);
    if (const Found found = plus ? inode_for(tree, entry) : Found(); found.inode) {
      const auto fields =
          tree.describe(request, directory_, entry.name, found, *new (record) fuse_entry_out{});
      timeouts.insert(timeouts.end(), fields.begin(), fields.end());
      given.push_back(found.inode->id);
    }
    const fuse_dirent dirent = {.ino = number_of(tree, entry),
                                .off = ++offset,
                                .namelen = static_cast<uint32_t>(entry.name.size()),
                                .type = IFTODT(Inodes::type_of(entry.kind))};
    std::memcpy(record + dirent_at, &dirent, FUSE_NAME_OFFSET);
    std::ranges::copy(entry.name, record + dirent_at + FUSE_NAME_OFFSET);
  }
  if (!request.answer({reply.data(), used}, timeouts)) {
    for (const uint64_t id : given) tree.inodes.forget(id, 1);
  }
  return {};
}

}  // namespace wick::mount
