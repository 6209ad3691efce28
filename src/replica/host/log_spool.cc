#include "replica/host/log_spool.h"

namespace wick::replica {
namespace {

constexpr size_t kEntriesInTurn = 128;
constexpr Duration kFetchGap = 200ms;
// In units of the log that is kept in memory. It makes 32 GiB, or nine hours at the brake's lowest rate.
constexpr uint64_t kMostSpooled = 1024;

}  // namespace

LogSpool::LogSpool(MemberContext& host, GroupId group, ServerId source, uint32_t generation)
    : host_(host),
      group_(group),
      source_(source),
      prefix_(state_prefix(group, generation)),
      fetcher_(host.loop) {}

void LogSpool::begin_after(const Applied& state) {
  if (parts_ > 0) return;
  after_.set_group(group_);
  after_.set_term(state.term());
  after_.set_index(state.index());
}

Result<void> LogSpool::fetch_all(const Applied& state, const std::function<bool()>& is_wanted) {
  begin_after(state);
  while (is_wanted()) {
    if (WICK_TRY(fetch_part())) return {};
  }
  return fail(Code::exists, "the log got there first");
}

void LogSpool::follow(const Applied& snapshot) {
  if (std::exchange(following_, true)) return;
  begin_after(snapshot);
  fetcher_.spawn([this] {
    unless_damaged([&] {
      for (Result<bool> has_all = true; has_all || has_all.error().code != Code::not_found;) {
        if (has_all.value_or(true)) host_.loop.sleep_for(kFetchGap);
        has_all = fetch_part();
      }
    });
  });
}

Result<bool> LogSpool::fetch_part() {
  if (bytes_ >= kMostSpooled * host_.limits.kept_log_bytes) return fail(Code::not_found, "the spool is full");
  const LogPart part = WICK_TRY(host_.peers.read_log(source_, after_));
  if (part.era() != host_.era) return fail(Code::not_found, "the source is in another era");
  if (part.entries().empty()) return true;
  std::string stored = part.SerializeAsString();
  bytes_ += stored.size();
  host_.store.write({{prefix_ + big_endian(parts_), std::move(stored)}});
  ++parts_;
  after_.set_term(part.entries().rbegin()->term());
  after_.set_index(after_.index() + part.entries_size());
  return part.last();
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
