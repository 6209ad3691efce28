#include "replica/host/group_state.h"

#include <fmt/format.h>
#include <xxhash.h>

#include <utility>

#include "protocol/gates.h"
#include "protocol/record.h"
#include "replica/host/breaks.h"
#include "replica/skipped_numbers.h"
#include "replica/storage/storage.schema.h"

namespace wick::replica {
namespace {

constexpr size_t kAllShares = size_t{1} << 30;
constexpr Duration kCheckpointEvery = 1s;

std::optional<CallId> call_of(const Command& command) {
  CallId call{.sequence = command.sequence(), .floor = command.floor(), .stamp = command.stamp()};
  if (!copy_exactly(command.client(), call.client)) return std::nullopt;
  return call;
}

}  // namespace

Applied read_applied(SharedStore& store, GroupId group, StoreReader* snapshot) {
  Applied applied;
  const std::string key = applied_key(group);
  const auto bytes = snapshot != nullptr ? store.get_from(*snapshot, key) : store.get(HashedKey(key));
  if (bytes && !applied.ParseFromString(*bytes)) store.report_damage("a group's record is malformed");
  return applied;
}

Terms read_terms(SharedStore& store, GroupId group, const Applied& applied) {
  constexpr size_t kNumberSize = sizeof(uint64_t);
  const std::string prefix = state_prefix(group, applied.generation());
  Terms terms;
  bool whole = true;
  Batch(store, prefix, applied)
      .scan(kTermSpace, "", big_endian(applied.index() + 1),
            [&](std::string_view index, std::string_view term) {
              return whole = index.size() == kNumberSize && term.size() == kNumberSize &&
                             terms.note({get_big_endian<uint64_t>(term.data()),
                                         get_big_endian<uint64_t>(index.data())});
            });
  if (!whole) store.report_damage("a group's record of its terms is malformed");
  return terms;
}

Applied first_state(std::span<const ServerId> founders, uint64_t era) {
  Applied applied;
  applied.set_format(kStoreFormat);
  applied.set_generation(1);
  applied.set_index(1);
  applied.mutable_members()->set_index(1);
  applied.mutable_members()->set_era(era);
  applied.mutable_members()->mutable_voters()->Add(founders.begin(), founders.end());
  return applied;
}

GroupState::GroupState(Loop& loop, SharedStore& store, GroupId group, const ReplicaLimits& limits)
    : store_(store),
      group_(group),
      limits_(limits),
      lock_(loop, kAllShares),
      newest_(limits.spoken().newest),
      repeated_(loop.counter("replica_replies_repeated_total")) {}

Semaphore::Held GroupState::lock() { return lock_.acquire(kAllShares); }

void GroupState::load() {
  applied_ = read_applied(store_, group_);
  prefix_ = state_prefix(group_, applied_.generation());
  checkpoints_.clear();
  Batch batch = view();
  if (!replies_.load(batch)) store_.report_damage("a stored reply is malformed");
  for (const auto& [id, machine] : machines_) machine.runs->reload(batch);
}

void GroupState::replace(const Applied& applied) {
  store_.write({{applied_key(group_), applied.SerializeAsString()}});
  load();
}

std::vector<Outcome> GroupState::apply(std::span<const LogEntry> entries, Warrants& warrants) {
  // `applied_` moves only once the store has the changes, since the log is cut by it.
  Applied applied = applied_;
  Batch batch(store_, prefix_, applied);
  std::vector<Outcome> outcomes;
  outcomes.reserve(entries.size());
  Command command;
  for (const LogEntry& entry : entries) {
    if (std::optional<std::string> unknown = decode(entry, applied.version(), command)) {
      obstacle_ = std::move(*unknown);
      break;
    }
    const bool is_checkpoint =
        entry.term() != applied.term() ||
        Duration(command.time()) / kCheckpointEvery > Duration(applied.time()) / kCheckpointEvery;
    note_any_break(batch, applied, entry.term(), command);
    applied.set_version(std::max(applied.version(), command.version()));
    applied.set_index(applied.index() + 1);
    if (entry.term() != applied.term() && entry.term() >= kLeastTermStep) {
      batch.set(kTermSpace, big_endian(applied.index()), big_endian(entry.term()));
      applied.set_format(kStoreFormat);
    }
    applied.set_term(entry.term());
    applied.set_time(std::max(applied.time(), command.time()));
    if (command.wall_time() != 0) applied.set_wall_time(command.wall_time());
    if (entry.has_members()) *applied.mutable_members() = entry.members();
    if (entry.skip() != 0) batch.put(kSkippedNumbersKey, big_endian(skipped_numbers(batch) + entry.skip()));
    outcomes.push_back(execute(batch, applied, command));
    replies_.expire(batch, applied, limits_);
    digest_entry(batch, applied, is_checkpoint);
  }
  warrants.on_written(batch.changes, prefix_.size());
  for (const Outcome& outcome : outcomes) warrants.on_invalidated(outcome.invalidated);
  const std::string key = applied_key(group_);
  batch.changes.value_at(batch.changes.place(key, HashedKey(key).hash)) = applied.SerializeAsString();
  store_.write(batch.changes);
  applied_ = std::move(applied);
  return outcomes;
}

std::optional<std::string> GroupState::decode(const LogEntry& entry, uint32_t version,
                                              Command& command) const {
  WICK_CHECK(command.ParseFromString(entry.data()));
  version = std::max(version, command.version());
  if (version > newest_) return fmt::format("protocol version {}", version);
  if (!is_open(Gate::checked_commands, version)) return std::nullopt;
  if (auto part = find_unknown(schema_of<LogEntry>, entry.SerializeAsString(), newest_)) return part;
  if (auto part = find_unknown(schema_of<Command>, entry.data(), newest_)) return *part + " of its data";
  return find_unknown_in(command, newest_);
}

std::optional<std::string> GroupState::find_unknown_in(const Command& command,
                                                       ProtocolVersion version) const {
  Schema schema = schema_of<Reply>;
  if (command.machine() != 0) {
    const auto machine = machines_.find(command.machine());
    if (machine == machines_.end()) return fmt::format("a command for state machine {}", command.machine());
    schema = machine->second.commands;
  }
  const auto part = schema != nullptr ? find_unknown(schema, command.body(), version) : std::nullopt;
  if (!part) return std::nullopt;
  return fmt::format("{} of a command for state machine {}", *part, command.machine());
}

void GroupState::digest_entry(Batch& batch, Applied& applied, bool is_checkpoint) {
  const std::string writes = big_endian(batch.take_hash_of_writes());
  if (!is_open(Gate::state_digests, applied.version())) return;
  applied.set_digest(XXH3_64bits_withSeed(writes.data(), writes.size(), applied.digest()));
  if (!is_checkpoint) return;
  if (checkpoints_.size() == kKeptCheckpoints) checkpoints_.pop_front();
  Checkpoint& checkpoint = checkpoints_.emplace_back();
  checkpoint.set_group(group_);
  checkpoint.set_term(applied.term());
  checkpoint.set_index(applied.index());
  checkpoint.set_digest(applied.digest());
}

void GroupState::mark_outvoted(uint64_t era) {
  applied_.set_outvoted_in_era(era);
  checkpoints_.clear();
  store_.write({{applied_key(group_), applied_.SerializeAsString()}});
}

Outcome GroupState::execute(Batch& batch, const Applied& applied, const Command& command) {
  const std::optional<CallId> call = call_of(command);
  const auto standing = call ? replies_.standing(*call, applied) : ReplyTable::Standing::fresh;
  if (standing == ReplyTable::Standing::forgotten) return {fail(Code::forgotten)};
  if (standing == ReplyTable::Standing::answered) {
    ++repeated_;
    std::optional<Reply> reply = ReplyTable::find(batch, *call);
    if (!reply) store_.report_damage("a stored reply is missing");
    return {.result = result_of(std::move(*reply)), .repeated = true};
  }

  batch.begin_command(command.wall_time());
  Result<std::string> result = run_machine(batch, command);
  if (!result) batch.undo_command();
  if (call && (result || result.error().code != Code::busy)) {
    replies_.store(batch, *call, command.caller_ip(), reply_of(result), limits_);
  }
  return {std::move(result), std::move(batch.observed), std::move(batch.invalidated)};
}

Result<std::string> GroupState::run_machine(Batch& batch, const Command& command) {
  if (command.machine() == 0) return result_of(parse_record<Reply>(command.body()));
  WICK_CHECK(machines_.contains(command.machine()));
  return machines_[command.machine()].runs->apply(batch, command.body());
}

}  // namespace wick::replica
