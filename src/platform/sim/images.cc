#include "platform/sim/images.h"

#include <algorithm>
#include <ranges>

#include "platform/sim/work_meter.h"

namespace wick::sim {
namespace {

constexpr uint64_t kSector = 512;
constexpr uint64_t kPage = 4096;
// A real store flushes by itself when its memory fills.
constexpr size_t kMostUnflushedBatches = 4096;

}  // namespace

void FileImage::write(uint64_t offset, std::string data) {
  // If this write is lost too, what is left is what the device had, and not what the cache showed.
  for (auto page = on_device_.lower_bound(offset / kPage * kPage);
       page != on_device_.end() && page->first < offset + data.size(); page = on_device_.erase(page)) {
    const uint64_t from = std::max(offset, page->first);
    const uint64_t to = std::min({offset + data.size(), page->first + page->second.size(), size()});
    if (from < to) put(from, std::string_view(page->second).substr(from - page->first, to - from));
  }
  std::string replaced = offset < bytes_.size() ? bytes_.substr(offset, data.size()) : "";
  unsynced_.push_back({offset, std::move(data), std::move(replaced), bytes_.size()});
  put(offset, *unsynced_.back().data);
}

void FileImage::truncate(uint64_t size) {
  on_device_.erase(on_device_.lower_bound(size), on_device_.end());
  unsynced_.push_back({size, std::nullopt, size < bytes_.size() ? bytes_.substr(size) : "", bytes_.size()});
  bytes_.resize(size);
}

void FileImage::make_durable(uint64_t changes) {
  for (; durable_ < changes && !unsynced_.empty(); ++durable_) unsynced_.pop_front();
}

void FileImage::crash(Random& random) {
  tear_unsynced(random);
  uncache(0, size());
}

void FileImage::fail_sync(Random& random) {
  const std::string cached = bytes_;
  tear_unsynced(random);
  bytes_.resize(cached.size());
  for (uint64_t page = 0; page < size(); page += kPage) {
    if (bytes_.compare(page, kPage, cached, page, kPage) != 0) on_device_[page] = bytes_.substr(page, kPage);
  }
  bytes_ = cached;
}

void FileImage::rot(uint64_t offset) {
  const uint64_t page = offset / kPage * kPage;
  on_device_.try_emplace(page, bytes_.substr(page, kPage)).first->second.at(offset - page) =
      static_cast<char>(~bytes_.at(offset));
}

void FileImage::uncache(uint64_t offset, uint64_t size) {
  for (auto page = on_device_.lower_bound(offset / kPage * kPage);
       page != on_device_.end() && page->first < std::min(offset + size, this->size());
       page = on_device_.erase(page))
    put(page->first, std::string_view(page->second).substr(0, this->size() - page->first));
}

std::string FileImage::on_device(uint64_t offset, uint64_t size) const {
  const uint64_t first = std::min(offset, this->size()) / kPage * kPage;
  std::string pages = bytes_.substr(first, offset - first + size);
  for (auto page = on_device_.lower_bound(first);
       page != on_device_.end() && page->first < first + pages.size(); ++page)
    page->second.copy(&pages[page->first - first], first + pages.size() - page->first);
  return pages.erase(0, offset - first);
}

void FileImage::tear_unsynced(Random& random) {
  for (const Change& change : unsynced_ | std::views::reverse) {
    bytes_.resize(change.old_size);
    put(change.offset, change.replaced);
  }
  for (const Change& change : unsynced_) {
    if (random.below(3) == 0) continue;
    if (!change.data) {
      bytes_.resize(change.offset);
    } else if (random.below(2) == 0) {
      put(change.offset, *change.data);
    } else {
      tear(change, random);
    }
  }
  make_durable(changes());
}

// Keeps a prefix of the write, or some of its sectors.
void FileImage::tear(const Change& change, Random& random) {
  const std::string_view data = *change.data;
  if (random.below(2) == 0) return put(change.offset, data.substr(0, random.below(data.size())));
  for (uint64_t at = 0; at < data.size();) {
    const uint64_t size = kSector - (change.offset + at) % kSector;
    if (random.below(2) == 0) put(change.offset + at, data.substr(at, size));
    at += size;
  }
}

void FileImage::flip_bit(Random& random) {
  if (bytes_.empty()) return;
  const uint64_t bit = random.below(bytes_.size() * 8);
  bytes_[bit / 8] = static_cast<char>(bytes_[bit / 8] ^ 1 << bit % 8);
}

void FileImage::put(uint64_t offset, std::string_view data) {
  if (data.empty()) return;
  if (bytes_.size() < offset) bytes_.resize(offset);
  bytes_.replace(offset, data.size(), data);
}

void StoreImage::write(std::span<const StoreChange> batch) {
  Undo& undo = undo_.emplace_back();
  for (const auto& [key, value] : batch) {
    undo.emplace_back(key, replace(key, value ? std::optional(Value{*value}) : std::nullopt));
  }
  if (undo_.size() > kMostUnflushedBatches) make_durable(durable_ + 1);
}

void StoreImage::make_durable(uint64_t changes) {
  const Unmetered undo;
  for (; durable_ < changes && !undo_.empty(); ++durable_) undo_.pop_front();
}

void StoreImage::crash(Random& random) {
  const size_t kept = random.below(2) == 0 ? 0 : random.below(undo_.size() + 1);
  for (; undo_.size() > kept; undo_.pop_back()) {
    for (auto& [key, value] : undo_.back() | std::views::reverse) replace(key, std::move(value));
  }
  make_durable(changes());
}

void StoreImage::flip_bit(Random& random) {
  Table& table = writable();
  if (!table.empty()) std::next(table.begin(), random.below(table.size()))->second.damaged = true;
}

// A real store copies nothing for its snapshots, so neither making nor freeing this counts as work.
std::shared_ptr<StoreImage::Table> StoreImage::copy_of(const Table& table) {
  const Unmetered copying;
  return {new Table(table), [](Table* copy) {
            const Unmetered freeing;
            delete copy;
          }};
}

StoreImage::Table& StoreImage::writable() {
  if (table_.use_count() > 1) table_ = copy_of(*table_);
  return *table_;
}

std::optional<StoreImage::Value> StoreImage::replace(const std::string& key, std::optional<Value> value) {
  Table& table = writable();
  std::optional<Value> old;
  auto place = table.lower_bound(key);
  if (place != table.end() && place->first == key) {
    old = std::move(place->second);
    size_ -= key.size() + old->bytes.size();
    place = table.erase(place);
  }
  if (value) {
    size_ += key.size() + value->bytes.size();
    table.emplace_hint(place, key, std::move(*value));
  }
  return old;
}

}  // namespace wick::sim
