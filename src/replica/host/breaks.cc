// A break's key has its end and the index of the entry that ended it. Its value is its beginning.
#include "replica/host/breaks.h"

#include "protocol/gates.h"

namespace wick::replica {
namespace {

constexpr std::string_view kBreaksKey = "+b";
constexpr Duration kLongestPause = 3s;
constexpr int kMostBreaksRead = 4096;

std::string key_of(int64_t end) { return std::string(kBreaksKey) + big_endian(static_cast<uint64_t>(end)); }

}  // namespace

void note_any_break(Transaction& transaction, Applied& applied, uint64_t term, const Command& command) {
  if (!is_open(Gate::breaks, std::max(applied.version(), command.version()))) return;
  // Nothing is known of the time before the gate opened.
  const int64_t from = is_open(Gate::breaks, applied.version()) ? applied.wall_time() : 0;
  const int64_t until = command.wall_time();
  const bool in_break = applied.in_break() || term != applied.term();
  applied.set_in_break(in_break && until == 0);
  // Servers must stop to go back, so an election counts only if its winner has started since the last entry.
  const bool has_restarted = in_break && (command.running_since() == 0 || command.running_since() >= from);
  if (until == 0 || (!has_restarted && Duration(until - from) < kLongestPause)) return;
  transaction.put(key_of(until) + big_endian(applied.index() + 1), big_endian(static_cast<uint64_t>(from)));
}

// Leaders' clocks differ, so any later break may reach back to that time.
bool was_served_at(View& view, const Applied& applied, int64_t wall_time) {
  bool served = is_open(Gate::breaks, applied.version()) && wall_time > 0 && wall_time < applied.wall_time();
  int read = 0;
  if (!served) return false;
  view.scan(key_of(wall_time), prefix_end(kBreaksKey), [&](std::string_view, std::string_view from) {
    served = ++read<kMostBreaksRead&& static_cast<int64_t>(get_big_endian<uint64_t>(from.data()))> wall_time;
    return served;
  });
  return served;
}

}  // namespace wick::replica
