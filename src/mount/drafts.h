// Files being written, and when they are published.
//
// A draft is private to this mount until it is saved and named in one step. That happens at `fsync`, at a
// close after which none of its writers can write any more, and otherwise when Linux releases the file. A
// draft that may be incomplete is never published: it is dropped, and the mount remembers the failure.
#pragma once

#include <map>
#include <memory>
#include <optional>

#include "mount/inodes.h"
#include "mount/kernel_cache.h"
#include "mount/writers.h"
#include "wick/names.h"

namespace wick::mount {

// Where written bytes come from.
enum class WriteKind : uint8_t { placed, appended, mapped };

struct Writing {
  explicit Writing(Writers writers) : writers(std::move(writers)) {}

  // Blocks, so that the name can be created again at once.
  void release_reservation();

  std::unique_ptr<Draft> draft;  // Made at the first change.
  bool dirty = false;
  uint32_t handles = 0;
  Writers writers;

  // What to do if another machine has changed the name meanwhile: a file that was started afresh replaces
  // that version, one that was only appended to is added to it, and any other is refused.
  bool started_afresh = false;
  std::optional<uint64_t> appended_from;
  bool merged = false;  // Appends went onto another version, so the draft equals no saved file.

  std::unique_ptr<Reservation> reservation;
  bool hides_entry = false;  // It was renamed over an entry, which the servers still have.
  std::optional<Error> failure;
};

class Drafts {
 public:
  Drafts(const Client& client, const Processes& processes, KernelCache& kernel_cache, bool for_job);

  // Counts a handle for writing, which `release` ends.
  Writing& open(Inode& inode, pid_t thread, int flags);
  // Makes it a new, empty file.
  void create(Inode& inode);

  // All of these block, and take the inode's turn.
  Result<void> write(Inode& inode, pid_t thread, uint64_t offset, std::string_view data, WriteKind kind);
  Result<void> truncate(Inode& inode, uint64_t size);
  Result<void> sync(Inode& inode);
  Result<void> flush(Inode& inode, pid_t thread);
  Result<void> release(Inode& inode);

  // Gives the inode's saved version a new mode or time, unless that version has been replaced. The caller has
  // the inode's turn.
  Result<void> set_saved_attributes(Inode& inode, NameOptions options);

  // Blocks until no file is open for writing, and returns the first failure.
  Result<void> settle();
  void abandon() { abandoned_ = true; }
  void connection_ended();

 private:
  Result<Draft*> begin_change(Inode& inode);
  Result<void> end_change(Inode& inode, Result<void> outcome);
  Result<void> publish(Inode& inode);
  Result<void> save(Inode& inode);
  Result<void> save_appends(Inode& inode, const std::optional<Entry>& current);
  Result<std::optional<Entry>> current_entry(const Inode& inode);
  Error discard(Inode& inode, Error cause);

  Client client_;
  const Processes& processes_;
  KernelCache& kernel_cache_;
  std::map<uint64_t, InodeRef> open_;  // By id: those with handles for writing.
  Signal released_;
  std::optional<Error> first_failure_;
  bool for_job_;
  bool abandoned_ = false;
  bool connected_ = true;
};

// Files that this mount has just written are often renamed next, which is cheaper while Linux has no timeout.
inline constexpr Duration kUncachedAfterChange = 1s;

}  // namespace wick::mount
