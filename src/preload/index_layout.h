// The shared index: the part of a node's name cache that its jobs can read without asking the mount.
//
// One file in memory, written by the node and mapped read-only by every job that has the same root. It is a
// page for the header, a page for each job, and then a heap of records, named by their offsets; 0 is none.
//
// The node changes the heap only while `sequence` is odd, and does so before it extends any lease. So a
// reader's answer holds if the sequence was even and did not change, and the leases that it relied on had not
// ended. Until it has checked that, whatever it has read may be garbage. Any doubt sends the call to FUSE.
#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <string_view>

namespace wick::preload {

inline constexpr const char* kIndexPath = "/etc/wick-index";
inline constexpr const char* kLibraryPath = "/etc/wick-preload.so";
// A symlink, whose text is a number of bytes. It is missing if the job has reserved none.
inline constexpr const char* kReservedMemoryPath = "/.wick-memory";
// A symlink whose text is lines: the number of the job's page in the index, and then the paths other than
// /wick at which the job sees a folder of the name space.
inline constexpr const char* kMountListPath = "/.wick-mounts";
inline constexpr size_t kMountListSize = 1024;

// The node tells a sandbox of its index as the file's name, then this character, and then the number of the
// job's page.
inline constexpr char kBeforeJobPage = ':';

// A workstation's mount has an index of its own, and gives this as an extended attribute of any folder.
inline constexpr const char* kOfferAttribute = "user.wick.index";
struct IndexOffer {
  std::array<char, 48> path;  // In /proc, so in another pid namespace it is some other file.
  uint64_t device;
  uint64_t inode;
  uint64_t page;
};

// The offset that a job's mount gives a directory's last entry, so that the library need not ask for more.
inline constexpr int64_t kEndOfListing = 0x7769'636b'2065'6e64;

inline constexpr size_t kPageSize = 4096;
inline constexpr size_t kPagesBeforeHeap = 1024;
inline constexpr size_t kHeapStart = kPagesBeforeHeap * kPageSize;
inline constexpr size_t kMostGroups = 64;
inline constexpr size_t kLongestLink = 512;
inline constexpr uint64_t kRootInode = 1;
inline constexpr int64_t kUnknownTime = INT64_MIN;

using Offset = uint32_t;

// A hash table with linear probing, which is never more than half full.
struct Table {
  struct Slot {
    uint32_t hash;
    Offset record;
  };

  Offset slots;
  uint32_t capacity;  // 0, or a power of two.
  uint32_t count;
};

struct Header {
  std::atomic<uint64_t> sequence;
  std::atomic<uint32_t> size;  // The size of the file, which only grows.
  Table directories;           // By inode number.
  // In nanoseconds of CLOCK_BOOTTIME.
  std::array<std::atomic<int64_t>, kMostGroups> lease_ends;
  // The real time at which that clock was 0. A reader in another time namespace finds another.
  std::atomic<int64_t> boot_date;
};

// A job's page: a Bloom filter of the names that it has open, of those that it has changed, which the mount
// may show it before the servers have them, and of the files that the mount shows under another inode number
// than the stored one.
class ChangedNames {
 public:
  void add(uint32_t mark) { words_[mark / 64 % words_.size()] |= bit_of(mark); }
  bool may_have(uint32_t mark) const { return (words_[mark / 64 % words_.size()] & bit_of(mark)) != 0; }
  // A mark that both have is never missing meanwhile.
  void assign(const ChangedNames& other) {
    for (size_t word = 0; word < words_.size(); ++word) words_[word] = other.words_[word].load();
  }

 private:
  static uint64_t bit_of(uint32_t mark) { return uint64_t{1} << mark % 64; }

  std::array<std::atomic<uint64_t>, kPageSize / sizeof(uint64_t)> words_;
};

// A name is `unknown` if it has changed, or if only the mount can describe it.
// A link is a directory that the mount shows as a symlink: see protocol/hidden_names.h.
enum class Kind : uint8_t { unknown, absent, file, directory, symlink, link };

constexpr bool is_directory(Kind kind) { return kind == Kind::directory || kind == Kind::link; }

// One name of a directory. The name's bytes follow it, and then a symlink's text.
struct NameRecord {
  uint64_t inode;
  uint64_t size;
  int64_t modified;  // A directory's time is in its own record instead.
  int64_t changed;
  Offset directory;  // A directory's own record, once a job has asked the mount about it.
  uint16_t mode;     // Permission bits.
  uint8_t name_size;
  Kind kind;
};

// A directory has one of these for each path by which it has been reached.
struct DirectoryRecord {
  uint64_t object;
  int64_t modified;
  Table names;
  Offset parent;
  Offset entry;  // The name that leads here, which holds the mode. The root's is in no table.
  uint32_t entry_mark;
  uint8_t entry_group;
  uint8_t group;
  uint8_t complete;  // If not 0, a name with no record does not exist.
};

constexpr uint32_t hash_of(uint64_t number) { return (number ^ number >> 29) * 0x9e3779b97f4a7c15 >> 32; }
constexpr uint32_t number_mark_of(uint64_t inode) { return hash_of(inode); }

// FNV-1a, since the library may link nothing.
constexpr uint32_t hash_of(std::string_view name) {
  uint64_t hash = 14695981039346656037U;
  for (const char letter : name) hash = (hash ^ static_cast<uint8_t>(letter)) * 1099511628211;
  return hash_of(hash);
}

// What stands for a name in `ChangedNames`.
constexpr uint32_t mark_of(uint64_t directory, uint32_t name_hash) { return hash_of(directory) ^ name_hash; }
constexpr uint32_t time_mark_of(uint64_t directory) { return mark_of(directory, hash_of(".")); }
// These two stand for a name in any directory.
constexpr uint32_t file_mark_of(uint32_t name_hash) { return name_hash; }
constexpr uint32_t absence_mark_of(uint32_t name_hash) { return ~name_hash; }
inline constexpr uint32_t kRootEntryMark = 0;

// Reads the heap. Whatever would lie outside it reads as zeros, so garbage never leads to a fault.
class Heap {
 public:
  Heap(const char* index, size_t size) : index_(index), size_(size) {}

  template <typename Record>
  Record read(size_t offset) const {
    Record copy{};
    if (holds(offset, sizeof copy)) std::memcpy(&copy, index_ + offset, sizeof copy);
    // The compiler must not go back to the original, which may have changed since the copy was checked.
    std::atomic_signal_fence(std::memory_order_seq_cst);
    return copy;
  }

  std::string_view text(size_t offset, size_t size) const {
    return holds(offset, size) ? std::string_view(index_ + offset, size) : std::string_view();
  }
  std::string_view name_at(Offset offset) const {
    return text(offset + sizeof(NameRecord), read<NameRecord>(offset).name_size);
  }

  template <typename Matches>
  Offset find(const Table& table, uint32_t hash, Matches matches) const {
    for (uint32_t step = 0; step < table.capacity; ++step) {
      const size_t position = (hash + step) & (table.capacity - 1);
      const auto slot = read<Table::Slot>(table.slots + position * sizeof(Table::Slot));
      if (slot.record == 0 || (slot.hash == hash && matches(slot.record))) return slot.record;
    }
    return 0;
  }
  Offset find_name(const Table& names, std::string_view name, uint32_t hash) const {
    return find(names, hash, [&](Offset record) { return name_at(record) == name; });
  }

 private:
  bool holds(size_t offset, size_t size) const {
    return offset >= kHeapStart && offset <= size_ && size <= size_ - offset;
  }

  const char* index_;
  size_t size_;
};

}  // namespace wick::preload
