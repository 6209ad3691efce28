#include "replica/host/log_spool.h"

namespace wick::replica {
namespace {

constexpr size_t kPartBytes = 256 << 10;
constexpr size_t kEntriesInTurn = 128;
constexpr Duration kFetchGap = 200ms;
// In units of the log that is kept in memory. It makes 32 GiB, or nine hours at the brake's lowest rate.
constexpr uint64_t kMostSpooled = 1024;

}  // namespace

Result<LogPart> read_committed(const Raft& raft, Position after) {
  if (after.index < raft.log().base().index || !raft.log().holds(after))
    return fail(Code::not_found, "the source no longer has those entries");
  LogPart part;
  uint64_t index = after.index;
  for (size_t bytes = 0; index < raft.commit() && bytes < kPartBytes;)
    bytes += (*part.add_entries() = raft.log().at(++index)).ByteSizeLong();
  part.set_term(raft.term());
  part.set_last(index >= raft.commit());
  return part;
}

LogSpool::LogSpool(MemberContext& host, GroupId group, ServerId source, uint32_t generation)
    : host_(host),
      group_(group),
      source_(source),
      prefix_(state_prefix(group, generation)),
      fetcher_(host.loop) {}

void LogSpool::follow(const Applied& snapshot) {
  if (std::exchange(following_, true)) return;
  LogPosition after;
  after.set_group(group_);
  after.set_term(snapshot.term());
  after.set_index(snapshot.index());
  fetcher_.spawn([this, after] { unless_damaged([&] { fetch(after); }); });
}

void LogSpool::fetch(LogPosition after) {
  bool has_all = true;
  for (uint64_t bytes = 0; bytes < kMostSpooled * host_.limits.kept_log_bytes;) {
    if (has_all) host_.loop.sleep_for(kFetchGap);
    const Result<LogPart> part = host_.peers.read_log(source_, after);
    if (part ? part->era() != host_.era : part.error().code == Code::not_found) return;
    has_all = !part || part->last();
    if (!part || part->entries().empty()) continue;
    std::string stored = part->SerializeAsString();
    bytes += stored.size();
    host_.store.write({{prefix_ + big_endian(parts_), std::move(stored)}});
    ++parts_;
    after.set_term(part->entries().rbegin()->term());
    after.set_index(after.index() + part->entries_size());
  }
}

void LogSpool::apply_to(GroupState& state, const std::function<bool()>& is_wanted) {
  // A follower has given none.
  Warrants warrants(host_.loop);
  for (uint64_t number = 0; number < parts_ && is_wanted(); ++number) {
    const std::string key = prefix_ + big_endian(number);
    LogPart part;
    host_.store.scan(key, prefix_end(key), [&](std::string_view /*key*/, std::string_view value) {
      part = parse_record<LogPart>(value);
      return false;
    });
    if (part.entries().empty()) host_.store.report_damage("a part of a copied log is missing");
    source_term_ = std::max(source_term_, part.term());
    const std::vector<LogEntry> entries(part.entries().begin(), part.entries().end());
    for (std::span rest(entries); !rest.empty(); host_.loop.yield()) {
      rest = rest.subspan(state.apply(rest.first(std::min(rest.size(), kEntriesInTurn)), warrants).size());
      if (!state.obstacle().empty()) return;
    }
    host_.loop.counter("replica_entries_spooled_total") += part.entries_size();
  }
  fetcher_.cancel();
}

}  // namespace wick::replica
