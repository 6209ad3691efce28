#include "servers/catalogue/placer.h"

#include <set>

#include "client/locate/cluster_map.h"
#include "client/locate/locator.h"
#include "servers/catalogue/departures.h"
#include "servers/catalogue/file_table.h"
#include "servers/catalogue/renewal.h"
#include "servers/common/shared_settings.h"

namespace wick::files {
namespace {

constexpr Duration kRest = 2s;
constexpr int kRestFactor = 10;
// A file that is larger than the room there is may be mostly holes, so a lost copy is worth a try.
constexpr uint64_t kSparseRoom = 1 << 30;
constexpr size_t kPage = 512;
constexpr size_t kMoveWidth = 16;

// Evening out ends when the emptiest server is this close to the fullest.
constexpr double kEvenShare = 0.04;

}  // namespace

double Placer::Target::fill(int64_t more) const {
  return (static_cast<double>(bytes) + static_cast<double>(more)) / static_cast<double>(disk.total());
}

void Placer::run() {
  while (true) {
    const Instant started = loop_.now();
    const bool moved = round().value_or(false);
    // Files that cannot be moved must not be scanned over and over.
    loop_.sleep_for(moved ? 10ms : std::clamp<Duration>(kRestFactor * (loop_.now() - started), kRest, 30s));
  }
}

bool Placer::must_leave(ServerId server) const {
  const proto::ServerRecord* record = find_server(*map_, server);
  if (record == nullptr) return false;
  return record->state() != proto::ServerRecord::ACTIVE ||
         context_.replicas.absence(server) > known_settings(context_).repair_after;
}

bool Placer::share_machine(ServerId one, ServerId other) const {
  const proto::ServerRecord* first = find_server(*map_, one);
  const proto::ServerRecord* second = find_server(*map_, other);
  return first != nullptr && second != nullptr && first->machine() == second->machine();
}

Placer::Target* Placer::target_for(const Places& places, ServerId from, uint64_t size) {
  const ServerId staying = places[0] == from ? places[1] : places[0];
  const auto drawbacks = [&](const Target& target) {
    return std::tuple(target.disk.free() <= size, share_machine(target.server.id(), staying), target.fill());
  };
  Target* best = nullptr;
  for (auto& [server, target] : targets_) {
    if (std::ranges::count(places, server) > 0 || target.disk.free() <= std::min(size, kSparseRoom) ||
        is_absent(context_, *map_, server))
      continue;
    if (best == nullptr || drawbacks(target) < drawbacks(*best)) best = &target;
  }
  return best;
}

ServerId Placer::misplaced(const Places& places) {
  const auto absent = [&](ServerId server) { return is_absent(context_, *map_, server); };
  if (std::ranges::all_of(places, absent)) return 0;
  for (const ServerId server : absent(places[1]) ? Places{places[1], places[0]} : places) {
    if (must_leave(server) && target_for(places, server, 0) != nullptr) return server;
  }
  if (!share_machine(places[0], places[1]) || std::ranges::any_of(places, absent)) return 0;
  const Target* apart = target_for(places, places[0], 0);
  return apart != nullptr && !share_machine(apart->server.id(), places[1]) ? places[0] : 0;
}

// Returns whether it moved anything.
Result<bool> Placer::round() {
  const auto totals =
      WICK_TRY(group_.query([](View& view) -> Result<proto::PairTotals> { return pair_totals(view); }));

  map_ = context_.session.locator().known();
  WICK_TRY(learn_departures(group_, departures_in(*map_)));
  targets_.clear();
  for (const auto& [server, disk] : survey_.usage(*map_)) {
    const proto::ServerRecord* record = find_server(*map_, server);
    if (record != nullptr && !must_leave(server)) targets_[server] = {*record, disk};
  }
  std::set<ServerId> to_scan;
  for (const proto::PairTotal& pair : totals.pairs()) {
    for (const ServerId server : {pair.first(), pair.second()}) {
      if (targets_.contains(server)) targets_[server].bytes += pair.bytes();
    }
    if (const ServerId server = misplaced({pair.first(), pair.second()})) to_scan.insert(server);
  }

  size_t moved = 0;
  for (const ServerId server : to_scan) {
    std::string cursor;
    do {
      moved += WICK_TRY(
          move_page(server, cursor, [&](const Places& places, uint64_t) { return misplaced(places); }));
    } while (!cursor.empty());
  }
  if (moved == 0 && (evening_ || survey_.is_uneven())) moved = WICK_TRY(even_out());
  evening_ = moved > 0 && to_scan.empty();
  return moved > 0;
}

// Each group evens out its own files, which evens out the cluster without the groups having to agree.
Result<size_t> Placer::even_out() {
  if (targets_.empty()) return 0;
  const auto fullest =
      std::ranges::max_element(targets_, {}, [](const auto& entry) { return entry.second.fill(); });
  const ServerId from = fullest->first;
  std::string cursor(1, static_cast<char>(loop_.random_below(256)));
  // A copy that went to a server with more than its share would only have to move again.
  double mean_fill = 0;
  for (const auto& [server, target] : targets_)
    mean_fill += target.fill() / static_cast<double>(targets_.size());
  const Judge helps = [&](const Places& places, uint64_t size) -> ServerId {
    const Target* to = target_for(places, from, size);
    const ServerId staying = places[0] == from ? places[1] : places[0];
    if (to == nullptr || to->disk.free() <= size || is_absent(context_, *map_, staying) ||
        is_absent(context_, *map_, from))
      return 0;
    if (share_machine(to->server.id(), staying) && !share_machine(from, staying)) return 0;
    const auto bytes = static_cast<int64_t>(size);
    const bool far_apart = to->fill() < (1 - kEvenShare) * fullest->second.fill();
    return far_apart && to->fill() < mean_fill && to->fill(bytes) <= fullest->second.fill(-bytes) ? from : 0;
  };
  const size_t moved = WICK_TRY(move_page(from, cursor, helps));
  return moved > 0 || !cursor.empty() ? moved : move_page(from, cursor, helps);
}

Result<size_t> Placer::move_page(ServerId server, std::string& cursor, const Judge& judge) {
  const auto files = WICK_TRY(group_.query(
      [&](View& view) -> Result<std::vector<uint64_t>> { return files_on(view, server, cursor, kPage); }));
  size_t moved = 0;
  WICK_TRY(parallel_for(loop_, files.size(), kMoveWidth, [&](size_t index) -> Result<void> {
    if (move(files[index], judge)) ++moved;
    loop_.yield();
    return {};
  }));
  return moved;
}

Result<void> Placer::move(uint64_t file, const Judge& judge) {
  const auto record = WICK_TRY(group_.query([&](View& view) { return read_record(view, file); }));
  const Content content = WICK_TRY(Content::parse(record.content()));
  const ServerId from = judge(content.places, record.size());
  Target* to = from == 0 ? nullptr : target_for(content.places, from, record.size());
  if (to == nullptr) return fail(Code::unavailable);
  to->bytes += record.size();
  if (targets_.contains(from)) targets_[from].bytes -= std::min(targets_[from].bytes, record.size());

  WICK_TRY(change_holder(context_, group_, file, record, from, to->server));
  ++loop_.counter("file_copies_moved_total");
  return {};
}

}  // namespace wick::files
