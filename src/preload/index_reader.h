// Follows a path through the shared index. It allocates nothing and takes no lock, so it is safe in a signal
// handler and after a fork.
#pragma once

#include <algorithm>
#include <cstdint>
#include <string_view>

#include "preload/index_layout.h"

namespace wick::preload {

// Not `substr`, which can throw, and so would need the C++ library.
inline std::string_view first_name(std::string_view path) {
  return {path.begin(), std::ranges::find(path, '/')};
}

// One question. What it finds counts only if `holds_at` is true afterwards.
class IndexReader {
 public:
  struct Found {
    Kind kind = Kind::unknown;
    const NameRecord* record = nullptr;  // Of a file.
    uint64_t inode = 0;                  // Of a directory.
  };

  explicit IndexReader(const char* index)
      : index_(index), header_(at<Header>(0)), sequence_(header_.sequence.load(std::memory_order_acquire)) {}

  Offset directory_with(uint64_t inode) const {
    const NameRecord* record = find(0, inode_name(inode), hash_of(inode_name(inode)));
    return record != nullptr && record->kind == Kind::directory ? record->target.load() : 0;
  }

  // `..` may not climb above the start, which can have another parent in this job's mount.
  Found follow(Offset directory, std::string_view path) {
    for (size_t depth = 0; directory != 0;) {
      const DirectoryRecord& record = at<DirectoryRecord>(directory);
      rely_on(record.group);
      path.remove_prefix(std::min(path.find_first_not_of('/'), path.size()));
      if (path.empty()) return {Kind::directory, nullptr, record.inode};
      const std::string_view name = first_name(path);
      path.remove_prefix(name.size());
      if (name == ".") continue;
      if (name == "..") {
        directory = depth-- == 0 ? 0 : record.parent;
        continue;
      }
      const uint32_t hash = hash_of(name);
      if (name.size() > 255 || header_.hidden[hash % kHiddenCounters] != 0) return {};
      // Read first: the node sets it only after it has added every name.
      const bool complete = record.complete.load(std::memory_order_acquire) != 0;
      const NameRecord* entry = find(directory, name, hash);
      if (entry == nullptr) return {complete ? Kind::absent : Kind::unknown};
      if (entry->kind == Kind::absent) return {Kind::absent};
      if (entry->kind == Kind::file && path.empty()) return {Kind::file, entry};
      directory = entry->kind == Kind::directory ? entry->target.load(std::memory_order_acquire) : 0;
      ++depth;
    }
    return {};
  }

  // Null if the index lacks them.
  const char* bytes_of(const NameRecord& file) {
    const Offset offset = file.target.load(std::memory_order_acquire);
    rely_on(file.file_group);
    return offset == 0 ? nullptr : index_ + offset;
  }

  bool holds_at(int64_t now) const {
    std::atomic_thread_fence(std::memory_order_acquire);
    return now < leases_end_ && sequence_ % 2 == 0 && header_.sequence.load() == sequence_;
  }

 private:
  template <typename Record>
  const Record& at(Offset offset) const {
    return *reinterpret_cast<const Record*>(index_ + offset);
  }

  void rely_on(uint32_t group) { leases_end_ = std::min(leases_end_, header_.lease_ends[group].load()); }

  // A wiped record has lost its name, so it matches any with its hash.
  const NameRecord* find(Offset directory, std::string_view name, uint32_t hash) const {
    for (Offset next = header_.buckets[bucket_of(directory, hash)].load(std::memory_order_acquire);
         next != 0;) {
      const NameRecord& record = at<NameRecord>(next);
      if (record.directory == directory && record.hash == hash &&
          (record.kind == Kind::unknown || record.name() == name)) {
        return &record;
      }
      next = record.next;
    }
    return nullptr;
  }

  const char* index_;
  const Header& header_;
  uint64_t sequence_;
  int64_t leases_end_ = INT64_MAX;
};

}  // namespace wick::preload
