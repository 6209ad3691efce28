#include "replica/storage/shared_store.h"

#include <spdlog/spdlog.h>

namespace wick::replica {
namespace {

constexpr size_t kAllUsers = size_t{1} << 30;
// Every scan passes over the waiting changes, so they are kept few.
constexpr size_t kWorthWriting = 1 << 20;
constexpr size_t kMostWaitingBytes = 8 << 20;
// Each change looks into two tables that are too large for the CPU's cache, so their slots are prefetched.
constexpr size_t kPrefetchAhead = 6;
constexpr Duration kLongestWait = 100ms;
constexpr Duration kSecondScrubAfter = 1min;
constexpr Duration kScrubEvery = 6h;

}  // namespace

Result<void> set_aside(Disk& disk, std::string_view name) {
  const std::string aside = std::string(name) + ".damaged";
  spdlog::error("{} is damaged: it is kept as {}, and its contents will be fetched from other servers", name,
                aside);
  if (auto removed = disk.remove(aside); !removed && removed.error().code != Code::not_found) return removed;
  return disk.rename(name, aside);
}

SharedStore::SharedStore(Loop& loop, Disk& disk, Reserve& reserve, size_t cache_bytes, Consent consent)
    : loop_(loop),
      disk_(disk),
      reserve_(reserve),
      consent_(std::move(consent)),
      users_(loop, kAllUsers),
      cache_(cache_bytes),
      gathered_(loop),
      work_(loop),
      progress_(loop),
      threads_(loop) {}

Result<void> SharedStore::open() {
  const auto try_to_open = [&] {
    return outlast_failure(loop_, disk_, consent_, [&]() -> Result<void> {
      store_ = WICK_TRY(disk_.open_store(kStoreFolder));
      return {};
    });
  };
  Result<void> opened = try_to_open();
  if (!opened && opened.error().code == Code::no_space) {
    reserve_.wait_out(opened.error());
    opened = try_to_open();
  }
  if (!opened && opened.error().code == Code::corrupt) {
    spdlog::error("the replicas' store cannot be opened: {}", opened.error().message);
    ++loop_.counter("replica_damaged_stores_total");
    WICK_TRY(set_aside(disk_, kStoreFolder));
    opened = try_to_open();
  }
  WICK_TRY(opened);
  threads_.spawn([this] {
    unless_damaged([&] { report_damage(await_bad_sector(loop_, disk_, *store_, consent_).message); });
  });
  threads_.spawn([this] { unless_damaged([&] { write_behind(); }); });
  threads_.spawn([this] { unless_damaged([&] { scrub(); }); });
  return {};
}

template <typename Operation>
auto SharedStore::insist(Operation operation) {
  check();
  const Semaphore::Held in_use = users_.acquire();
  while (!damaged_) {
    auto result = operation();
    if (result) return std::move(result).value();
    if (result.error().code == Code::corrupt) report_damage(result.error().message);
    reserve_.wait_out(result.error());
  }
  throw StoreDamaged();
}

std::optional<std::string> SharedStore::get_from(StoreReader& reader, std::string_view key) {
  return insist([&] { return reader.get(key); });
}

void SharedStore::scan_from(StoreReader& reader, std::string_view begin, std::string_view end,
                            const StoreReader::Visitor& visit) {
  std::string next(begin);
  insist([&] {
    return reader.scan(std::string(next), end, [&](std::string_view key, std::string_view value) {
      next.assign(key).push_back('\0');
      return visit(key, value);
    });
  });
}

std::optional<std::string> SharedStore::get(const HashedKey& key, bool gather) {
  check();
  Changes::Value value;
  if (cache_.get(key, value)) return value;
  const Changes::Value* changed = waiting_.find(key);
  if (changed == nullptr) changed = writing_.find(key);
  const uint64_t held = held_;
  value = changed != nullptr
              ? *changed
              : insist([&] { return gather ? gathered_.get(*store_, key.text) : store_->get(key.text); });
  // A write while this was waiting for the disk may have been to the same key.
  if (gather || held == held_) cache_.add(key, value);
  return value;
}

void SharedStore::scan(std::string_view begin, std::string_view end, const StoreReader::Visitor& visit) {
  check();
  std::vector<StoreChange> changed;
  waiting_.copy_range(begin, end, changed);
  writing_.copy_range(begin, end, changed);
  scan_with(changed, [&](const auto& visitor) { scan_from(*store_, begin, end, visitor); }, visit);
}

void SharedStore::check() const {
  if (damaged_) throw StoreDamaged();
}

void SharedStore::make_room() {
  progress_.wait_for([&] { return damaged_ || waiting_bytes_ < kMostWaitingBytes; });
  check();
}

void SharedStore::hold(StoreChange& change, uint64_t hash) {
  cache_.update({change.key, hash}, change.value);
  const size_t before = waiting_bytes_;
  waiting_bytes_ += sizeof change + change.key.size() + (change.value ? change.value->size() : 0);
  if (before == 0 || (before < kWorthWriting && waiting_bytes_ >= kWorthWriting)) work_.notify_all();
  waiting_.value_at(waiting_.place(std::move(change.key), hash)) = std::move(change.value);
  ++held_;
}

void SharedStore::write(Changes& changes) {
  make_room();
  for (size_t i = 0; i < changes.size(); ++i) {
    if (const size_t ahead = i + kPrefetchAhead; ahead < changes.size()) {
      cache_.prefetch(changes.hash_at(ahead));
      waiting_.prefetch(changes.hash_at(ahead));
    }
    hold(changes.all()[i], changes.hash_at(i));
  }
  changes.clear();
}

void SharedStore::write(std::vector<StoreChange> changes) {
  make_room();
  for (StoreChange& change : changes) hold(change, HashedKey(change.key).hash);
}

void SharedStore::write_behind() {
  while (true) {
    work_.wait_for([&] { return waiting_.size() > 0; });
    work_.wait_for([&] { return waiting_bytes_ >= kWorthWriting || needed_ > written_; },
                   loop_.now() + kLongestWait);
    const uint64_t held = held_;
    std::swap(waiting_, writing_);
    waiting_bytes_ = 0;
    progress_.notify_all();
    insist([&] { return store_->write(writing_.all()); });
    writing_.clear();
    written_ = held;
    loop_.counter("replica_key_cache_bytes") = static_cast<int64_t>(cache_.bytes());
    loop_.counter("replica_key_cache_keys") = static_cast<int64_t>(cache_.keys());
    progress_.notify_all();
  }
}

// A follower reads few of its keys, so damage could otherwise lie in wait until every copy had some.
void SharedStore::scrub() {
  for (Duration wait = kSecondScrubAfter;; loop_.sleep_for(std::exchange(wait, kScrubEvery))) {
    insist([&] { return store_->verify(); });
    scrubbed_ = true;
    ++loop_.counter("replica_store_scrubs_total");
  }
}

void SharedStore::drain() {
  const uint64_t needed = needed_ = held_;
  work_.notify_all();
  progress_.wait_for([&] { return damaged_ || written_ >= needed; });
  check();
}

void SharedStore::flush() {
  drain();
  insist([&] { return store_->flush(); });
}

std::unique_ptr<StoreReader> SharedStore::snapshot() {
  drain();
  return store_->snapshot();
}

void SharedStore::report_damage(std::string_view why) {
  if (!damaged_) spdlog::error("the replicas' store is damaged: {}", why);
  damaged_ = true;
  store_->abandon();
  progress_.notify_all();
  throw StoreDamaged();
}

void SharedStore::await_damage() {
  progress_.wait_for([&] { return damaged_; });
}

void SharedStore::replace() {
  ++loop_.counter("replica_damaged_stores_total");
  const Semaphore::Held alone = users_.acquire(kAllUsers);
  threads_.cancel();
  store_.reset();
  cache_.clear();
  waiting_.clear();
  writing_.clear();
  waiting_bytes_ = 0;
  written_ = held_;
  for (Result<void> done; !(done = set_aside(disk_, kStoreFolder)) && done.error().code != Code::not_found;) {
    reserve_.wait_out(done.error());
  }
  scrubbed_ = false;
  for (Result<void> done; !(done = open());) reserve_.wait_out(done.error());
  damaged_ = false;
}

}  // namespace wick::replica
