// One group's part of the shared store, with the changes that have not been written to it yet.
//
//   group (1 byte) | generation (4) | 'm' | key                    what the state machines keep
//   group (1 byte) | generation (4) | 'r' | client | sequence (8)  stored replies
//   group (1 byte) | generation (4) | 't' | index (8)              the term that begins there
//   0xff | group (1 byte)                                          the group's `Applied`
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "replica/group.h"
#include "replica/storage/footprint.h"
#include "replica/storage/shared_store.h"
#include "replica/storage/storage.pb.h"

namespace wick::replica {

std::string applied_key(GroupId group);
std::string group_prefix(GroupId group);
std::string state_prefix(GroupId group, uint32_t generation);
inline constexpr char kArchiveSpace = 'l';
inline constexpr char kMachineSpace = 'm';
inline constexpr char kReplySpace = 'r';
inline constexpr char kTermSpace = 't';

// Readers get one too, as a `View`.
class Batch final : public Transaction {
 public:
  // `prefix` is the `state_prefix`. It and `applied` must outlive the batch. The first
  // `gathered_gets` reads may wait for other readers.
  Batch(SharedStore& store, std::string_view prefix, const Applied& applied, int gathered_gets = 0)
      : store_(store), prefix_(prefix), applied_(applied), gathered_gets_(gathered_gets) {}

  std::optional<std::string> get(std::string_view key) override { return get(kMachineSpace, key); }
  void scan(std::string_view begin, std::string_view end, const StoreReader::Visitor& visit) override {
    scan(kMachineSpace, begin, end, visit);
  }
  void put(std::string_view key, std::string value) override { set(kMachineSpace, key, std::move(value)); }
  void erase(std::string_view key) override { set(kMachineSpace, key, std::nullopt); }
  uint64_t index() const override { return applied_.index(); }
  Duration time() const override { return Duration(applied_.time()); }
  int64_t wall_time() const override { return wall_time_; }
  ProtocolVersion version() const override { return applied_.version(); }
  void observe(const Topic& topic) override;
  void forbid_reuse() override;
  void invalidate(Topic topic) override { invalidated.push_back(std::move(topic)); }

  std::optional<std::string> get(char space, std::string_view key);
  void scan(char space, std::string_view begin, std::string_view end, const StoreReader::Visitor& visit);
  void set(char space, std::string_view key, std::optional<std::string> value);

  void begin_command(int64_t wall_time);
  void undo_command();
  // A hash of what the machines have left under the keys that they wrote since the last call, in whatever
  // order. 0 if there are none.
  uint64_t take_hash_of_writes();

  Changes changes;
  Footprint* footprint = nullptr;  // If set, what is read is noted there.
  // The topics that the present command or reader has observed.
  std::vector<Topic> observed;
  std::vector<Topic> invalidated;

 private:
  std::string whole_key(char space, std::string_view key) const;

  SharedStore& store_;
  std::string_view prefix_;
  const Applied& applied_;
  int gathered_gets_;
  int64_t wall_time_ = 0;
  // To undo the present command: how many changes came before it, and what it did to those.
  size_t command_start_ = 0;
  std::vector<std::pair<size_t, Changes::Value>> overwritten_;
  std::vector<size_t> unhashed_;  // Positions in `changes`.
};

}  // namespace wick::replica
