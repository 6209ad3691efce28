// The one ordered store that holds the applied state of all a server's groups.
//
// Writes wait a moment in memory and then reach the store together, off the loop. The log has them meanwhile,
// and they stay in order, so a crash still leaves a prefix.
//
// Its operations do not fail. A full or failing disk is waited out, which looks like a stall; damage unwinds
// the caller with `StoreDamaged`, so that no state machine ever acts on a wrong answer. A bad sector counts
// as damage only with the owner's consent.
#pragma once

#include <memory>
#include <optional>
#include <span>
#include <string>

#include "platform/bad_sectors.h"
#include "platform/disk.h"
#include "replica/storage/changes.h"
#include "replica/storage/gathered_gets.h"
#include "replica/storage/key_cache.h"
#include "replica/storage/reserve.h"
#include "wick/threads.h"

namespace wick::replica {

inline constexpr std::string_view kStoreFolder = "replica/store";

struct StoreDamaged {};

// Runs `work`, and says whether it got through without meeting damage.
template <typename Work>
bool unless_damaged(Work work) {
  try {
    work();
    return true;
  } catch (const StoreDamaged&) {
    return false;
  }
}

// Renames a damaged folder to NAME.damaged, in place of any earlier one.
Result<void> set_aside(Disk& disk, std::string_view name);

class SharedStore {
 public:
  SharedStore(Loop& loop, Disk& disk, Reserve& reserve, size_t cache_bytes, Consent consent = always);

  // A store too damaged to open is set aside for an empty one.
  Result<void> open();

  // With `gather` it may wait for other readers, and the key must not change meanwhile.
  std::optional<std::string> get(const HashedKey& key, bool gather = false);
  // Nothing in the range may change meanwhile.
  void scan(std::string_view begin, std::string_view end, const StoreReader::Visitor& visit);
  // Atomic. Takes the keys and values.
  void write(Changes& changes);
  void write(std::vector<StoreChange> changes);
  void flush();

  // Includes every write so far.
  std::unique_ptr<StoreReader> snapshot();
  std::optional<std::string> get_from(StoreReader& reader, std::string_view key);
  void scan_from(StoreReader& reader, std::string_view begin, std::string_view end,
                 const StoreReader::Visitor& visit);

  // For a record that passed the store's checksums but makes no sense.
  [[noreturn]] void report_damage(std::string_view why);
  void await_damage();
  // Whether all of it has been read since it was opened, and no damage found.
  bool checked() const { return scrubbed_ && !damaged_; }
  // Sets the damaged store aside and opens an empty one. Snapshots must have been dropped.
  void replace();

 private:
  template <typename Operation>
  auto insist(Operation operation);
  void check() const;
  void make_room();
  void hold(StoreChange& change, uint64_t hash);
  void write_behind();
  void drain();
  void scrub();

  Loop& loop_;
  Disk& disk_;
  Reserve& reserve_;
  Consent consent_;
  std::unique_ptr<Store> store_;
  Semaphore users_;
  bool damaged_ = false;
  bool scrubbed_ = false;

  KeyCache cache_;
  GatheredGets gathered_;
  Changes waiting_;
  Changes writing_;  // The changes that are being written, which are older than those waiting.
  size_t waiting_bytes_ = 0;
  uint64_t held_ = 0;     // How many changes have ever been taken.
  uint64_t written_ = 0;  // How many of those are in the store.
  uint64_t needed_ = 0;   // How many of those somebody is waiting for.
  Signal work_;
  Signal progress_;
  Threads threads_;
};

}  // namespace wick::replica
