#include "replica/host/log_archive.h"

#include <utility>

#include "platform/encoding.h"
#include "protocol/record.h"
#include "replica/storage/batch.h"

namespace wick::replica {
namespace {

constexpr size_t kReplyBytes = 256 << 10;
// The log that is kept in memory would make this many parts. No more than that wait for the disk.
constexpr uint64_t kPartsInLog = 128;

LogPart read_recent(const Raft& raft, uint64_t index) {
  LogPart part;
  for (size_t bytes = 0; index < raft.commit() && bytes < kReplyBytes;)
    bytes += (*part.add_entries() = raft.log().at(++index)).ByteSizeLong();
  part.set_term(raft.term());
  part.set_last(index >= raft.commit());
  return part;
}

}  // namespace

LogArchive::LogArchive(MemberContext& host, GroupId group, const Raft& raft, std::function<void()> sweep_soon)
    : host_(host), group_(group), raft_(raft), sweep_soon_(std::move(sweep_soon)), has_work_(host.loop) {}

void LogArchive::run() {
  while (true) {
    has_work_.wait_for([&] { return needs_sweep_ || has_full_part(); });
    // Only this thread asks for the sweep, so no write comes after it.
    if (std::exchange(needs_sweep_, false)) sweep_soon_();
    if (!has_full_part()) continue;
    const std::string prefix = prefix_;
    const Part& part = unwritten_.front();
    const uint64_t last = part.first + part.entries.entries_size() - 1;
    host_.store.write({{prefix + big_endian(last), part.entries.SerializeAsString()}});
    if (prefix == prefix_) unwritten_.pop_front();
    host_.loop.yield();
  }
}

void LogArchive::keep_through(uint64_t index) {
  const Log& log = raft_.log();
  if (has_given_up_ || index <= log.base().index) return;
  if (!log.holds(last_)) erase();
  if (prefix_.empty()) {
    prefix_ = state_prefix(group_, 0) + kArchiveSpace + big_endian(host_.loop.random_below(UINT64_MAX));
    last_ = log.base();
  }
  while (last_.index < index) {
    const LogEntry& entry = log.at(++last_.index);
    last_.term = entry.term();
    if (unwritten_.empty() || unwritten_.back().bytes > host_.limits.kept_log_bytes / kPartsInLog)
      unwritten_.emplace_back().first = last_.index;
    const size_t bytes = (*unwritten_.back().entries.add_entries() = entry).ByteSizeLong();
    unwritten_.back().bytes += bytes;
    bytes_ += bytes;
  }
  if (bytes_ > host_.limits.archived_log_bytes || unwritten_.size() > kPartsInLog) return give_up();
  if (has_full_part()) has_work_.notify_all();
}

void LogArchive::give_up() {
  if (!prefix_.empty()) ++host_.loop.counter("replica_archives_given_up_total");
  erase();
  has_given_up_ = true;
}

void LogArchive::release() {
  erase();
  has_given_up_ = false;
}

void LogArchive::erase() {
  if (prefix_.empty()) return;
  prefix_.clear();
  unwritten_.clear();
  bytes_ = 0;
  needs_sweep_ = true;
  has_work_.notify_all();
}

std::optional<LogArchive::Part> LogArchive::find(uint64_t index) {
  if (prefix_.empty()) return std::nullopt;
  std::optional<Part> found;
  for (const Part& part : unwritten_) {
    if (part.first <= index && index < part.first + part.entries.entries_size()) return part;
  }
  host_.store.scan(prefix_ + big_endian(index), prefix_end(prefix_),
                   [&](std::string_view key, std::string_view value) {
                     found.emplace().entries = parse_record<LogPart>(value);
                     const auto last = get_big_endian<uint64_t>(&key[key.size() - sizeof(uint64_t)]);
                     found->first = last + 1 - found->entries.entries_size();
                     return false;
                   });
  return found && found->first <= index ? found : std::nullopt;
}

Result<LogPart> LogArchive::read(Position after) {
  if (raft_.log().holds(after)) return read_recent(raft_, after.index);
  std::optional<Part> part = find(after.index + 1);
  // A term and an index name one entry among all histories, and so all the entries before it.
  const auto is_in_history = [&](const LogPart& found) {
    const uint64_t last = part->first + found.entries_size() - 1;
    return raft_.log().has_had(after) && raft_.log().has_had({found.entries().rbegin()->term(), last});
  };
  if (!part || !is_in_history(part->entries))
    return fail(Code::not_found, "the source no longer has those entries");
  part->entries.mutable_entries()->DeleteSubrange(0, static_cast<int>(after.index + 1 - part->first));
  part->entries.set_term(raft_.term());
  return std::move(part->entries);
}

}  // namespace wick::replica
