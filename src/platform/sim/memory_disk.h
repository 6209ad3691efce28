// A disk in memory that takes virtual time and has a real one's faults.
#pragma once

#include <map>
#include <memory>
#include <variant>

#include "platform/sim/images.h"
#include "wick/loop.h"

namespace wick::sim {

class MemoryDisk final : public Disk {
 public:
  explicit MemoryDisk(Loop& loop) : loop_(loop), random_(loop.random_below(UINT64_MAX)) {}

  Result<std::unique_ptr<DiskFile>> open_file(std::string_view name) override;
  Result<std::unique_ptr<Store>> open_store(std::string_view name) override;
  Result<std::unique_ptr<StoreReader>> read_store(std::string_view name) override { return open_store(name); }
  Result<std::vector<std::string>> list(std::string_view folder) override;
  Result<void> rename(std::string_view from, std::string_view to) override;
  Result<void> remove(std::string_view name) override;
  Result<DiskSpace> space(std::string_view folder) override;
  Result<void> self_test() override;

  void lose_power();
  void wipe() { images_.clear(); }
  void remember() { remembered_ = copy_of(images_); }
  void roll_back() { images_ = copy_of(remembered_); }
  void copy(const MemoryDisk& other) { images_ = copy_of(other.images_); }
  void flip_bits(std::string_view name_prefix, int count);
  void stall(Duration time) { stalled_until_ = loop_.now() + time; }
  void set_capacity(uint64_t bytes) { capacity_ = bytes; }
  void set_used_by_others(uint64_t bytes) { used_by_others_ = bytes; }
  void set_delay(Duration for_each_call) { delay_ = for_each_call; }
  // While it is, its files can be neither read nor written.
  void set_broken(bool broken) { broken_ = broken; }
  // As a thin volume whose pool is full: it shows room and takes writes, but their syncs give `no_space`.
  void set_pool_full(bool full) { pool_full_ = full; }
  // Spoils these bytes wherever a file has them, on the device only. Returns in how many places.
  int rot(std::string_view bytes);

 private:
  class OpenFile;
  class Reader;
  class OpenStore;
  using Image = std::variant<FileImage, StoreImage>;
  using Images = std::map<std::string, std::shared_ptr<Image>, std::less<>>;

  static Images copy_of(const Images& images);
  template <typename Kind>
  Result<std::shared_ptr<Kind>> open(std::string_view name);
  // The name itself, and all that are under it.
  std::vector<std::string> names_at(std::string_view name) const;
  uint64_t used() const;
  Result<void> need_space(uint64_t bytes) const;
  Result<void> require_working() const;
  // Blocks for about `usual`, and until any stall is over.
  void take_time(Duration usual);

  Loop& loop_;
  Random random_;
  Images images_;
  Images remembered_;
  Instant stalled_until_;
  Duration delay_{};
  bool broken_ = false;
  bool pool_full_ = false;
  uint64_t used_by_others_ = 0;
  std::optional<uint64_t> capacity_;
};

}  // namespace wick::sim
