// The hashes of the leaves of a disk's full chunks, so that a part of a chunk costs only its own bytes. See
// journal/stored-leaf-hashes.md.
//
// `leaves-1/ID` goes with the volume of that id. A chunk's *slot* in it is the chunk's offset divided by the
// size of a chunk, which no two full chunks share. A slot is:
//
//   the SHA-256 of each leaf (64 times 32) | checksum (8)
//
// The checksum is keyed, and also covers the chunk's own hash. So a slot that passes is true wherever it came
// from, and any other counts as empty. Nothing here is synced, and nothing here decides whether a chunk is
// sound.
#pragma once

#include <deque>

#include "client/files/leaves.h"
#include "servers/storage/volumes.h"

namespace wick::files {

inline constexpr std::string_view kLeafFolder = "leaves-1";
inline constexpr size_t kLeafHashesSize = kChunkSize / kLeafSize * sizeof(Hash);
inline constexpr size_t kLeafSlotSize = kLeafHashesSize + sizeof(uint64_t);

std::string leaf_file_name(VolumeId volume);
// Where the slot begins in that file. Nothing for a chunk that is not full.
std::optional<uint64_t> leaf_slot_of(const Location& location);

// Makes and checks slots, on any thread.
class LeafSeal {
 public:
  explicit LeafSeal(const ClusterKeys& keys) : key_(keys.derive_lasting("leaf hashes")) {}

  std::string slot_for(const Hash& chunk, std::string_view hashes) const;
  std::optional<Bytes> open(const Hash& chunk, const Bytes& slot) const;

 private:
  Secret key_;
};

class LeafFiles {
 public:
  // Its bytes must have been checked against its hash.
  struct Placed {
    Location location;
    Chunk chunk;
  };

  // Nothing is stored unless `has_room`, which may block, says that so many bytes can be spared.
  LeafFiles(Loop& loop, Disk& disk, const ClusterKeys& keys, const Volumes& volumes,
            std::function<bool(uint64_t)> has_room);

  // From now on each read takes the slots around its own, which saves a hard disk seeks.
  void read_widely() { slots_in_a_read_ = kSlotsForASeek; }
  // Finds the files, and removes those whose volumes have gone. Only call it while the volumes are loaded.
  void tidy();
  void close();

  // A failure of any of these only leaves a slot empty.
  std::optional<Bytes> find(const Location& location, const Hash& chunk);
  void store_missing(std::vector<Placed> chunks);
  // Neither blocks. What there is no time for is left to the scrub.
  void store_soon(const Location& location, const Hash& chunk, const Bytes& hashes);
  void store_soon(std::span<const Record> records);

 private:
  static constexpr size_t kSlotsForASeek = 32;
  enum class Use : uint8_t { read, write };

  std::shared_ptr<DiskFile> file_of(VolumeId volume, Use use);
  Bytes read(VolumeId volume, uint64_t offset, size_t size, DiskPriority priority);
  void write(VolumeId volume, uint64_t offset, std::string slots);
  void store_all(std::vector<Placed> chunks);

  Loop& loop_;
  Disk& disk_;
  LeafSeal seal_;
  const Volumes& volumes_;
  std::function<bool(uint64_t)> has_room_;
  size_t slots_in_a_read_ = 1;
  std::set<VolumeId> existing_;  // Opening any other would make it.
  std::map<VolumeId, std::shared_ptr<DiskFile>> open_;
  std::deque<Placed> waiting_;
  Threads storing_;  // For those that are waiting.
  Threads writing_;  // One for each slot that a reader has had computed.
};

}  // namespace wick::files
