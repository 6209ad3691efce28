#include "servers/directory/versions.h"

#include <algorithm>
#include <chrono>

#include "protocol/gates.h"
#include "replica/skipped_numbers.h"
#include "servers/directory/entries.h"
#include "servers/directory/keys.h"
#include "servers/directory/name_group.h"

namespace wick::directory {
namespace {

constexpr uint32_t kFirstFormatWithPassingFiles = 4;
constexpr int kGroupBits = 6;
static_assert(kMostGroups <= 1 << kGroupBits);

// A group seldom commits more than once in a tick. Versions stay below 2^53, and so are exact in JSON, until
// the year 2200.
constexpr Duration kTick = 40us;
constexpr Duration kEpoch = std::chrono::sys_days(std::chrono::year(2026) / 1 / 1).time_since_epoch();
// Commands of earlier formats counted each directory's changes from 1, and never got this far.
constexpr int64_t kFirstTick = int64_t{1} << 32;

}  // namespace

void skip_lost_versions(Transaction& transaction) {
  const uint64_t skipped = skipped_numbers(transaction);
  auto counters = get_record<stored::DirectoryCounters>(transaction, key::kCounters);
  if (!counters || counters->skipped() == skipped) return;
  counters->set_last_version(counters->last_version() + ((skipped - counters->skipped()) << kGroupBits));
  counters->set_skipped(skipped);
  transaction.put(key::kCounters, counters->SerializeAsString());
}

void note_format(stored::DirectoryCounters& counters, uint32_t format, int64_t now) {
  if (format > counters.format() && counters.last_version() != 0) {
    // No tick is behind the clock, though a recovery takes them ahead of it.
    const int64_t ticks =
        std::min<int64_t>(counters.last_version() >> kGroupBits, (Duration(now) - kEpoch) / kTick);
    const int64_t since = (kEpoch + (ticks + 1) * kTick).count();
    if (has_authors(format) && !has_authors(counters.format())) counters.set_events_since(since);
    if (has_kinds_of_change(format) && !has_kinds_of_change(counters.format()))
      counters.set_kinds_since(since);
  }
  counters.set_format(format);
}

stored::DirectoryCounters counters_as_of(View& view, int64_t now) {
  auto counters =
      get_record<stored::DirectoryCounters>(view, key::kCounters).value_or(stored::DirectoryCounters());
  note_format(counters, kFormat, now);
  return counters;
}

void note_unnoted_sweeps(Transaction& transaction, Duration retention) {
  auto counters = get_record<stored::DirectoryCounters>(transaction, key::kCounters);
  const int64_t now = transaction.wall_time();
  if (!counters || counters->swept_unnoted() != 0 || counters_as_of(transaction, now).kinds_since() == 0)
    return;
  counters->set_swept_unnoted(std::max<int64_t>(now - retention.count(), 1));
  transaction.put(key::kCounters, counters->SerializeAsString());
}

uint64_t Versions::after(uint64_t floor) {
  if (format_ < kFirstFormatWithTicks) return floor + 1;
  // The names of a batch share a version, or large batches would run ahead of the clock.
  if (given_ != 0 && floor <= given_) return given_;
  auto counters = get_record<stored::DirectoryCounters>(transaction_, key::kCounters)
                      .value_or(stored::DirectoryCounters());
  const uint64_t by_clock = std::max((Duration(transaction_.wall_time()) - kEpoch) / kTick, kFirstTick);
  const uint64_t by_count = (std::max(counters.last_version(), floor) >> kGroupBits) + 1;
  given_ = std::max(by_clock, by_count) << kGroupBits | group_;
  note_format(counters, format_, transaction_.wall_time());
  counters.set_last_version(given_);
  transaction_.put(key::kCounters, counters.SerializeAsString());
  return given_;
}

uint64_t Versions::for_entry(uint64_t directory, const std::string& name, uint64_t floor) {
  // One directory may be renamed into the other's place, and a path then leads to the other's entry.
  if (is_open(Gate::versions_by_name, transaction_.version())) directory = 0;
  if (format_ >= kFirstFormatWithPassingFiles && !given_to_.emplace(directory, name).second) {
    given_ = 0;
    given_to_ = {{directory, name}};
  }
  return after(floor);
}

}  // namespace wick::directory
