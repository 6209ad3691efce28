#include "mount/prefetch/index_feeder.h"

#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <ranges>

#include "client/leases/leases.h"
#include "client/names/cached_directories.h"
#include "client/names/name_cache.h"

namespace wick::mount {
namespace {

constexpr Duration kCatchUpPatience = 50ms;
// Roughly how many names can be copied in the time of one request to FUSE.
constexpr size_t kNamesForEachLookup = 1024;
// Clearing the marks visits every inode, and may take only a small share of the loop's time.
constexpr Duration kLeastClearingGap = 100ms;
constexpr int kGapForEachClearingTime = 50;

uint32_t name_mark_of(const Inode& inode) {
  return preload::mark_of(inode.parent->entry.capability.object, preload::hash_of(inode.entry.name));
}

}  // namespace

IndexFeeder::IndexFeeder(const Client& client, std::shared_ptr<IndexWriter> index, bool for_job)
    : session_(client.session),
      index_(std::move(index)),
      job_page_(index_ ? index_->file().take_job_page() : 0),
      is_desk_(!for_job) {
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

std::optional<preload::IndexOffer> IndexFeeder::offer() {
  struct stat status = {};
  if (!index_ || !is_desk_ || fstat(index_->file().descriptor(), &status) != 0) return std::nullopt;
  is_wanted_ = true;
  preload::IndexOffer offer = {.device = status.st_dev, .inode = status.st_ino, .page = job_page_};
  fmt::format_to(offer.path.data(), "/proc/{}/fd/{}", getpid(), index_->file().descriptor());
  return offer;
}

preload::ChangedNames& IndexFeeder::marks() {
  return index_->file().at<preload::ChangedNames>(job_page_ * preload::kPageSize);
}

void IndexFeeder::mark(uint32_t mark) {
  if (index_) marks().add(mark);
  has_marks_ = true;
}

void IndexFeeder::mark_for_good(uint32_t mark) {
  if (index_) marks().add(mark);
  lasting_.add(mark);
}

// A job's change may still be on its way to the servers when no inode shows it any more.
void IndexFeeder::mark_change(uint32_t change) { is_desk_ ? mark(change) : mark_for_good(change); }

void IndexFeeder::will_open(const Inode& file) {
  if (!index_ || !file.parent) return;
  if (!file.entry.sealed) return mark(name_mark_of(file));
  if (!is_desk_) return;
  // Linux may have kept sealed names from before the index was wanted, and then never looks them up.
  size_t depth = 0;
  for (const Inode* each = &file; each->parent && each->entry.sealed && ++depth < kDeepestHinted;
       each = each->parent.get())
    looked_up(*each->parent, each->entry.name);
}

void IndexFeeder::clear_marks(const Inodes& inodes) {
  const Instant began = session_.loop().now();
  if (!index_ || !is_wanted_ || !has_marks_ || began < next_clearing_) return;
  preload::ChangedNames kept;
  kept.assign(lasting_);
  has_marks_ = false;
  inodes.each_named([&](const Inode& inode) {
    const bool is_own = inode.being_written() || inode.number != inode.serial;
    if (!is_own && (inode.handles == 0 || inode.entry.sealed)) return;
    kept.add(name_mark_of(inode));
    if (is_own) kept.add(preload::time_mark_of(inode.parent->entry.capability.object));
    has_marks_ = true;
  });
  marks().assign(kept);
  next_clearing_ = began + kLeastClearingGap + (session_.loop().now() - began) * kGapForEachClearingTime;
}

void IndexFeeder::withhold(std::string_view name) {
  mark_change(preload::file_mark_of(preload::hash_of(name)));
  mark_change(preload::absence_mark_of(preload::hash_of(name)));
}

void IndexFeeder::will_change(const Inode& parent, std::string_view name) {
  mark_change(preload::mark_of(parent.entry.capability.object, preload::hash_of(name)));
  mark_change(preload::time_mark_of(parent.entry.capability.object));
}

void IndexFeeder::will_change(const Inode& inode) {
  if (inode.parent) will_change(*inode.parent, inode.entry.name);
  if (inode.directory) mark_change(preload::time_mark_of(inode.entry.capability.object));
  if (inode.id == kRootId) mark_for_good(preload::kRootEntryMark);
}

const CachedDirectory* IndexFeeder::cached(const Directory& directory) {
  return session_.name_cache().cached(directory.capability);
}

// Null unless the caches still show the directory where this mount found it.
IndexFeeder::Directory* IndexFeeder::find(const Inode& directory) {
  if (!index_ || !is_wanted_) return nullptr;
  std::vector<const Inode*> chain;
  const Inode* top = &directory;
  for (; top->parent && chain.size() < kDeepestHinted; top = top->parent.get()) chain.push_back(top);
  Directory* found = top->id == kRootId ? index_->root() : nullptr;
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
  // A reader that starts in this directory relies on its entry too, which root's lookups never read.
  if (is_desk_ && parent.parent) session_.leases().use(group_of(parent.parent->entry.capability.object));
  copy_time(*directory);
  copy_all_names(parent, *directory);
  if (const Directory* child = copy_name(parent, *directory, name)) copy_time(*child);
}

void IndexFeeder::described(const Inode& directory) {
  if (const Directory* found = find(directory)) copy_time(*found);
}

}  // namespace wick::mount
