// A server's storage: one folder of plain files and ordered stores. Every call blocks only its own thread.
// What has not been synced may be lost, whole or in part, when the power goes.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "wick/bytes.h"
#include "wick/error.h"

namespace wick {

// The order in which requests get a busy device. The first is for anything that is small and cannot wait.
enum class DiskPriority : uint8_t { log, read, write, repair, scrub };

// The part of a file that is in memory. Any system thread may use it, and it never waits for the device.
class FilePages {
 public:
  virtual ~FilePages() = default;

  // Nothing unless all of it is there.
  virtual std::optional<Bytes> read(uint64_t offset, size_t size) const = 0;
};

// Errors are `no_space`, `not_found`, `corrupt` or `io`, or `unavailable` if too many requests of a later
// priority are waiting. After a failed sync, what was written is unknown. Linux then keeps the pages that it
// could not write as if it had, even for the next process, and later syncs succeed.
class DiskFile {
 public:
  virtual ~DiskFile() = default;

  virtual uint64_t size() const = 0;
  // Shorter than asked only at the end of the file. A scrub's read adds nothing to Linux's cache.
  virtual Result<Bytes> read(uint64_t offset, size_t size, DiskPriority priority = DiskPriority::log) = 0;
  // The same from the device itself, whatever Linux has cached, which stays there.
  virtual Result<Bytes> read_device(uint64_t offset, size_t size, DiskPriority priority) = 0;
  // For reads of up to the file's present size. It expires when the file is closed, and may do so once it has
  // grown. Never blocks.
  virtual std::weak_ptr<const FilePages> pages() = 0;
  // Writes the pieces one after another. With `sync`, also syncs, in the same trip off the loop.
  virtual Result<void> write(uint64_t offset, std::span<const Bytes> pieces, bool sync,
                             DiskPriority priority = DiskPriority::log) = 0;
  virtual Result<void> sync() = 0;
  virtual Result<void> truncate(uint64_t size) = 0;
  // Makes the next reads of what has been synced in this range come from the device, and not from memory.
  virtual void uncache(uint64_t offset, uint64_t size) = 0;
  // False once the file has been removed or replaced, so that no later start would find it. Syncs fail then.
  virtual Result<bool> has_its_name() = 0;
};

// One change to an ordered store; no value means erase.
struct StoreChange {
  std::string key;
  std::optional<std::string> value;
};

class StoreReader {
 public:
  // Returns false to stop. It must not block.
  using Visitor = std::function<bool(std::string_view key, std::string_view value)>;

  virtual ~StoreReader() = default;

  // These block only if the answer is not in memory, and show the store at some moment during the call.
  virtual Result<std::optional<std::string>> get(std::string_view key) = 0;
  // Visits the keys from `begin` up to but not including `end`, in byte order.
  virtual Result<void> scan(std::string_view begin, std::string_view end, const Visitor& visit) = 0;
};

// An ordered map with no log of its own: after a crash it holds some prefix of the batches written, which
// includes all those before the last `flush`. Closing it does not flush, so counts as a crash.
class Store : public StoreReader {
 public:
  // Like `get` for each key, but in one trip off the loop.
  virtual Result<std::vector<std::optional<std::string>>> get_all(std::span<const std::string> keys) = 0;
  // Atomic, and visible once it returns. Blocks if the batch is large, or the store is behind with flushing.
  virtual Result<void> write(std::span<const StoreChange> batch) = 0;
  virtual Result<void> flush() = 0;
  // Reads all that is on disk, past any cache, and checks its checksums.
  virtual Result<void> verify() = 0;
  // Repeats a read that has failed, for a caller or in the store's own work, which waits for it meanwhile.
  // Succeeds at once if there is none.
  virtual Result<void> reread() = 0;
  // Makes the calls that wait for such work fail. From then on the store is only fit to be closed.
  virtual void abandon() = 0;
  // A view that later writes do not change. It must not outlive the store.
  virtual std::unique_ptr<StoreReader> snapshot() = 0;
};

struct DiskSpace {
  uint64_t total = 0;
  uint64_t free = 0;
  uint64_t device = 0;  // Folders that share their room have the same, unless it is 0.
};

// Names are relative to the folder, and may have `/` in them. Changes to names are synced before they
// return.
class Disk {
 public:
  virtual ~Disk() = default;

  // Both create what is missing, folders included.
  virtual Result<std::unique_ptr<DiskFile>> open_file(std::string_view name) = 0;
  virtual Result<std::unique_ptr<Store>> open_store(std::string_view name) = 0;
  // Opens a store that exists, and changes none of its files.
  virtual Result<std::unique_ptr<StoreReader>> read_store(std::string_view name) = 0;

  // The sorted names directly in a folder; none if it is missing.
  virtual Result<std::vector<std::string>> list(std::string_view folder) = 0;
  // Both take a file, a closed store or a whole folder.
  virtual Result<void> rename(std::string_view from, std::string_view to) = 0;
  virtual Result<void> remove(std::string_view name) = 0;

  // Of the device that the folder is on, or would be made on. As in `df`, what only root may use is left out.
  virtual Result<DiskSpace> space(std::string_view folder) = 0;
  // Writes a new block, syncs it, and reads it back from the device.
  virtual Result<void> self_test() = 0;
};

}  // namespace wick
