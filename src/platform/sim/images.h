// What a simulated disk holds. Each image has its present contents, and a record of the changes since it was
// last made durable, which is enough to take any of them back in a crash.
#pragma once

#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <string>

#include "platform/disk.h"
#include "platform/random.h"

namespace wick::sim {

class FileImage {
 public:
  const std::string& bytes() const { return bytes_; }
  uint64_t size() const { return bytes_.size(); }
  void write(uint64_t offset, std::string data);
  void truncate(uint64_t size);

  // Changes are counted, so that a sync covers only those made before it began.
  uint64_t changes() const { return durable_ + unsynced_.size(); }
  bool is_synced() const { return unsynced_.empty(); }
  void make_durable(uint64_t changes);

  void crash(Random& random);
  void flip_bit(Random& random);
  // As in Linux, the unsynced changes stay readable, and no later sync writes those that did not get through.
  void fail_sync(Random& random);
  // Spoils a byte on the device. Reads do not show that until its page has been dropped.
  void rot(uint64_t offset);
  void uncache(uint64_t offset, uint64_t size);
  std::string on_device(uint64_t offset, uint64_t size) const;

 private:
  struct Change {
    uint64_t offset;
    std::optional<std::string> data;  // None for a truncation at `offset`.
    std::string replaced;
    uint64_t old_size;
  };

  void put(uint64_t offset, std::string_view data);
  void tear(const Change& change, Random& random);
  void tear_unsynced(Random& random);

  std::string bytes_;
  std::deque<Change> unsynced_;
  std::map<uint64_t, std::string> on_device_;  // By offset, the pages that differ from their cached copies.
  uint64_t durable_ = 0;
};

class StoreImage {
 public:
  struct Value {
    std::string bytes;
    bool damaged = false;
  };
  using Table = std::map<std::string, Value, std::less<>>;

  // Unchanging for as long as it is held.
  std::shared_ptr<const Table> table() const { return table_; }
  uint64_t size() const { return size_; }
  void write(std::span<const StoreChange> batch);

  uint64_t changes() const { return durable_ + undo_.size(); }
  void make_durable(uint64_t changes);

  void crash(Random& random);
  void flip_bit(Random& random);

 private:
  using Undo = std::vector<std::pair<std::string, std::optional<Value>>>;

  static std::shared_ptr<Table> copy_of(const Table& table);
  Table& writable();
  std::optional<Value> replace(const std::string& key, std::optional<Value> value);

  std::shared_ptr<Table> table_ = copy_of({});
  uint64_t size_ = 0;
  std::deque<Undo> undo_;
  uint64_t durable_ = 0;
};

}  // namespace wick::sim
