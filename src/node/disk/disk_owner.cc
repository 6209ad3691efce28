#include "node/disk/disk_owner.h"

#include <fmt/format.h>

#include <set>

#include "node/disk/listed_disks.h"
#include "node/disk/owner.pb.h"
#include "node/disk/unmarked_parts.h"
#include "platform/bad_sectors.h"
#include "platform/encoding.h"
#include "replica/storage/shared_store.h"
#include "replica/storage/storage.pb.h"
#include "replica/storage/write_ahead_log.h"
#include "servers/storage/disk_label.h"
#include "servers/storage/volumes.h"

namespace wick {
namespace {

constexpr std::string_view kMarkName = "OWNER";
constexpr std::string_view kOwnerKey = "\xfd";
constexpr int kDeepestPart = 4;

std::string mark_in(std::string_view folder) { return fmt::format("{}/{}", folder, kMarkName); }

bool is_same(const stored::Owner& one, const stored::Owner& other) {
  return one.cluster() == other.cluster() && one.server() == other.server();
}

Result<std::optional<stored::Owner>> owner_of(StoreReader& store) {
  const std::optional<std::string> value = WICK_TRY(store.get(kOwnerKey));
  stored::Owner owner;
  return value && owner.ParseFromString(*value) ? std::optional(owner) : std::nullopt;
}

class MarkingDisk final : public Disk {
 public:
  MarkingDisk(Loop& loop, Disk& disk, stored::Owner owner, std::set<std::string, std::less<>> marked)
      : disk_(disk), owner_(std::move(owner)), marked_(std::move(marked)), marking_(loop, 1) {}

  // A disk that is too full or too broken for a mark may still be read. The next start judges the folder by
  // its contents, and tries again.
  void mark(std::string_view folder) {
    if (marked_.contains(folder)) return;
    const Semaphore::Held turn = marking_.acquire();
    if (!marked_.contains(folder) && write_mark(folder)) marked_.emplace(folder);
  }

  Result<std::unique_ptr<DiskFile>> open_file(std::string_view name) override {
    if (const size_t slash = name.rfind('/'); slash != std::string_view::npos) mark(name.substr(0, slash));
    return disk_.open_file(name);
  }
  Result<std::unique_ptr<Store>> open_store(std::string_view name) override {
    const bool is_new = !marked_.contains(name);
    mark(name);
    std::unique_ptr<Store> store = WICK_TRY(disk_.open_store(name));
    const Result<std::optional<stored::Owner>> owner = is_new ? std::nullopt : owner_of(*store);
    // An index that counts as damaged is made again. The replicas' store has been judged already.
    if (owner && *owner && !is_same(**owner, owner_))
      return fail(Code::corrupt, "it was written by another server");
    if (owner && !*owner) {
      stored::Owner self = owner_;
      self.clear_volumes();
      std::vector<StoreChange> changes{{std::string(kOwnerKey), self.SerializeAsString()}};
      std::ignore = store->write(changes);
    }
    return store;
  }
  Result<void> rename(std::string_view from, std::string_view to) override {
    const Finally forget([&] { forget_marks(from); });
    return disk_.rename(from, to);
  }
  Result<void> remove(std::string_view name) override {
    const Finally forget([&] { forget_marks(name); });
    return disk_.remove(name);
  }
  Result<std::unique_ptr<StoreReader>> read_store(std::string_view name) override {
    return disk_.read_store(name);
  }
  Result<std::vector<std::string>> list(std::string_view folder) override { return disk_.list(folder); }
  Result<DiskSpace> space(std::string_view folder) override { return disk_.space(folder); }
  Result<void> self_test() override { return disk_.self_test(); }

 private:
  Result<void> write_mark(std::string_view folder) {
    stored::Owner owner = owner_;
    if (folder != files::kVolumeFolder) owner.clear_volumes();
    const auto file = WICK_TRY(disk_.open_file(mark_in(folder)));
    if (file->size() > 0) WICK_TRY(file->truncate(0));
    return file->write(0, std::array{Bytes(files::with_checksum(owner.SerializeAsString()))}, true);
  }

  void forget_marks(std::string_view name) {
    const std::string below = std::string(name) + '/';
    std::erase_if(marked_,
                  [&](const std::string& folder) { return folder == name || folder.starts_with(below); });
  }

  Disk& disk_;
  stored::Owner owner_;
  std::set<std::string, std::less<>> marked_;
  Semaphore marking_;
};

// Nothing if it is damaged.
std::optional<stored::Owner> read_mark(Loop& loop, Disk& disk, const std::string& folder) {
  Bytes bytes;
  const Result<void> read = outlast_failure(loop, disk, always, [&]() -> Result<void> {
    const auto file = WICK_TRY(disk.open_file(mark_in(folder)));
    bytes = WICK_TRY(file->read(0, file->size()));
    return {};
  });
  const std::optional<std::string> body = files::without_checksum(bytes.view());
  stored::Owner owner;
  if (!read || !body || !owner.ParseFromString(*body)) return std::nullopt;
  return owner;
}

struct Part {
  std::vector<std::string> names;
  std::optional<stored::Owner> owner;
};

// Adds every folder that has something in it, except those that were set aside as damaged, and the further
// disks, which answer for themselves.
void find_parts(Loop& loop, Disk& disk, const std::string& folder, int depth,
                std::map<std::string, Part>& parts) {
  Part part;
  // It fails for a plain file, and for what a file system keeps to itself, such as lost+found.
  std::ignore = outlast_failure(loop, disk, always, [&]() -> Result<void> {
    part.names = WICK_TRY(disk.list(folder));
    return {};
  });
  for (const std::string& name : part.names) {
    if (folder.empty() && name.starts_with(kInnerDiskPrefix)) continue;
    if (name == kMarkName) {
      part.owner = read_mark(loop, disk, folder);
    } else if (!name.contains('.') && folder != files::kVolumeFolder && depth < kDeepestPart) {
      find_parts(loop, disk, folder.empty() ? name : fmt::format("{}/{}", folder, name), depth + 1, parts);
    }
  }
  if (!folder.empty() && !part.names.empty()) parts[folder] = std::move(part);
}

Foreign belongs_to(std::string_view part, const stored::Owner& owner, const stored::Owner& self) {
  const std::string name = owner.name().empty() ? "a server" : owner.name();
  return {std::string(part),
          owner.cluster() != self.cluster()
              ? fmt::format("belongs to {} of another cluster", name)
              : fmt::format("belongs to another server, {} (number {})", name, owner.server())};
}

// Files that are copied one by one leave their folder's mark behind, but say themselves who wrote them.
std::optional<Foreign> find_foreign_files(Disk& disk, const NodeConfig& config, const stored::Owner& self) {
  std::optional<Foreign> found;
  std::ignore = replica::WriteAheadLog::peek(disk, [&](std::string_view payload) {
    replica::Frame frame;
    if (!frame.ParseFromArray(payload.data(), static_cast<int>(payload.size())) || frame.server() == 0)
      return;
    stored::Owner writer;
    writer.set_cluster(frame.cluster());
    writer.set_server(frame.server());
    if (is_same(writer, self)) return;
    const auto peer = std::ranges::find(config.peers, frame.server(), &proto::ServerRecord::id);
    if (peer != config.peers.end() && frame.cluster() == self.cluster()) writer.set_name(peer->name());
    found = belongs_to(replica::kLogFolder, writer, self);
  });
  const auto store = disk.read_store(replica::kStoreFolder);
  const std::optional<stored::Owner> owner = store ? owner_of(**store).value_or(std::nullopt) : std::nullopt;
  return owner && !is_same(*owner, self) ? belongs_to(replica::kStoreFolder, *owner, self) : found;
}

std::unexpected<Error> refuse(const NodeConfig& config, const Foreign& foreign) {
  return fail(Code::invalid,
              fmt::format("data/{} {}, and was left untouched; give {} its own data folder, or an empty one",
                          foreign.part, foreign.why, config.name));
}

}  // namespace

Result<std::unique_ptr<Disk>> claim_disk(Loop& loop, Disk& disk, const NodeConfig& config) {
  const ClusterKeys keys(config.cluster_secret);
  stored::Owner self;
  self.set_cluster(keys.first_cluster_port().wire());
  self.set_server(config.id);
  self.set_name(config.name);

  std::map<std::string, Part> parts;
  find_parts(loop, disk, "", 0, parts);
  std::set<std::string, std::less<>> marked;
  std::set<std::string, std::less<>> unmarked;
  for (const auto& [folder, part] : parts) {
    (part.owner ? marked : unmarked).insert(folder);
    if (part.owner && !is_same(*part.owner, self))
      return refuse(config, belongs_to(folder, *part.owner, self));
  }

  const Part& volumes = parts[std::string(files::kVolumeFolder)];
  const stored::Owner listing = volumes.owner.value_or(stored::Owner());
  const std::set<files::VolumeId> adopted(listing.volumes().begin(), listing.volumes().end());
  const files::VolumeIds ids(keys, config.id);
  for (const std::string& name : volumes.names) {
    const std::optional<files::VolumeId> volume = files::volume_id(name);
    if (!volume || ids.is_own(*volume)) continue;
    if (volumes.owner && !adopted.contains(*volume))
      return refuse(config, {files::volume_name(*volume), "was written by another server"});
    self.add_volumes(*volume);
  }
  if (const auto foreign = parts.contains("replica") ? find_foreign_files(disk, config, self) : std::nullopt)
    return refuse(config, *foreign);
  if (const auto foreign = find_foreign_part(loop, disk, config, unmarked)) return refuse(config, *foreign);

  auto claimed = std::make_unique<MarkingDisk>(loop, disk, std::move(self), std::move(marked));
  for (const std::string& folder : unmarked) {
    if (is_part_of_first_release(folder)) claimed->mark(folder);
  }
  return claimed;
}

}  // namespace wick
