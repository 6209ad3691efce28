#include "servers/catalogue/placer.h"

#include <set>

#include "client/locate/locator.h"
#include "servers/catalogue/departures.h"
#include "servers/catalogue/file_table.h"
#include "servers/catalogue/renewal.h"

namespace wick::files {
namespace {

constexpr Duration kRest = 2s;
constexpr int kRestFactor = 10;
constexpr size_t kPage = 512;
constexpr size_t kMoveWidth = 16;

// Evening out ends when the emptiest server is this close to the fullest.
constexpr double kEvenShare = 0.04;

}  // namespace

void Placer::run() {
  while (true) {
    const Instant started = loop_.now();
    const bool moved = round().value_or(false);
    // Files that cannot be moved must not be scanned over and over.
    loop_.sleep_for(moved ? 10ms : std::clamp<Duration>(kRestFactor * (loop_.now() - started), kRest, 30s));
  }
}

Result<proto::HolderTotals> Placer::look() {
  auto totals =
      WICK_TRY(group_.query([](View& view) -> Result<proto::HolderTotals> { return holder_totals(view); }));

  WICK_TRY(learn_departures(group_, departures_in(*context_.session.locator().known())));
  placement_.emplace(context_, survey_, totals);
  return totals;
}

Result<proto::Surplus> Placer::relieve(const proto::Surplus& surplus) {
  if (std::cmp_greater(surplus.files_size(), kPage))
    return fail(Code::too_large, "too many files in one call");
  WICK_TRY(look());
  const std::vector<uint64_t> files =
      move_all({surplus.files().data(), static_cast<size_t>(surplus.files_size())},
               [&](const Places& places, uint64_t) {
                 return std::ranges::count(places, surplus.server()) > 0 ? surplus.server() : 0;
               });
  proto::Surplus moved;
  moved.mutable_files()->Add(files.begin(), files.end());
  return moved;
}

// Returns whether it moved anything.
Result<bool> Placer::round() {
  const proto::HolderTotals totals = WICK_TRY(look());
  std::set<ServerId> to_scan;
  for (const proto::HolderTotal& total : totals.totals()) {
    if (const ServerId server = placement_->misplaced(places_of(total))) to_scan.insert(server);
  }

  size_t moved = 0;
  for (const ServerId server : to_scan) {
    std::string cursor;
    do {
      moved += WICK_TRY(move_page(
          server, cursor, [&](const Places& places, uint64_t) { return placement_->misplaced(places); }));
    } while (!cursor.empty());
  }
  if (moved == 0 && (evening_ || survey_.is_uneven())) moved = WICK_TRY(even_out());
  evening_ = moved > 0 && to_scan.empty();
  return moved > 0;
}

// Each group evens out its own files, which evens out the cluster without the groups having to agree.
Result<size_t> Placer::even_out() {
  const auto& targets = placement_->targets();
  if (targets.empty()) return 0;
  const auto fullest =
      std::ranges::max_element(targets, {}, [](const auto& entry) { return entry.second.fill(); });
  const ServerId from = fullest->first;
  std::string cursor(1, static_cast<char>(loop_.random_below(256)));
  // A copy that went to a server with more than its share would only have to move again.
  double mean_fill = 0;
  for (const auto& [server, target] : targets)
    mean_fill += target.fill() / static_cast<double>(targets.size());
  const Judge helps = [&](const Places& places, uint64_t size) -> ServerId {
    const Placement::Target* to = placement_->target_for(places, from, size);
    const Places staying = without(places, from);
    if (to == nullptr || to->disk.owes_copies() || to->room(placement_->need_without(places, from)) <= size ||
        std::ranges::any_of(places, [&](ServerId server) { return placement_->is_absent(server); }))
      return 0;
    if (placement_->neighbours(to->server.id(), staying) > placement_->neighbours(from, staying)) return 0;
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
  return move_all(files, judge).size();
}

// Returns those that moved.
std::vector<uint64_t> Placer::move_all(std::span<const uint64_t> files, const Judge& judge) {
  std::vector<uint64_t> moved;
  std::ignore = parallel_for(loop_, files.size(), kMoveWidth, [&](size_t index) -> Result<void> {
    if (move(files[index], judge)) moved.push_back(files[index]);
    loop_.yield();
    return {};
  });
  return moved;
}

Result<void> Placer::move(uint64_t file, const Judge& judge) {
  const auto record = WICK_TRY(group_.query([&](View& view) { return read_record(view, file); }));
  const Content content = WICK_TRY(Content::parse(record.content()));
  const ServerId from = judge(content.places, record.size());
  if (from == 0) return fail(Code::unavailable);
  Placement::Target* to = placement_->target_for(content.places, from, record.size());
  const Need need = placement_->need_without(content.places, from);
  Result<void> moved = fail(Code::no_space);
  if (to != nullptr) {
    to->bytes += record.size();
    if (const auto old = placement_->targets().find(from); old != placement_->targets().end())
      old->second.bytes -= std::min(old->second.bytes, record.size());
    moved = change_holder(context_, group_, file, record, from, to->server, need);
  }
  if (!moved && moved.error().code == Code::no_space && need == Need::third_copy &&
      placement_->is_departing(from)) {
    proto::CatalogueCommand command;
    *command.mutable_move() = WICK_TRY(plan_drop(context_, file, record, from));
    WICK_TRY(commit_to_catalogue(group_, command));
    return {};
  }
  WICK_TRY(std::move(moved));
  ++loop_.counter("file_copies_moved_total");
  return {};
}

}  // namespace wick::files
