// A *piece* is a chunk or node of a file's hash tree, or a listing, or a page of one. It is known by its
// SHA-256, and stored once. A *pack* is a file of pieces:
//
//   COUNT (4), then for each piece its HASH (32) and SIZE (4), then the SHA-256 of all that, then the pieces
//
// The index is made from the packs at each start, so it cannot be stale. No piece implies that any other is
// there, so packs may be written, or lost, in any order.
#pragma once

#include <set>

#include "backup/scratch_table.h"
#include "backup/vault.h"
#include "client/files/sha256.h"
#include "wick/threads.h"

namespace wick::backup {

using files::Hash;

class Pieces {
 public:
  // Every backup reads the trees' pieces, so they have packs of their own, which are few.
  enum class Kind : uint8_t { data, tree };

  struct Place {
    uint32_t pack = 0;
    uint32_t offset = 0;
    uint32_t size = 0;
    bool is_sound = false;  // This command has read it.
    // These three are for check.h.
    bool is_needed = false;
    bool is_of_tree = false;
    bool is_whole_listing = false;
  };

  struct Row {
    Hash hash;
    Place place;
  };

  Pieces(Loop& loop, const Vault& vault, const Watcher& watcher)
      : loop_(loop), vault_(vault), watcher_(watcher) {}

  Loop& loop() const { return loop_; }
  const Vault& vault() const { return vault_; }

  // It leaves out the damaged pieces of the packs that it reads through. Those are all, or else the ones that
  // are known to have damage.
  enum class Reading : uint8_t { tables, everything };
  Result<void> load(Reading reading);
  bool has_loaded(uint32_t pack) const { return !unreadable_.contains(pack); }
  // It waits for the disk.
  Result<std::vector<Row>> rows_of(uint32_t pack) const;

  // The newest copy. The result is good until the caller next blocks or adds.
  Place* find(const Hash& hash) { return index_.find(hash); }
  // The bytes have been checked against the hash. A piece that has been added since `load` may be unreadable.
  Result<Bytes> read(const Hash& hash);

  // It blocks while the disk is behind. `add` does nothing for a piece that is there.
  Result<void> add(Kind kind, const Hash& hash, const Bytes& bytes);
  Result<void> add_again(Kind kind, const Hash& hash, const Bytes& bytes);
  // Once it returns, all that has been added is on the disk.
  Result<void> flush();
  uint64_t written() const { return written_; }
  // Of the writes so far.
  const Result<void>& outcome() const { return outcome_; }

 private:
  struct OpenPack {
    uint32_t number = 0;
    std::string table;
    std::vector<Bytes> pieces;
    size_t size = 0;
    Instant begun;
  };

  Result<void> drop_damaged(uint32_t pack, std::vector<Row>& rows) const;
  void close(OpenPack& open);

  Loop& loop_;
  const Vault& vault_;
  const Watcher& watcher_;
  ScratchTable<Hash, Place> index_;
  std::set<uint32_t> unreadable_;
  uint32_t last_pack_ = 0;
  std::array<OpenPack, 2> open_;
  uint64_t written_ = 0;
  Result<void> outcome_;
  size_t writing_ = 0;
  Signal one_written_{loop_};
  Threads writers_{loop_};
};

// `corrupt` unless it has a hash's size.
Result<Hash> hash_from(std::string_view bytes);

}  // namespace wick::backup
