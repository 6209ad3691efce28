#include "servers/storage/disk_bays.h"

#include <spdlog/spdlog.h>

#include "platform/encoding.h"
#include "servers/storage/disk_witness.h"

namespace wick::files {
namespace {

using proto::DiskState;

constexpr Duration kLookEvery = 1s;
constexpr int kMostWaitsForAFirstLook = 30;
// Each loss makes the server begin its repair again, so a disk that keeps failing is tried less and less.
constexpr Duration kLongestRest = 1h;
constexpr int kRestFactor = 4;
// The second covers the commit of a file that had only just been stored at the first.
constexpr int kRecordsAfterAChange = 2;

std::string index_file(DiskId id) { return to_hex(big_endian(id)); }

DiskState::State state_for(const Error& trouble) {
  if (trouble.code == Code::not_found) return DiskState::MISSING;
  return trouble.code == Code::denied ? DiskState::FOREIGN : DiskState::FAILED;
}

// The compactor removes the volumes once nothing in them is needed.
bool is_empty(const Shelf& shelf) {
  return shelf.store.is_open() && !shelf.store.in_doubt() && shelf.store.stored() == 0;
}

}  // namespace

DiskBays::DiskBays(ServerContext& context, Shelves& shelves, DiskSource source, std::function<void()> on_loss)
    : context_(context), shelves_(shelves), source_(std::move(source)), on_loss_(std::move(on_loss)) {
  threads_.spawn(
      [this, first_list = shelves_.expect_more()]() mutable { keep_following(std::move(first_list)); });
}

// While the list cannot be read, the disks stay as they are.
void DiskBays::keep_following(std::shared_ptr<void> first_list) {
  for (std::string last_error;; loop_.sleep_for(kLookEvery)) {
    const Result<void> followed = follow_list();
    if (followed) first_list.reset();
    const std::string error = followed ? "" : followed.error().message;
    if (std::exchange(last_error, error) != error && !followed)
      spdlog::error("cannot read the list of disks: {}", error);
    for (Bay& bay : bays_) {
      if (bay.first_look && ++bay.waits_for_first_look > kMostWaitsForAFirstLook)
        note_trouble(bay, {Code::timeout, "it does not answer"});
    }
    if (followed && may_have_unused_indexes_) std::ignore = remove_unused_indexes();
  }
}

Result<void> DiskBays::follow_list() {
  const DiskList list = WICK_TRY(source_.list());
  std::vector<std::string> paths = list.disks;
  std::ranges::copy(list.retiring, std::back_inserter(paths));
  if (paths.size() - std::ranges::count(paths, kOwnFolder) > kMostDisks) return too_many_disks();
  for (Bay& bay : bays_) bay.listed &= !bay.superseded;
  for (const std::string& path : paths) {
    if (std::ranges::any_of(bays_, [&](const Bay& bay) { return bay.listed && bay.path == path; })) continue;
    const auto bay = bays_.insert(bays_.end(), {.path = path, .first_look = shelves_.expect_more()});
    threads_.spawn([this, bay] {
      attend(*bay);
      bays_.erase(bay);
      may_have_unused_indexes_ = true;
    });
  }
  for (Bay& bay : bays_) {
    bay.listed &= std::ranges::count(paths, bay.path) > 0;
    bay.retiring = std::ranges::count(list.retiring, bay.path) > 0;
    if (bay.shelf) bay.shelf->retiring = bay.retiring || !bay.listed;
  }
  count_absentees();
  return {};
}

void DiskBays::note_trouble(Bay& bay, const Error& trouble) {
  if (!bay.trouble || bay.trouble->code != trouble.code)
    spdlog::error("the disk {} is out of use: {}", bay.path, trouble.message);
  bay.trouble = trouble;
  bay.first_look.reset();
  count_absentees();
}

void DiskBays::count_absentees() {
  shelves_.set_absentees(
      std::ranges::any_of(bays_, [](const Bay& bay) { return bay.listed && bay.trouble; }));
}

// Any bay that has no shelf may get the disk of any index.
Result<void> DiskBays::remove_unused_indexes() {
  const auto all_known = [&] {
    return std::ranges::all_of(bays_, [](const Bay& bay) { return !!bay.shelf; });
  };
  if (!all_known()) return {};
  const Semaphore::Held turn = indexes_.acquire();
  for (const std::string& name : WICK_TRY(context_.disk.list(kIndexFolder))) {
    if (!all_known()) return {};
    if (std::ranges::none_of(bays_, [&](const Bay& bay) { return index_file(*bay.id) == name; }))
      WICK_TRY(context_.disk.remove(fmt::format("{}/{}", kIndexFolder, name)));
  }
  may_have_unused_indexes_ = false;
  return {};
}

// Linux cannot take back a call to a disk that hangs, so the bay is left to it, and the path gets a new one.
void DiskBays::watch_for_another_disk(Bay& bay) {
  const uint64_t mount = source_.mount_of(bay.path);
  do {
    loop_.sleep_for(kLookEvery);
  } while (bay.shelf || source_.mount_of(bay.path) == mount);
  bay.superseded = !bay.shelf;
}

void DiskBays::attend(Bay& bay) {
  while (bay.listed) {
    const Instant started = loop_.now();
    Threads watching(loop_);
    watching.spawn([&] { watch_for_another_disk(bay); });
    const Result<void> used = use_disk(bay);
    watching.cancel();
    const std::optional<DiskId> id = std::exchange(bay.id, std::nullopt);
    if (used) continue;
    note_trouble(bay, used.error());
    if (id && state_for(used.error()) == DiskState::FAILED) {
      const bool again = std::exchange(bay.failed, id) == id && loop_.now() < started + kLongestRest;
      bay.rest = again ? std::min(kRestFactor * bay.rest, kLongestRest) : kLookEvery;
      bay.failed_at = loop_.now();
    }
    loop_.sleep_for(kLookEvery);
  }
}

// Returns once the bay is no longer listed, or with the reason why its disk cannot be used.
Result<void> DiskBays::use_disk(Bay& bay) {
  const auto claim = [&](DiskId id) -> Result<void> {
    const Semaphore::Held turn = indexes_.acquire();
    if (const auto twin = std::ranges::find(bays_, std::optional(id), &Bay::id); twin != bays_.end())
      return fail(Code::denied, "it has the same label as " + twin->path);
    bay.id = id;
    may_have_unused_indexes_ = true;
    return {};
  };
  if (bay.path == kOwnFolder) {
    WICK_TRY(claim(0));
    return use_shelf(bay, nullptr, std::string(ChunkIndex::kName));
  }
  std::shared_ptr<Disk> plain = WICK_TRY(source_.open(bay.path));
  const Bytes label = WICK_TRY(read_label(*plain));
  const DiskId id = WICK_TRY(identify_disk(*plain, label, context_.keys, context_.self));
  if (id == bay.failed && loop_.now() < bay.failed_at + bay.rest)
    return state_for(*bay.trouble) == DiskState::FAILED ? fail(*bay.trouble)
                                                        : fail(Code::io, "it keeps failing");
  if (const Result<void> tested = plain->self_test(); !tested && tested.error().code != Code::no_space)
    return tested;
  if (!bay.listed) return {};
  WICK_TRY(claim(id));
  const auto disk =
      std::make_shared<WatchedDisk>(loop_, std::move(plain), [label](Disk& now) -> Result<void> {
        if (WICK_TRY(read_label(now)).view() == label.view()) return {};
        return fail(Code::not_found, "another disk has taken its place");
      });
  const Result<void> used = use_shelf(bay, disk, fmt::format("{}/{}", kIndexFolder, index_file(id)));
  disk->let_go();
  return used;
}

Result<void> DiskBays::use_shelf(Bay& bay, const std::shared_ptr<WatchedDisk>& disk, std::string index_name) {
  const auto shelf = std::make_shared<Shelf>(loop_, disk, context_.disk, std::move(index_name), context_.keys,
                                             context_.self);
  shelf->retiring = bay.retiring;
  shelves_.add(bay.shelf = shelf);
  bay.trouble.reset();
  bay.first_look.reset();
  count_absentees();

  // Progress is recorded only for a while after the disk's contents have changed, so an idle disk rests.
  uint64_t stored = 0;
  int records_due = 0;
  const auto bear_witness = [&] {
    if (!shelf->has_shown_points && !show_points(context_, *disk)) return;
    shelf->has_shown_points = true;
    if (std::exchange(stored, shelf->store.stored()) != shelf->store.stored())
      records_due = kRecordsAfterAChange;
    if (records_due > 0 && record_progress(context_, *disk, source_.progress())) --records_due;
  };
  Threads measuring(loop_);
  Threads witnessing(loop_);
  Result<void> health;
  for (uint64_t upsets = 0; bay.listed && health;) {
    loop_.sleep_for(kLookEvery);
    if (std::exchange(upsets, shelf->store.upsets()) != shelf->store.upsets()) on_loss_();
    if (!disk) continue;
    // The audit waits for a disk that is opening, so one that cannot be opened must go.
    health = disk->examine();
    if (health && !shelf->store.loaded()) health = fail(Code::io, shelf->store.loaded().error().message);
    if (disk->take_refusal()) shelf->note_refusal(kSectorSize);
    if (health && measuring.size() == 0) measuring.spawn([&] { std::ignore = shelf->store.space(); });
    if (health && witnessing.size() == 0) witnessing.spawn(bear_witness);
  }

  shelves_.remove(std::exchange(bay.shelf, nullptr));
  if (!health) {
    note_trouble(bay, health.error());
    ++loop_.counter("file_disks_lost_total");
  }
  if (disk) disk->give_up();
  on_loss_();
  shelf->store.close();
  return health;
}

Result<std::vector<DiskState>> DiskBays::states() {
  std::vector<DiskState> states;
  std::vector<ShelfPointer> shelves;
  for (const Bay& bay : bays_) {
    if (!bay.listed && (bay.trouble || !bay.id)) continue;
    DiskState& state = states.emplace_back();
    shelves.push_back(bay.shelf);
    state.set_path(bay.path);
    state.set_id(bay.id.value_or(0));
    state.set_state(bay.listed ? DiskState::OPENING : DiskState::EMPTIED);
    if (!bay.trouble) continue;
    state.set_state(state_for(*bay.trouble));
    state.set_trouble(bay.trouble->message);
  }
  // The bays may change from here on, since this blocks.
  for (size_t index = 0; index < states.size(); ++index) {
    if (!shelves[index]) continue;
    Shelf& shelf = *shelves[index];
    DiskState& state = states[index];
    if (!shelf.disk) WICK_TRY(shelf.store.space());
    state.set_total(shelf.store.measured().total);
    state.set_free(shelf.store.measured().free);
    state.set_stored(shelf.store.stored());
    state.set_device(shelf.store.measured().device);
    if (shelf.retiring) {
      state.set_state(is_empty(shelf) ? DiskState::EMPTIED : DiskState::RETIRING);
    } else if (shelf.store.is_open()) {
      state.set_state(shelf.is_suspect() || shelf.refuses_writes() ? DiskState::SUSPECT : DiskState::WORKING);
    }
  }
  return states;
}

}  // namespace wick::files
