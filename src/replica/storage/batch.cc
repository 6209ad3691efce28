#include "replica/storage/batch.h"

#include <xxhash.h>

#include <algorithm>
#include <ranges>
#include <utility>

#include "platform/encoding.h"

namespace wick::replica {

std::string applied_key(GroupId group) { return '\xff' + group_prefix(group); }

std::string group_prefix(GroupId group) { return {static_cast<char>(group)}; }

std::string state_prefix(GroupId group, uint32_t generation) {
  return group_prefix(group) + big_endian(generation);
}

std::string Batch::whole_key(char space, std::string_view key) const {
  std::string whole;
  whole.reserve(prefix_.size() + 1 + key.size());
  whole.append(prefix_).append(1, space).append(key);
  return whole;
}

std::optional<std::string> Batch::get(char space, std::string_view key) {
  const std::string whole = whole_key(space, key);
  const HashedKey hashed(whole);
  if (footprint != nullptr) footprint->hashes.push_back(hashed.hash);
  const Changes::Value* changed = changes.find(hashed);
  return changed != nullptr ? *changed : store_.get(hashed, gathered_gets_-- > 0);
}

void Batch::scan(char space, std::string_view begin, std::string_view end,
                 const StoreReader::Visitor& visit) {
  if (footprint != nullptr) footprint->add_range(begin, end);
  const std::string whole_begin = whole_key(space, begin);
  const std::string whole_end = whole_key(space, end);
  std::vector<StoreChange> changed;
  changes.copy_range(whole_begin, whole_end, changed);
  scan_with(
      changed, [&](const auto& visitor) { store_.scan(whole_begin, whole_end, visitor); },
      [&](std::string_view key, std::string_view value) {
        return visit(key.substr(prefix_.size() + 1), value);
      });
}

void Batch::observe(const Topic& topic) {
  if (footprint != nullptr) footprint->hashes.push_back(Footprint::hash_of_object(topic.object));
  observed.push_back(topic);
}

void Batch::forbid_reuse() {
  if (footprint != nullptr) footprint->complete = false;
}

void Batch::set(char space, std::string_view key, std::optional<std::string> value) {
  std::string whole = whole_key(space, key);
  const uint64_t hash = HashedKey(whole).hash;
  const size_t position = changes.place(std::move(whole), hash);
  Changes::Value before = std::exchange(changes.value_at(position), std::move(value));
  if (position < command_start_) overwritten_.emplace_back(position, std::move(before));
  if (space == kMachineSpace) unhashed_.push_back(position);
}

void Batch::begin_command(int64_t wall_time) {
  wall_time_ = wall_time;
  command_start_ = changes.size();
  overwritten_.clear();
  observed.clear();
  invalidated.clear();
}

void Batch::undo_command() {
  for (auto& [position, before] : std::views::reverse(overwritten_))
    changes.value_at(position) = std::move(before);
  overwritten_.clear();
  changes.truncate(command_start_);
  invalidated.clear();
  unhashed_.clear();
}

uint64_t Batch::take_hash_of_writes() {
  std::ranges::sort(unhashed_);
  unhashed_.erase(std::ranges::unique(unhashed_).begin(), unhashed_.end());
  uint64_t sum = 0;
  for (const size_t position : unhashed_) {
    // The prefix has the generation, which each member chooses for itself.
    const uint64_t of_key = HashedKey(changes.key_at(position).substr(prefix_.size())).hash;
    const Changes::Value& value = changes.value_at(position);
    sum += value ? XXH3_64bits_withSeed(value->data(), value->size(), of_key) : of_key;
  }
  unhashed_.clear();
  return sum;
}

}  // namespace wick::replica
