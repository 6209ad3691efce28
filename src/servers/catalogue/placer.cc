#include "servers/catalogue/placer.h"

#include "client/locate/locator.h"
#include "servers/catalogue/departures.h"
#include "servers/catalogue/file_table.h"
#include "servers/catalogue/renewal.h"

namespace wick::files {
namespace {

constexpr Duration kRest = 2s;
constexpr int kRestFactor = 10;
constexpr size_t kPage = 512;
constexpr size_t kFilesBetweenLooks = 4096;
// Twelve groups at this width give each disk enough to write in large batches.
constexpr size_t kWidthForADisk = 4;
constexpr size_t kLeastWidth = 16;
constexpr size_t kMostWidth = 512;
// This is well within the life of a third copy's receipt.
constexpr Duration kCommitEvery = 1500ms;

// Evening out ends when the emptiest server is this close to the fullest.
constexpr double kEvenShare = 0.04;

}  // namespace

void Placer::run() {
  while (true) {
    looked_at_ = loop_.now();
    const bool moved = round().value_or(false);
    // Files that cannot be moved must not be scanned over and over.
    loop_.sleep_for(moved ? 10ms
                          : std::clamp<Duration>(kRestFactor * (loop_.now() - looked_at_), kRest, 30s));
  }
}

Result<proto::HolderTotals> Placer::look() {
  auto totals =
      WICK_TRY(group_.query([](View& view) -> Result<proto::HolderTotals> { return holder_totals(view); }));

  WICK_TRY(learn_departures(group_, departures_in(*context_.session.locator().known())));
  placement_.emplace(context_, survey_, totals);
  looked_at_ = loop_.now();
  return totals;
}

Result<proto::Surplus> Placer::relieve(const proto::Surplus& surplus) {
  if (std::cmp_greater(surplus.files_size(), kPage))
    return fail(Code::too_large, "too many files in one call");
  WICK_TRY(look());
  const std::vector<uint64_t> files = move_all(
      {surplus.files().data(), static_cast<size_t>(surplus.files_size())},
      [&](const Places& places, uint64_t) {
        return std::ranges::count(places, surplus.server()) > 0 ? surplus.server() : 0;
      },
      surplus.may_drop() ? Motive::disk_leaves : Motive::safety);
  proto::Surplus moved;
  moved.mutable_files()->Add(files.begin(), files.end());
  return moved;
}

// Returns whether it moved anything.
Result<bool> Placer::round() {
  const proto::HolderTotals totals = WICK_TRY(look());
  const Judge any = [&](const Places& places, uint64_t size) { return placement_->misplaced(places, size); };
  const Judge urgent = [&](const Places& places, uint64_t size) {
    return placement_->is_near_loss(places) ? any(places, size) : 0;
  };
  const bool some_are_misplaced = std::ranges::any_of(
      totals.totals(), [&](const proto::HolderTotal& total) { return any(places_of(total), 0) != 0; });
  const uint64_t near_loss = count_near_loss(totals);
  size_t moved = near_loss > 0 ? WICK_TRY(sweep(urgent, near_loss)) : 0;
  if (moved == 0 && some_are_misplaced) moved = WICK_TRY(sweep(any, near_loss));
  if (moved == 0 && (evening_ || survey_.is_uneven())) moved = WICK_TRY(even_out());
  evening_ = moved > 0 && !some_are_misplaced;
  return moved > 0;
}

uint64_t Placer::count_near_loss(const proto::HolderTotals& totals) {
  uint64_t count = 0;
  for (const proto::HolderTotal& total : totals.totals()) {
    const Places places = places_of(total);
    if (placement_->is_near_loss(places) && placement_->misplaced(places, 0) != 0) count += total.files();
  }
  return count;
}

// Goes through the files in the order in which they were saved, which is about that of their volumes. It ends
// early if more files come near to loss.
Result<size_t> Placer::sweep(const Judge& judge, uint64_t near_loss) {
  size_t moved = 0;
  std::vector<uint64_t> files;
  for (uint64_t after = 0;; loop_.yield()) {
    const FileRecords page = WICK_TRY(
        group_.query([&](View& view) -> Result<FileRecords> { return records_after(view, after, kPage); }));
    for (const auto& [file, record] : page) {
      const Result<Content> content = Content::parse(record.content());
      if (content && !record.carried() && judge(content->places, record.size()) != 0) files.push_back(file);
      after = file;
    }
    if (!page.empty() && files.size() < kFilesBetweenLooks) continue;
    moved += move_all(std::exchange(files, {}), judge, Motive::safety).size();
    if (page.empty() || count_near_loss(WICK_TRY(look())) > near_loss) return moved;
  }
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
    if (to == nullptr || to->disk.owes_copies() || to->room(Need::third_copy) <= size ||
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
  return move_all(files, judge, Motive::evenness).size();
}

// Returns those that moved.
std::vector<uint64_t> Placer::move_all(std::span<const uint64_t> files, const Judge& judge, Motive motive) {
  size_t disks = 0;
  for (const auto& [server, target] : placement_->targets()) disks += target.disk.disks();
  const size_t width = std::clamp(disks * kWidthForADisk, kLeastWidth, kMostWidth);
  proto::CopyMoves prepared;
  Threads copying(loop_);
  copying.spawn([&] {
    std::ignore = parallel_for(loop_, files.size(), width, [&](size_t index) -> Result<void> {
      if (Result<proto::CopyMove> move = prepare_move(files[index], judge, motive))
        *prepared.add_moves() = std::move(*move);
      loop_.yield();
      return {};
    });
  });
  std::vector<uint64_t> moved;
  for (bool ended = false; !ended;) {
    ended = copying.join(loop_.now() + kCommitEvery);
    const proto::CopyMoves moves = std::exchange(prepared, {});
    std::vector<uint64_t> refused = commit_moves(group_, moves);
    std::ranges::sort(refused);
    for (const proto::CopyMove& move : moves.moves()) {
      if (std::ranges::binary_search(refused, move.file())) continue;
      moved.push_back(move.file());
      loop_.counter("file_copies_moved_total") += move.has_to() ? 1 : 0;
    }
  }
  return moved;
}

Result<proto::CopyMove> Placer::prepare_move(uint64_t file, const Judge& judge, Motive motive) {
  const auto record = WICK_TRY(group_.query([&](View& view) { return read_record(view, file); }));
  const Content content = WICK_TRY(Content::parse(record.content()));
  const ServerId from = judge(content.places, record.size());
  if (from == 0) return fail(Code::unavailable);
  Placement::Target* to = placement_->target_for(content.places, from, record.size());
  const Need need =
      motive == Motive::evenness ? Need::third_copy : placement_->need_without(content.places, from);
  Result<proto::CopyMove> moved = fail(Code::no_space);
  if (to != nullptr) {
    to->bytes += record.size();
    if (const auto old = placement_->targets().find(from); old != placement_->targets().end())
      old->second.bytes -= std::min(old->second.bytes, record.size());
    moved = placement_->copy_to(*to, file, record, need);
    if (moved) moved->set_from(from);
  }
  if (!moved && moved.error().code == Code::no_space && need == Need::third_copy &&
      (motive == Motive::disk_leaves || placement_->is_departing(from))) {
    return plan_drop(context_, file, record, from);
  }
  return moved;
}

}  // namespace wick::files
