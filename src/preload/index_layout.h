// The shared index: the part of a node's caches that its jobs can read without a system call.
//
// One file in memory, written by the node and mapped read-only by every job that has the same root. It is a
// header, and then records that are only ever appended or wiped, named by their offsets; 0 is none.
//
// The node adds a record by writing it and then linking it. It wipes inside an odd `sequence`, and before it
// extends any lease. So a reader's answer holds if the sequence was even and did not change, and the leases
// that it relied on had not ended. Any doubt sends the call to FUSE.
#pragma once

#include <fcntl.h>

#include <array>
#include <atomic>
#include <cstddef>
#include <cstdint>
#include <string_view>

namespace wick::preload {

inline constexpr const char* kIndexPath = "/etc/wick-index";
inline constexpr const char* kLibraryPath = "/etc/wick-preload.so";

inline constexpr size_t kIndexSize = 64 << 20;
inline constexpr size_t kBuckets = 16384;
inline constexpr size_t kHiddenCounters = 8192;
inline constexpr size_t kMostGroups = 16;
inline constexpr uint64_t kRootInode = 1;

// Marks an open whose file the reader would have liked to find in the index. It means nothing for reading.
inline constexpr int kWantedInIndex = O_DSYNC;

using Offset = uint32_t;

struct Header {
  std::atomic<uint64_t> sequence;
  std::array<std::atomic<int64_t>, kMostGroups> lease_ends;  // In nanoseconds of CLOCK_BOOTTIME.
  // By hash of a name alone: how many mounts may have a draft of that name, which the index knows nothing of.
  std::array<std::atomic<uint16_t>, kHiddenCounters> hidden;
  std::array<std::atomic<Offset>, kBuckets> buckets;
};

struct DirectoryRecord {
  std::atomic<uint32_t> complete;  // A name with no record does not exist.
  uint32_t group;
  Offset parent;
  uint64_t inode;
};

enum class Kind : uint8_t { unknown, absent, file, directory };

// One name of a directory, with the name's bytes after it. The newest in a bucket counts. In directory 0, the
// names are inode numbers, which is how a reader finds its working directory.
struct NameRecord {
  Offset next;
  Offset directory;
  uint32_t hash;
  // A directory's record, or a file's bytes; 0 if the index does not have them.
  std::atomic<Offset> target;
  int64_t modified;
  uint32_t size;
  uint16_t name_size;
  uint8_t file_group;  // Whose lease the permission to read those bytes depends on.
  Kind kind;           // Also `unknown` for whatever only FUSE can answer, such as a symlink.

  std::string_view name() const { return {reinterpret_cast<const char*>(this + 1), name_size}; }
};

// FNV-1a, since the library may link nothing.
constexpr uint32_t hash_of(std::string_view name) {
  uint32_t hash = 2166136261;
  for (const char letter : name) hash = (hash ^ static_cast<uint8_t>(letter)) * 16777619;
  return hash;
}

constexpr size_t bucket_of(Offset directory, uint32_t hash) {
  return (hash ^ directory * 2654435761U >> 8) % kBuckets;
}

inline std::string_view inode_name(const uint64_t& inode) {
  return {reinterpret_cast<const char*>(&inode), sizeof inode};
}

}  // namespace wick::preload
