// The node's side of one shared index: the tree of names that have been copied from the name cache.
//
// Whatever leaves the tree is wiped from the file with all that hangs from it, so the file never shows a job
// something that its root no longer reaches.
#pragma once

#include <memory>
#include <unordered_map>

#include "mount/prefetch/index_file.h"
#include "protocol/cluster.h"
#include "wick/entry.h"

namespace wick::mount {

class IndexWriter {
 public:
  // What jobs do not see of a directory.
  struct Directory {
    Capability capability;
    preload::Offset offset = 0;
    uint32_t lookups = 0;       // The lookups that had to go to FUSE since it was last complete.
    uint32_t placeholders = 0;  // Records of absent and changed names, added since those were last dropped.
    bool has_shows = false;     // It is the root's /shows, or lies below that.
  };

  IndexWriter(std::unique_ptr<IndexFile> file, const Capability& root)
      : file_(std::move(file)), root_capability_(root) {}

  IndexFile& file() { return *file_; }
  bool uses(GroupId group) const { return groups_[group]; }

  // These three give null if the file is full. Their results last until the next `forget` or `root`, which
  // starts a full file afresh.
  Directory* root();
  // Null unless the name has been entered.
  Directory* child(const Directory& parent, std::string_view name);
  // For a directory's name that has been added.
  Directory* enter(const Directory& parent, const Entry& entry);

  // Each does nothing if the name is known already, or the file is full.
  void add(Directory& parent, const Entry& entry, uint64_t inode);
  void add_absence(Directory& parent, std::string_view name);
  void set_time(const Directory& directory, int64_t modified);

  // A name under which jobs are told of this file's inode number, and its directory. See `Twins`.
  struct Name {
    Capability directory;
    std::string_view name;
  };
  std::optional<Name> name_of_file(uint64_t inode);

  bool is_complete(const Directory& directory) { return record_of(directory).complete != 0; }
  // `add_all` must add every name that the directory has, of which there are about `count`.
  template <typename AddAll>
  void complete(Directory& directory, size_t count, AddAll add_all) {
    const auto change = file_->begin_change();
    if (file_->reserve(record_of(directory).names, count)) add_all();
    record_of(directory).complete = file_->overflowed() ? 0 : 1;
    directory.lookups = 0;
  }

  // As `LeasedCache`'s.
  void forget(uint64_t object, std::string_view name);
  void forget_group(GroupId group);
  void set_lease_end(GroupId group, Instant ends);

 private:
  using Directories = std::unordered_multimap<uint64_t, Directory>;  // By object.
  struct FileRecord {
    const Directory* parent;
    preload::Offset offset;
  };

  preload::DirectoryRecord& record_of(const Directory& directory) {
    return file_->at<preload::DirectoryRecord>(directory.offset);
  }
  preload::NameRecord& name_at(preload::Offset offset) { return file_->at<preload::NameRecord>(offset); }
  Directories::iterator find_directory(uint64_t object, preload::Offset offset);
  preload::Table::Slot find_name(const Directory& parent, std::string_view name);

  Directory* make_directory(const Capability& capability, preload::DirectoryRecord record);
  bool put(Directory& parent, std::string_view name, const preload::NameRecord& record,
           std::string_view link = {});
  void put_placeholder(Directory& parent, std::string_view name, preload::Kind kind);
  void remove(const Directory& parent, preload::Table::Slot name);
  void free_names(std::vector<preload::Table::Slot> names);
  void forget_in(Directory& directory, std::string_view name);

  std::unique_ptr<IndexFile> file_;
  Capability root_capability_;
  std::bitset<preload::kMostGroups> groups_;
  Directory* root_ = nullptr;
  Directories directories_;
  std::unordered_multimap<uint64_t, FileRecord> files_;  // By inode number.
};

}  // namespace wick::mount
