// One saved file's pages in Linux's cache, which all the jobs of a processor share.
#pragma once

#include <list>
#include <memory>
#include <span>
#include <vector>

#include "client/files/open_file.h"
#include "mount/pages/read_ahead.h"
#include "mount/pages/reading.h"
#include "platform/linux/descriptor.h"
#include "wick/session.h"

namespace wick::mount {

class SharedFile : public std::enable_shared_from_this<SharedFile> {
 public:
  // Who Linux is reading for.
  enum class Cause : uint8_t { demand, guess };

  // Windows, in chunks. Those on their way need new memory besides Linux's pages, and delay the ones that a
  // program is waiting for. So only a long transfer gets the wider.
  static constexpr size_t kNarrowWindow = 48;
  static constexpr size_t kWidestWindow = 128;

  // `threads` must outlive it, and run the calls that only the mount itself can answer.
  SharedFile(Loop& loop, Threads& threads, uint64_t id, const files::OpenFile& file)
      : loop_(loop), threads_(threads), id_(id), key_(file.key({})), answered_(loop), turn_(loop, 1) {}

  uint64_t id() const { return id_; }

  const files::ChunkKey& key() const { return key_; }
  uint64_t size() const { return key_.file_size; }
  // Open for as long as it has a reader.
  int descriptor() const { return descriptor_->get(); }

  // Until the result is destroyed, missing chunks may be fetched with this client's authority.
  std::shared_ptr<SharedFile> add_reader(Descriptor descriptor, const Client& client,
                                         const files::OpenFile& file, std::shared_ptr<Reading> reading);

  // Answers Linux's request for pages. Blocks.
  Result<std::vector<Bytes>> read(uint64_t offset, size_t size, Cause cause);
  // Has Linux ask for those of these chunks that it lacks. Each holds a place in `window` until it has
  // arrived, and the last has when this returns.
  void load(std::span<const uint64_t> chunks, Semaphore& window);

  // For a lock's taker, which must see a later version through the descriptor that it has. It takes
  // turns with the others that do.
  Semaphore::Held take_turn() { return turn_.acquire(); }
  bool is_older_than(uint64_t version) const { return version_ < version; }
  bool all_readers_lock(uint64_t serial) const;
  void become(const files::OpenFile& file, uint64_t version);
  bool has_old_pages = false;

 private:
  struct Reader {
    Client client;
    files::OpenFile file;
    std::shared_ptr<Reading> reading;
  };

  // A program that maps a file, as the dynamic loader does, goes on reading it after it has closed it.
  const std::shared_ptr<const Reader>& newest_reader() const {
    return readers_.empty() ? last_reader_ : readers_.front();
  }
  Result<Bytes> fetch(uint64_t chunk, bool last_use);
  bool still_has(std::span<const uint64_t> chunks) const;
  void missed(uint64_t chunk);
  void prefetch(uint64_t chunk);
  void note_use(uint64_t chunk);

  Loop& loop_;
  Threads& threads_;
  uint64_t id_;
  files::ChunkKey key_;
  uint64_t version_ = 0;
  std::shared_ptr<Descriptor> descriptor_;
  std::list<std::shared_ptr<const Reader>> readers_;  // The newest comes first.
  std::shared_ptr<const Reader> last_reader_;         // For the requests that outlive it.
  std::shared_ptr<ChunkSet> used_ = std::make_shared<ChunkSet>();
  ChunkSet given_;   // Linux has had these, and probably still has.
  ChunkSet loaded_;  // Linux has been told to ask for all of each of these.
  ReadAhead read_ahead_;
  size_t fetching_ = 0;
  Instant waits_counted_until_ = {};
  Signal answered_;
  Semaphore turn_;
  Semaphore stream_window_{loop_, kWidestWindow};
};

}  // namespace wick::mount
