// How a job reads a large file's pages from its node's memory, without a trip through FUSE.
//
// The node keeps the file in a *store*, which is a sparse file in memory: each byte at its own offset, and
// from `bits_at` on a bit for each page that is there. It *offers* a store to a job by linking it into the
// job's folder, which the job sees read-only, under the id of one inode of the job's mount. The job's table
// in that folder lists the offers.
//
// 1. A bit is set only after its page has been written, and a store's page is only ever written with one
//    content.
// 2. Before a page is removed, its bit is cleared, and then `changes` rises in every offer of the store.
// 3. An offer is withdrawn, and its `changes` rises, before the inode's bytes change, and before the node
//    acknowledges a notice that voids the verdict on the file.
//
// So a copy is right if the offer stood and the bits were set before it, and afterwards `changes` is the same
// and the lease has not ended. Any doubt sends the read to Linux.
#pragma once

#include <linux/ioctl.h>

#include "preload/index_layout.h"

namespace wick::preload {

inline constexpr const char* kOffersPath = "/etc/wick-pages";
inline constexpr const char* kOfferTableName = "table";

// A smaller file is given to Linux whole when it is opened.
inline constexpr uint64_t kLargestUnoffered = 256 << 10;
inline constexpr size_t kLongestOfferedRead = 4 << 20;

constexpr uint64_t bits_at(uint64_t file_size) { return (file_size + kPageSize - 1) / kPageSize * kPageSize; }

struct Offer {
  std::atomic<uint64_t> inode;  // 0 if the place is free.
  std::atomic<uint64_t> changes;
  std::atomic<uint64_t> size;
  std::atomic<uint64_t> group;
};

struct OfferTable {
  static constexpr size_t kPlaces = 2048;
  static constexpr size_t kProbes = 8;

  // An inode's offer is in one of `kProbes` places.
  static size_t place_of(uint64_t inode, size_t probe) { return (hash_of(inode) + probe) % kPlaces; }

  // In nanoseconds of CLOCK_BOOTTIME.
  std::array<std::atomic<int64_t>, kMostGroups> lease_ends;
  std::array<Offer, kPlaces> offers;
};

struct FileRead {
  uint64_t inode;
  uint64_t offset;
  uint64_t size;
};

// The argument of `kTellOfReads`.
struct ReadNews {
  static constexpr size_t kMostHits = 32;

  FileRead wanted;  // Of the descriptor's own file. Its size is 0 if nothing is.
  uint64_t hit_count;
  std::array<FileRead, kMostHits> hits;  // They only guide the node's guesses.
};

// An `ioctl` on a file that is open for reading. It brings what is wanted into the file's store, and offers
// that. ENOTTY says that the file's reads are better left to Linux.
inline constexpr unsigned kTellOfReads = _IOW('W', 0xe8, ReadNews);
// Another, for a file that has just been mapped. If it succeeds, the mount will read around each fault, so
// Linux need not.
inline constexpr unsigned kTellOfMapping = _IO('W', 0xe9);

// True if `out` has all the bytes, and otherwise it may have anything. `calls` has `open(inode)`, which gives
// a descriptor of the offered store, `read(descriptor, out, size, offset)`, `close(descriptor)` and `now()`.
bool copy_offered(const OfferTable& table, const FileRead& read, uint64_t file_size, void* out, auto& calls) {
  const Offer* offer = nullptr;
  uint64_t changes = 0;
  for (size_t probe = 0; probe < OfferTable::kProbes && offer == nullptr; ++probe) {
    const Offer& each = table.offers[OfferTable::place_of(read.inode, probe)];
    changes = each.changes;
    if (each.inode == read.inode) offer = &each;
  }
  if (offer == nullptr || offer->size != file_size || read.size == 0 || read.size > kLongestOfferedRead ||
      read.offset > file_size || read.size > file_size - read.offset)
    return false;
  const uint64_t group = offer->group % kMostGroups;
  const int store = calls.open(read.inode);
  if (store < 0) return false;

  const uint64_t first = read.offset / kPageSize;
  const uint64_t last = (read.offset + read.size - 1) / kPageSize;
  std::array<uint8_t, kLongestOfferedRead / kPageSize / 8 + 2> bits;
  bool is_whole = calls.read(store, bits.data(), last / 8 - first / 8 + 1, bits_at(file_size) + first / 8);
  for (uint64_t page = first; is_whole && page <= last; ++page)
    is_whole = (bits[page / 8 - first / 8] >> page % 8 & 1) != 0;
  is_whole = is_whole && calls.read(store, out, read.size, read.offset);
  calls.close(store);
  // The lease comes first, since it is extended only after its notices have been applied.
  std::atomic_thread_fence(std::memory_order_acquire);
  return is_whole && calls.now() < table.lease_ends[group] && offer->changes == changes;
}

}  // namespace wick::preload
