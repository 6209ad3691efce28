#include "servers/storage/shelves.h"

namespace wick::files {
namespace {

constexpr Duration kLookWait = 2s;

bool is_open(const ShelfPointer& shelf) { return shelf->store.is_open(); }

// The server's own folder is not watched, and is taken to be on flash.
Duration expected_wait(const Shelf& shelf) {
  if (shelf.disk) return shelf.disk->expected_wait();
  return shelf.store.stalled() ? Duration(1s) : Duration(1ms);
}

}  // namespace

void Shelves::add(ShelfPointer shelf) {
  shelf->number = ++added_;
  all_.push_back(std::move(shelf));
  changed_.notify_all();
}

void Shelves::remove(const ShelfPointer& shelf) {
  past_changes_ += shelf->store.openings() + 1;
  std::erase(all_, shelf);
  changed_.notify_all();
}

std::shared_ptr<void> Shelves::expect_more() {
  ++expected_;
  return {this, [this](void*) {
            --expected_;
            changed_.notify_all();
          }};
}

bool Shelves::is_settled() const { return expected_ == 0 && std::ranges::all_of(all_, is_open); }

Result<void> Shelves::settle() {
  if (is_settled()) return {};
  changed_.wait_for([&] { return expected_ == 0; }, loop_.now() + kLookWait);
  for (const ShelfPointer& shelf : all()) WICK_TRY(shelf->store.access());
  return is_settled() ? Result<void>() : still_reading();
}

Result<std::vector<ShelfPointer>> Shelves::open() {
  const Result<void> settled = std::ranges::any_of(all_, is_open) ? Result<void>() : settle();
  std::vector<ShelfPointer> found;
  found.reserve(all_.size());
  std::ranges::copy_if(all_, std::back_inserter(found), is_open);
  if (!found.empty()) return found;
  return settled ? fail(Code::unavailable, "a server has no disk that works") : fail(settled.error());
}

uint64_t Shelves::changes() const {
  uint64_t count = past_changes_;
  for (const ShelfPointer& shelf : all_) count += shelf->store.openings();
  return count;
}

void Shelves::attend_each(const std::function<void(Shelf&)>& body) {
  Threads threads(loop_);
  for (std::vector<ShelfPointer> attended;; changed_.wait()) {
    for (const ShelfPointer& shelf : all_) {
      if (std::ranges::count(attended, shelf) == 0) threads.spawn([&body, shelf] { body(*shelf); });
    }
    attended = all_;
  }
}

// Drawing by room fills unequal disks together. Drawing twice keeps files off a busy or slow one, and does
// not send them all to the one that is idlest.
ShelfPointer Shelves::choose(uint64_t bytes, Need need) {
  const auto weight = [&](const ShelfPointer& shelf) {
    return shelf->takes(bytes, need) ? shelf->store.room(need) : 0;
  };
  uint64_t total = 0;
  for (const ShelfPointer& shelf : all_) total += weight(shelf);
  if (total == 0) return nullptr;
  if (all_.size() == 1) return all_.front();
  const auto draw = [&] {
    auto shelf = all_.begin();
    for (uint64_t left = loop_.random_below(total); left >= weight(*shelf); ++shelf) left -= weight(*shelf);
    return *shelf;
  };
  const ShelfPointer first = draw();
  const ShelfPointer second = draw();
  return 3 * expected_wait(*second) < 2 * expected_wait(*first) ? second : first;
}

Result<ShelfPointer> Shelves::choose_any(uint64_t bytes, Need need) {
  std::vector<ShelfPointer> others = WICK_TRY(open());
  if (ShelfPointer chosen = choose(bytes, need)) return chosen;
  std::erase_if(others, [](const ShelfPointer& shelf) { return shelf->retiring; });
  if (others.empty()) return fail(Code::no_space, "all of a server's disks are retiring");
  return std::ranges::max(others, {}, [&](const ShelfPointer& shelf) {
    return std::pair(shelf->offers_room(), shelf->store.room(need));
  });
}

std::vector<ShelfPointer> Shelves::one_of_each_device() const {
  std::vector<ShelfPointer> found;
  std::set<uint64_t> devices;
  for (const ShelfPointer& shelf : all_) {
    const uint64_t device = shelf->store.measured().device;
    if (shelf->offers_room() && (device == 0 || devices.insert(device).second)) found.push_back(shelf);
  }
  return found;
}

// A watched disk may hang, so it is measured by whoever watches it.
Result<DiskSpace> Shelves::space() {
  DiskSpace together;
  for (const ShelfPointer& shelf : one_of_each_device()) {
    const DiskSpace space = shelf->disk ? shelf->store.last_space() : WICK_TRY(shelf->store.space());
    together = {together.total + space.total, together.free + space.free};
  }
  return together;
}

uint64_t Shelves::most_room(Need need) const {
  uint64_t most = 0;
  for (const ShelfPointer& shelf : all_) {
    if (shelf->offers_room()) most = std::max(most, shelf->store.room(need));
  }
  return most;
}

uint64_t Shelves::largest_capacity() const {
  uint64_t most = 0;
  for (const ShelfPointer& shelf : all_) most = std::max(most, shelf->retiring ? 0 : shelf->store.capacity());
  return most;
}

uint64_t Shelves::stored() const {
  uint64_t together = 0;
  for (const ShelfPointer& shelf : all_) together += shelf->retiring ? 0 : shelf->store.stored();
  return together;
}

uint64_t Shelves::excess() const {
  uint64_t together = 0;
  for (const ShelfPointer& shelf : one_of_each_device()) together += shelf->store.excess();
  return together;
}

bool Shelves::owes_copies() const {
  return std::ranges::any_of(all_, [](const ShelfPointer& shelf) { return shelf->store.owes_copies(); });
}

bool Shelves::stalled() const {
  return std::ranges::all_of(all_, [](const ShelfPointer& shelf) { return shelf->store.stalled(); });
}

// One disk's queue must not make a reader wait for another that has stopped.
bool Shelves::has_queue() const {
  return std::ranges::any_of(all_, [](const ShelfPointer& shelf) { return shelf->store.has_queue(); }) &&
         std::ranges::none_of(all_, &Shelf::is_suspect);
}

}  // namespace wick::files
