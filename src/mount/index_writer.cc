#include "mount/index_writer.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <algorithm>
#include <cstring>

namespace wick::mount {
namespace {

using preload::DirectoryRecord;
using preload::Kind;
using preload::NameRecord;
using preload::Offset;

static_assert(kGroups <= preload::kMostGroups);

constexpr size_t kReserveStep = 256 << 10;
constexpr size_t kToleratedWaste = 4 << 20;

// A mode that would make Linux refuse the call is left to Linux.
Kind kind_for(const Entry* entry) {
  if (entry == nullptr) return Kind::absent;
  if (!entry->capability.allows(kRead)) return Kind::unknown;
  if (entry->kind == EntryKind::directory && (entry->mode & S_IXUSR) != 0) return Kind::directory;
  if (entry->kind == EntryKind::file && (entry->mode & S_IRUSR) != 0) return Kind::file;
  return Kind::unknown;
}

template <typename Map, typename Value>
void erase_pair(Map& map, uint64_t key, Value* value) {
  const auto [first, last] = map.equal_range(key);
  map.erase(std::find_if(first, last, [&](const auto& each) { return each.second == value; }));
}

}  // namespace

Result<std::unique_ptr<IndexWriter>> IndexWriter::create(int folder, std::string file_name,
                                                         const Capability& root) {
  Descriptor file(openat(folder, file_name.c_str(), O_RDWR | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
  if (!file) return system_error("cannot make a shared index");
  void* memory = MAP_FAILED;
  if (fchmod(file.get(), 0444) == 0 && ftruncate(file.get(), preload::kIndexSize) == 0 &&
      fallocate(file.get(), 0, 0, sizeof(preload::Header)) == 0) {
    memory = mmap(nullptr, preload::kIndexSize, PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0);
  }
  if (memory == MAP_FAILED) {
    const auto error = system_error("cannot map a shared index");
    unlinkat(folder, file_name.c_str(), 0);
    return error;
  }
  return std::unique_ptr<IndexWriter>(
      new IndexWriter(folder, std::move(file_name), std::move(file), static_cast<char*>(memory), root));
}

IndexWriter::~IndexWriter() {
  // Nothing will keep it true any more.
  ++header().sequence;
  munmap(memory_, preload::kIndexSize);
  unlinkat(folder_, file_name_.c_str(), 0);
}

// Filling a new one costs no more than was spent on what has been wiped from this one.
bool IndexWriter::worn_out() const {
  return used_ > preload::kIndexSize * 3 / 4 || wiped_ > std::max(kToleratedWaste, used_ / 2);
}

// Pages are reserved ahead, since touching one that the system cannot give would kill the node.
Offset IndexWriter::allocate(size_t size) {
  const size_t start = (used_ + 7) / 8 * 8;
  if (start + size > preload::kIndexSize - kReserveStep) return 0;
  if (start + size > reserved_) {
    const size_t end = (start + size + kReserveStep) / 4096 * 4096;
    if (fallocate(file_.get(), 0, reserved_, end - reserved_) != 0) return 0;
    madvise(memory_ + reserved_, end - reserved_, MADV_POPULATE_WRITE);
    reserved_ = end;
  }
  used_ = start + size;
  return static_cast<Offset>(start);
}

NameRecord* IndexWriter::append(Offset directory, std::string_view name, const Entry* entry, Kind kind) {
  const Offset offset = allocate(sizeof(NameRecord) + name.size());
  if (offset == 0) return nullptr;
  NameRecord& record = at<NameRecord>(offset);
  std::atomic<Offset>& bucket = header().buckets[preload::bucket_of(directory, preload::hash_of(name))];
  record.next = bucket;
  record.directory = directory;
  record.hash = preload::hash_of(name);
  record.name_size = name.size();
  record.kind = kind;
  if (kind == Kind::file) {
    record.modified = entry->modified;
    record.size = std::min<uint64_t>(entry->size, UINT32_MAX);
    record.file_group = group_of(entry->capability.object) % kGroups;
  }
  std::ranges::copy(name, reinterpret_cast<char*>(&record + 1));
  bucket.store(offset, std::memory_order_release);
  return &record;
}

std::unique_ptr<IndexWriter::Directory> IndexWriter::make_directory(const Capability& capability,
                                                                    Offset parent, uint64_t inode) {
  const Offset offset = allocate(sizeof(DirectoryRecord));
  NameRecord* by_inode =
      offset == 0 ? nullptr : append(0, preload::inode_name(inode), nullptr, Kind::directory);
  if (by_inode == nullptr) return nullptr;
  const GroupId group = group_of(capability.object) % kGroups;
  at<DirectoryRecord>(offset).group = group;
  at<DirectoryRecord>(offset).parent = parent;
  at<DirectoryRecord>(offset).inode = inode;
  groups_ |= 1U << group;
  by_inode->target.store(offset, std::memory_order_release);
  auto directory = std::make_unique<Directory>(Directory{capability, offset, by_inode});
  directories_.emplace(capability.object, directory.get());
  return directory;
}

IndexWriter::Directory* IndexWriter::root() {
  if (!root_) root_ = make_directory(root_capability_, 0, preload::kRootInode);
  return root_.get();
}

IndexWriter::Name* IndexWriter::add(Directory& parent, const std::string& name, const Entry* entry) {
  if (const auto known = parent.names.find(name); known != parent.names.end()) return &known->second;
  NameRecord* record = append(parent.offset, name, entry, kind_for(entry));
  if (record == nullptr) return nullptr;
  return &parent.names.emplace(name, Name{record, entry == nullptr ? Capability() : entry->capability})
              .first->second;
}

IndexWriter::Directory* IndexWriter::enter(Directory& parent, Name& name) {
  if (!name.directory && name.record->kind == Kind::directory) {
    name.directory = make_directory(name.capability, parent.offset, name.capability.object);
    if (name.directory) name.record->target.store(name.directory->offset, std::memory_order_release);
  }
  return name.directory.get();
}

void IndexWriter::complete(Directory& directory) {
  directory.complete = true;
  at<DirectoryRecord>(directory.offset).complete.store(1, std::memory_order_release);
}

void IndexWriter::add_bytes(Name& file, std::string_view bytes) {
  if (file.record->kind != Kind::file || file.record->target != 0 || bytes.size() != file.record->size)
    return;
  const Offset offset = allocate(bytes.size());
  if (offset == 0) return;
  std::ranges::copy(bytes, memory_ + offset);
  groups_ |= 1U << file.record->file_group;
  files_with_bytes_.emplace(file.capability.object, &file);
  file.record->target.store(offset, std::memory_order_release);
}

void IndexWriter::set_lease_end(GroupId group, Instant ends) {
  header().lease_ends[group] = ends.time_since_epoch().count();
}

template <typename Wipe>
void IndexWriter::wiping(Wipe wipe) {
  if (wipes_++ == 0) ++header().sequence;
  wipe();
  if (--wipes_ == 0) ++header().sequence;
}

void IndexWriter::wipe_record(NameRecord& record) {
  wiped_ += sizeof record + record.name_size;
  record.kind = Kind::unknown;
  record.target = 0;
  record.modified = record.size = 0;
  std::memset(reinterpret_cast<char*>(&record + 1), 0, record.name_size);
}

void IndexWriter::wipe_bytes(Name& file) {
  wiped_ += file.record->size;
  std::memset(memory_ + file.record->target.exchange(0), 0, file.record->size);
  erase_pair(files_with_bytes_, file.capability.object, &file);
}

void IndexWriter::wipe_name(Name& name) {
  if (name.directory) wipe_directory(*name.directory);
  if (name.record->kind == Kind::file && name.record->target != 0) wipe_bytes(name);
  wipe_record(*name.record);
}

void IndexWriter::wipe_directory(Directory& directory) {
  empty(directory);
  wipe_record(*directory.by_inode);
  wiped_ += sizeof(DirectoryRecord);
  erase_pair(directories_, directory.capability.object, &directory);
}

void IndexWriter::empty(Directory& directory) {
  at<DirectoryRecord>(directory.offset).complete = 0;
  for (auto& [unused, name] : directory.names) wipe_name(name);
  directory.names.clear();
  directory.complete = false;
  directory.lookups = 0;
}

void IndexWriter::forget_name(Directory& directory, std::string_view name) {
  wiping([&] {
    if (const auto known = directory.names.find(name); known != directory.names.end()) {
      wipe_name(known->second);
      directory.names.erase(known);
    } else if (directory.complete) {
      wiped_ += sizeof(NameRecord) + name.size();
      if (append(directory.offset, name, nullptr, Kind::unknown) == nullptr) empty(directory);
    }
  });
}

void IndexWriter::forget(uint64_t object, std::string_view name) {
  // A directory can hang below itself, by a link, so wiping one may remove another of the list.
  std::vector<Directory*> directories;
  for (auto [each, last] = directories_.equal_range(object); each != last; ++each)
    directories.push_back(each->second);
  for (Directory* directory : directories) {
    const auto [first, last] = directories_.equal_range(object);
    if (std::none_of(first, last, [&](const auto& each) { return each.second == directory; })) continue;
    name.empty() ? wiping([&] { empty(*directory); }) : forget_name(*directory, name);
  }
  if (!name.empty()) return;
  for (auto file = files_with_bytes_.find(object); file != files_with_bytes_.end();
       file = files_with_bytes_.find(object)) {
    wiping([&] { wipe_bytes(*file->second); });
  }
}

void IndexWriter::forget_group(GroupId group) {
  set_lease_end(group, Instant::min());
  if (!uses(group)) return;
  std::vector<uint64_t> objects;
  const auto gather = [&](const auto& map) {
    for (const auto& [object, unused] : map) {
      if (group_of(object) == group) objects.push_back(object);
    }
  };
  gather(directories_);
  gather(files_with_bytes_);
  wiping([&] {
    for (const uint64_t object : objects) forget(object, {});
  });
}

}  // namespace wick::mount
