#include "mount/prefetch/index_feeder.h"

#include <ranges>

#include "client/leases/leases.h"
#include "client/names/cached_directories.h"
#include "client/names/name_cache.h"

namespace wick::mount {
namespace {

constexpr Duration kCatchUpPatience = 50ms;
// Roughly how many names can be copied in the time of one request to FUSE.
constexpr size_t kNamesForEachLookup = 1024;

}  // namespace

IndexFeeder::IndexFeeder(const Client& client, std::shared_ptr<IndexWriter> index)
    : session_(client.session),
      index_(std::move(index)),
      job_page_(index_ ? index_->file().take_job_page() : 0) {
  if (job_page_ == 0) index_ = nullptr;
}

IndexFeeder::~IndexFeeder() {
  if (index_) index_->file().release_job_page(job_page_);
}

std::string IndexFeeder::file_for_job() {
  if (!index_) return {};
  const Instant deadline = session_.loop().now() + kCatchUpPatience;
  for (GroupId group = 0; group < kMostGroups; ++group) {
    if (index_->uses(group) && !session_.leases().catch_up(group, deadline)) return {};
  }
  return index_->file().name() + preload::kBeforeJobPage + std::to_string(job_page_);
}

void IndexFeeder::mark(uint32_t mark) {
  if (index_) index_->file().at<preload::ChangedNames>(job_page_ * preload::kPageSize).add(mark);
}

void IndexFeeder::withhold(std::string_view name) {
  mark(preload::file_mark_of(preload::hash_of(name)));
  mark(preload::absence_mark_of(preload::hash_of(name)));
}

void IndexFeeder::will_change(const Inode& parent, std::string_view name) {
  mark(preload::mark_of(parent.entry.capability.object, preload::hash_of(name)));
  mark(preload::time_mark_of(parent.entry.capability.object));
}

void IndexFeeder::will_change(const Inode& inode) {
  if (inode.parent) will_change(*inode.parent, inode.entry.name);
  if (inode.directory) mark(preload::time_mark_of(inode.entry.capability.object));
  if (inode.id == FUSE_ROOT_ID) mark(preload::kRootEntryMark);
}

const CachedDirectory* IndexFeeder::cached(const Directory& directory) {
  return session_.name_cache().cached(directory.capability);
}

// Null unless the caches still show the directory where this mount found it.
IndexFeeder::Directory* IndexFeeder::find(const Inode& directory) {
  if (!index_) return nullptr;
  std::vector<const Inode*> chain;
  const Inode* top = &directory;
  for (; top->parent && chain.size() < kDeepestHinted; top = top->parent.get()) chain.push_back(top);
  Directory* found = top->id == FUSE_ROOT_ID ? index_->root() : nullptr;
  for (const Inode* inode : chain | std::views::reverse) {
    if (found == nullptr) break;
    Directory& parent = *found;
    found = index_->child(parent, inode->entry.name);
    if (found == nullptr) found = copy_name(*inode->parent, parent, inode->entry.name);
    if (found != nullptr && found->capability != inode->entry.capability) found = nullptr;
  }
  return found;
}

// Gives the directory that the name stands for, if it does.
IndexFeeder::Directory* IndexFeeder::copy_name(const Inode& inode, Directory& directory,
                                               const std::string& name) {
  const CachedDirectory* names = cached(directory);
  const CachedDirectory::Answer* answer = names == nullptr ? nullptr : names->find(name);
  if (answer == nullptr) return nullptr;
  if (!*answer) {
    index_->add_absence(directory, name);
    return nullptr;
  }
  index_->add(directory, **answer, Inodes::serial_of(inode, **answer));
  return (*answer)->kind == EntryKind::directory ? index_->enter(directory, **answer) : nullptr;
}

void IndexFeeder::copy_all_names(const Inode& inode, Directory& directory) {
  const CachedDirectory* names = index_->is_complete(directory) ? nullptr : cached(directory);
  if (names == nullptr || ++directory.lookups * kNamesForEachLookup < names->size() || !names->listable())
    return;
  index_->complete(directory, names->size(), [&] {
    names->each_entry({}, [&](const Entry& entry) {
      index_->add(directory, entry, Inodes::serial_of(inode, entry));
      return true;
    });
  });
}

void IndexFeeder::copy_time(const Directory& directory) {
  const CachedDirectory* names = cached(directory);
  if (names != nullptr && names->modified) index_->set_time(directory, *names->modified);
}

void IndexFeeder::looked_up(const Inode& parent, const std::string& name) {
  Directory* directory = find(parent);
  if (directory == nullptr) return;
  copy_time(*directory);
  copy_all_names(parent, *directory);
  if (const Directory* child = copy_name(parent, *directory, name)) copy_time(*child);
}

void IndexFeeder::described(const Inode& directory) {
  if (const Directory* found = find(directory)) copy_time(*found);
}

}  // namespace wick::mount
