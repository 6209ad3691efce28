#include "file/disk_rack.h"

#include "servers/storage/disk_label.h"

namespace wick::test {
namespace {

class MountPoint final : public Disk {
 public:
  MountPoint(std::function<Disk&()> mounted, bool refuses_volumes)
      : mounted_(std::move(mounted)), refuses_volumes_(refuses_volumes) {}

  Result<std::unique_ptr<DiskFile>> open_file(std::string_view name) override {
    if (refuses_volumes_ && name.starts_with("volumes/")) return fail(Code::io, "Permission denied");
    return mounted_().open_file(name);
  }
  Result<std::unique_ptr<Store>> open_store(std::string_view name) override {
    return mounted_().open_store(name);
  }
  Result<std::unique_ptr<StoreReader>> read_store(std::string_view name) override {
    return mounted_().read_store(name);
  }
  Result<std::vector<std::string>> list(std::string_view folder) override { return mounted_().list(folder); }
  Result<void> rename(std::string_view from, std::string_view to) override {
    return mounted_().rename(from, to);
  }
  Result<void> remove(std::string_view name) override { return mounted_().remove(name); }
  Result<DiskSpace> space(std::string_view folder) override { return mounted_().space(folder); }
  Result<void> self_test() override { return mounted_().self_test(); }

 private:
  std::function<Disk&()> mounted_;
  bool refuses_volumes_;
};

}  // namespace

DiskRack::DiskRack(SimCluster& cluster, std::string server, size_t count)
    : cluster_(cluster), server_(std::move(server)), count_(count) {
  cluster.disks(server_).list = [this]() -> Result<DiskList> {
    for (size_t bay = 0; bay < count_ && !labelled_; ++bay) WICK_TRY(label(bay));
    labelled_ = true;
    return list_;
  };
  cluster.disks(server_).open = [this](const std::string& path) -> Result<std::shared_ptr<Disk>> {
    return std::make_shared<MountPoint>([this, path]() -> Disk& { return disk(mounted_.at(path)); },
                                        path == refusing_);
  };
  cluster.disks(server_).mount_of = [this](const std::string& path) { return mounted_[path]; };
}

Result<void> DiskRack::label(size_t bay) {
  Disk& mounted = disk(mounted_.try_emplace(path_of(bay), bay).first->second);
  WICK_TRY(files::label_disk(cluster_.machine(server_).loop(), mounted, cluster_.keys(),
                             cluster_.config(server_).id, server_));
  unlist(bay);
  list_.disks.push_back(path_of(bay));
  return {};
}

Result<void> DiskRack::add(size_t bay) {
  Result<void> added = fail(Code::unavailable);
  cluster_.on(server_, [&](Client&) { added = label(bay); });
  return added;
}

void DiskRack::begin_retiring(size_t bay) {
  unlist(bay);
  list_.retiring.push_back(path_of(bay));
}

void DiskRack::unlist(size_t bay) {
  std::erase(list_.disks, path_of(bay));
  std::erase(list_.retiring, path_of(bay));
}

std::optional<proto::DiskState> DiskRack::state(const std::string& path) {
  std::optional<proto::DiskState> found;
  cluster_.on(server_, [&](Client&) {
    for (proto::DiskState& disk : must(cluster_.server(server_)->files().disks())) {
      if (disk.path() == path) found = std::move(disk);
    }
  });
  return found;
}

bool DiskRack::becomes(size_t bay, proto::DiskState::State wanted, Duration patience) {
  return cluster_.eventually(
      [&] { return state(path_of(bay)).transform(&proto::DiskState::state) == wanted; }, patience);
}

size_t DiskRack::fullest() {
  size_t best = 0;
  for (size_t bay = 1; bay < count_; ++bay) best = stored(bay) > stored(best) ? bay : best;
  return best;
}

std::map<std::string, std::string> DiskRack::contents(size_t number) {
  std::map<std::string, std::string> files;
  cluster_.on(server_, [&](Client&) {
    for (const std::string folder : {"", "volumes/", "leaves-1/"}) {
      for (const std::string& name : must(disk(number).list(folder))) {
        if (name != "volumes" && name != "leaves-1")
          files[folder + name] = must(must(disk(number).open_file(folder + name))->read(0, SIZE_MAX)).view();
      }
    }
  });
  return files;
}

Racked::Racked(uint64_t seed, size_t servers, size_t disks) : cluster(seed, {.servers = servers}) {
  for (const std::string& name : cluster.names(Role::server)) racks.emplace_back(cluster, name, disks);
}

void Racked::save_more(size_t count, size_t size) {
  for (size_t made = 0; made < count; ++made)
    saved.push_back(save(cluster.client(), saved.size(), made % 3 == 0 ? 5000 : size));
}

void Racked::fill(size_t count) {
  save_more(count);
  ASSERT_TRUE(gets_third_copies(cluster));
}

void Racked::restart(bool reboot, const std::function<void()>& meanwhile) {
  for (const std::string& name : cluster.names(Role::server))
    reboot ? cluster.machine(name).lose_power() : cluster.kill(name);
  meanwhile();
  for (const std::string& name : cluster.names(Role::server)) cluster.start(name);
  cluster.wait_until_serving();
}

void Racked::expect_whole() {
  ASSERT_TRUE(gets_third_copies(cluster));
  expect_two_good_copies(cluster, saved);
}

}  // namespace wick::test
