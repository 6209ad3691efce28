#include "platform/sim/memory_disk.h"

#include <algorithm>
#include <set>
#include <system_error>

#include "platform/sim/work_meter.h"

namespace wick::sim {
namespace {

constexpr Duration kAccessTime = 40us;
constexpr Duration kSyncTime = 400us;
constexpr Duration kFlushTime = 3ms;
constexpr uint64_t kDefaultCapacity = uint64_t{1} << 40;
constexpr size_t kLargeBatch = 32;
constexpr double kReadMissChance = 0.02;
constexpr double kWriteStallChance = 0.005;

Duration time_to_move(uint64_t bytes) { return Duration(bytes / 2); }  // 2 GB/s.

std::unexpected<Error> pool_is_full() { return fail(Code::no_space, "the disk's pool is full"); }

std::string as_folder(std::string_view name) {
  return std::string(name) + (name.empty() || name.ends_with('/') ? "" : "/");
}

}  // namespace

class MemoryDisk::OpenFile final : public DiskFile {
 public:
  OpenFile(MemoryDisk& disk, std::string_view name, std::shared_ptr<FileImage> image)
      : disk_(disk), name_(name), image_(std::move(image)) {}

  uint64_t size() const override { return image_->bytes().size(); }

  Result<Bytes> read(uint64_t offset, size_t count, DiskPriority /*priority*/) override {
    WICK_TRY(disk_.require_working());
    Bytes bytes(image_->bytes().substr(std::min(offset, size()), count));
    disk_.take_time(kAccessTime + time_to_move(bytes.size()));
    return bytes;
  }

  Result<Bytes> read_device(uint64_t offset, size_t count, DiskPriority /*priority*/) override {
    WICK_TRY(disk_.require_working());
    Bytes bytes(image_->on_device(offset, count));
    disk_.take_time(kAccessTime + time_to_move(bytes.size()));
    return bytes;
  }

  std::weak_ptr<const FilePages> pages() override {
    if (!pages_) pages_ = std::make_shared<Pages>(*this);
    return pages_;
  }

  Result<void> write(uint64_t offset, std::span<const Bytes> pieces, bool then_sync,
                     DiskPriority /*priority*/) override {
    WICK_TRY(disk_.require_working());
    std::string data;
    for (const Bytes& piece : pieces) data += piece.view();
    const uint64_t count = data.size();
    if (offset + count > size()) WICK_TRY(disk_.need_space(offset + count - size()));
    image_->write(offset, std::move(data));
    if (then_sync) return sync_taking(kSyncTime + time_to_move(count));
    disk_.take_time(kAccessTime + time_to_move(count));
    return {};
  }

  Result<void> sync() override { return sync_taking(kSyncTime); }

  Result<void> truncate(uint64_t new_size) override {
    image_->truncate(new_size);
    disk_.take_time(kAccessTime);
    return {};
  }

  void uncache(uint64_t offset, uint64_t count) override { image_->uncache(offset, count); }

  Result<bool> has_its_name() override {
    const auto named = disk_.images_.find(name_);
    return named != disk_.images_.end() && std::get_if<FileImage>(named->second.get()) == image_.get();
  }

 private:
  // A disk that has been made slow or broken has nothing in memory.
  struct Pages final : FilePages {
    explicit Pages(const OpenFile& file) : file(file) {}

    std::optional<Bytes> read(uint64_t offset, size_t count) const override {
      const MemoryDisk& disk = file.disk_;
      if (disk.broken_ || disk.delay_ > 0ns || disk.loop_.now() < disk.stalled_until_ ||
          offset + count > file.size())
        return std::nullopt;
      return Bytes(file.image_->bytes().substr(offset, count));
    }

    const OpenFile& file;
  };

  Result<void> sync_taking(Duration time) {
    const uint64_t changes = image_->changes();
    disk_.take_time(time);
    WICK_TRY(disk_.require_working());
    if (disk_.pool_full_ && !image_->is_synced()) {
      image_->fail_sync(disk_.random_);
      return pool_is_full();
    }
    image_->make_durable(changes);
    if (!WICK_TRY(has_its_name())) return fail(Code::io, name_ + " was removed or replaced while in use");
    return {};
  }

  MemoryDisk& disk_;
  std::string name_;
  std::shared_ptr<FileImage> image_;
  std::shared_ptr<Pages> pages_;
};

class MemoryDisk::Reader final : public StoreReader {
 public:
  Reader(MemoryDisk& disk, std::shared_ptr<const StoreImage::Table> table)
      : disk_(disk), table_(std::move(table)) {}

  Result<std::optional<std::string>> get(std::string_view key) override {
    Result<std::optional<std::string>> result;
    if (const auto found = table_->find(key); found != table_->end()) {
      if (found->second.damaged) return damaged();
      result = found->second.bytes;
    }
    sometimes_miss();
    return result;
  }

  Result<void> scan(std::string_view begin, std::string_view end, const Visitor& visit) override {
    sometimes_miss();
    for (auto at = table_->lower_bound(begin); at != table_->end() && at->first < end; ++at) {
      if (at->second.damaged) return damaged();
      if (!visit(at->first, at->second.bytes)) break;
    }
    return {};
  }

 private:
  static std::unexpected<Error> damaged() { return fail(Code::corrupt, "a block of the store is damaged"); }

  void sometimes_miss() {
    if (disk_.random_.chance(kReadMissChance)) disk_.take_time(kAccessTime);
  }

  MemoryDisk& disk_;
  std::shared_ptr<const StoreImage::Table> table_;
};

class MemoryDisk::OpenStore final : public Store {
 public:
  OpenStore(MemoryDisk& disk, std::shared_ptr<StoreImage> image) : disk_(disk), image_(std::move(image)) {}
  ~OpenStore() override { image_->crash(disk_.random_); }

  Result<std::optional<std::string>> get(std::string_view key) override { return reader().get(key); }

  Result<void> scan(std::string_view begin, std::string_view end, const Visitor& visit) override {
    return reader().scan(begin, end, visit);
  }

  Result<std::vector<std::optional<std::string>>> get_all(std::span<const std::string> keys) override {
    disk_.take_time(kAccessTime);
    std::vector<std::optional<std::string>> values;
    for (const std::string& key : keys) values.push_back(WICK_TRY(get(key)));
    return values;
  }

  Result<void> write(std::span<const StoreChange> batch) override {
    if (batch.size() > kLargeBatch) disk_.take_time(kAccessTime);
    {
      // The write is not metered, because on Linux a large batch is written off the loop. The work of
      // building it has been counted.
      const Unmetered by_the_store;
      image_->write(batch);
    }
    if (disk_.random_.chance(kWriteStallChance)) disk_.take_time(kSyncTime);
    return {};
  }

  Result<void> flush() override {
    WICK_TRY(disk_.need_space(0));
    const uint64_t changes = image_->changes();
    disk_.take_time(kFlushTime);
    image_->make_durable(changes);
    return {};
  }

  Result<void> verify() override {
    const std::string end = image_->table()->empty() ? "" : image_->table()->rbegin()->first + '\0';
    return scan({}, end, [](std::string_view, std::string_view) { return true; });
  }

  Result<void> reread() override { return {}; }
  void abandon() override {}

  std::unique_ptr<StoreReader> snapshot() override { return std::make_unique<Reader>(reader()); }

 private:
  Reader reader() { return {disk_, image_->table()}; }

  MemoryDisk& disk_;
  std::shared_ptr<StoreImage> image_;
};

template <typename Kind>
Result<std::shared_ptr<Kind>> MemoryDisk::open(std::string_view name) {
  take_time(images_.contains(name) ? kAccessTime : kSyncTime);
  auto& image = images_[std::string(name)];
  if (!image) image = std::make_shared<Image>(Kind());
  Kind* const kind = std::get_if<Kind>(image.get());
  if (kind == nullptr) return fail(Code::io, std::string(name) + " is not of the kind asked for");
  return std::shared_ptr<Kind>(image, kind);
}

Result<std::unique_ptr<DiskFile>> MemoryDisk::open_file(std::string_view name) {
  auto image = WICK_TRY(open<FileImage>(name));
  return std::make_unique<OpenFile>(*this, name, std::move(image));
}

Result<std::unique_ptr<Store>> MemoryDisk::open_store(std::string_view name) {
  auto image = WICK_TRY(open<StoreImage>(name));
  return std::make_unique<OpenStore>(*this, std::move(image));
}

Result<std::vector<std::string>> MemoryDisk::list(std::string_view folder) {
  take_time(kAccessTime);
  const size_t start = as_folder(folder).size();
  std::set<std::string> names;
  for (const std::string& name : names_at(folder)) {
    if (name.size() > start) names.insert(name.substr(start, name.find('/', start) - start));
  }
  return std::vector(names.begin(), names.end());
}

Result<void> MemoryDisk::rename(std::string_view from, std::string_view to) {
  const std::vector<std::string> names = names_at(from);
  if (names.empty()) return fail(Code::not_found, std::string(from) + " does not exist");
  if (from == to) return {};
  for (const std::string& name : names_at(to)) images_.erase(name);
  for (const std::string& name : names) {
    images_[std::string(to) + name.substr(from.size())] = std::move(images_.extract(name).mapped());
  }
  take_time(kSyncTime);
  return {};
}

Result<void> MemoryDisk::remove(std::string_view name) {
  for (const std::string& each : names_at(name)) images_.erase(each);
  take_time(kSyncTime);
  return {};
}

Result<DiskSpace> MemoryDisk::space(std::string_view /*folder*/) {
  const uint64_t total = capacity_.value_or(kDefaultCapacity);
  return DiskSpace{total, total - std::min(total, used())};
}

Result<void> MemoryDisk::self_test() {
  take_time(kSyncTime);
  WICK_TRY(require_working());
  return pool_full_ ? pool_is_full() : Result<void>();
}

Result<void> MemoryDisk::require_working() const {
  if (broken_) return fail(Code::io, std::generic_category().message(EIO));
  return {};
}

void MemoryDisk::lose_power() {
  for (const auto& [name, image] : images_) std::visit([this](auto& kind) { kind.crash(random_); }, *image);
}

void MemoryDisk::flip_bits(std::string_view name_prefix, int count) {
  std::vector<Image*> targets;
  for (const auto& [name, image] : images_) {
    const bool empty = std::visit([](const auto& kind) { return kind.size() == 0; }, *image);
    if (name.starts_with(name_prefix) && !empty) targets.push_back(image.get());
  }
  for (int i = 0; i < count && !targets.empty(); ++i) {
    std::visit([this](auto& kind) { kind.flip_bit(random_); }, *targets[random_.below(targets.size())]);
  }
}

int MemoryDisk::rot(std::string_view bytes) {
  int places = 0;
  for (const auto& [name, image] : images_) {
    FileImage* const file = std::get_if<FileImage>(image.get());
    if (file == nullptr) continue;
    for (size_t at = file->bytes().find(bytes); at < file->size(); at = file->bytes().find(bytes, at + 1)) {
      file->rot(at);
      ++places;
    }
  }
  return places;
}

MemoryDisk::Images MemoryDisk::copy_of(const Images& images) {
  Images copy;
  for (const auto& [name, image] : images) copy[name] = std::make_shared<Image>(*image);
  return copy;
}

std::vector<std::string> MemoryDisk::names_at(std::string_view name) const {
  std::vector<std::string> names;
  if (images_.contains(name)) names.emplace_back(name);
  const std::string folder = as_folder(name);
  for (auto at = images_.lower_bound(folder); at != images_.end() && at->first.starts_with(folder); ++at) {
    names.push_back(at->first);
  }
  return names;
}

uint64_t MemoryDisk::used() const {
  uint64_t sum = used_by_others_;
  for (const auto& [name, image] : images_)
    sum += std::visit([](const auto& kind) { return kind.size(); }, *image);
  return sum;
}

Result<void> MemoryDisk::need_space(uint64_t bytes) const {
  if (capacity_ && used() + bytes > *capacity_) return fail(Code::no_space, "the disk is full");
  return {};
}

void MemoryDisk::take_time(Duration usual) {
  loop_.sleep_for(delay_ + usual * 3 / 4 + Duration(random_.below(usual.count() / 2)));
  while (loop_.now() < stalled_until_) loop_.sleep_until(stalled_until_);
}

}  // namespace wick::sim
