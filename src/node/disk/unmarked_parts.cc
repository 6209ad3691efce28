#include "node/disk/unmarked_parts.h"

#include <fmt/format.h>

#include "client/locate/cluster_map.h"
#include "replica/raft/log.h"
#include "replica/storage/batch.h"
#include "replica/storage/write_ahead_log.h"
#include "servers/catalogue/catalogue_keys.h"
#include "servers/locate/table.pb.h"
#include "servers/storage/chunk_index.h"
#include "servers/storage/records.pb.h"
#include "servers/storage/volumes.h"

namespace wick {
namespace {

constexpr size_t kVolumesSampled = 256;
constexpr size_t kBlobsLookedUp = 256;
constexpr size_t kFewVolumes = 4;
// How many ids beyond those in this server's settings are tried as the maker of volumes.
constexpr ServerId kLaterServers = 64;
constexpr char kOtherCluster[] = "belongs to another cluster";

// A server's id and port never change, so one that differs is of another cluster.
bool is_foreign_roster(const proto::ClusterMap& roster, const NodeConfig& config) {
  return std::ranges::any_of(config.peers, [&](const proto::ServerRecord& peer) {
    const proto::ServerRecord* listed = find_server(roster, peer.id());
    return listed != nullptr && listed->port() != peer.port();
  });
}

// Within a cluster, an index and a term mean one entry, and the store keeps the log time of the last that it
// applied. This is the only case in which a server would go on to apply a foreign log to its store.
bool contradicts(const replica::Applied& applied, replica::Position position,
                 const replica::Command& command) {
  return position.index == applied.index() && position.term == applied.term() && command.time() != 0 &&
         command.time() != applied.time();
}

class Inquiry {
 public:
  Inquiry(Loop& loop, Disk& disk, const NodeConfig& config)
      : disk_(disk),
        config_(config),
        keys_(config.cluster_secret),
        volumes_(loop, disk, keys_, config.id, {}) {
    std::ignore = volumes_.load(0);
    if (auto store = disk.read_store(replica::kStoreFolder)) store_ = std::move(*store);
    for (GroupId group = 0; store_ && group < kMostGroups; ++group) {
      replica::Applied& applied = applied_[group];
      if (applied.ParseFromString(store_->get(replica::applied_key(group)).value_or("").value_or("")))
        prefixes_[group] = replica::state_prefix(group, applied.generation()) + replica::kMachineSpace;
    }
    std::ignore = replica::WriteAheadLog::peek(disk, [&](std::string_view frame) { read_frame(frame); });
  }

  bool log_is_foreign() const { return foreign_roster_logged_; }
  bool log_contradicts_store() const { return log_contradicts_store_; }

  // By its roster, or by the keyed tag in a file's record.
  bool store_is_foreign() {
    bool foreign = false;
    visit_first(kLocateGroup, "m", [&](std::string_view key, const std::string& value) {
      proto::ClusterMap roster;
      foreign |= key == "m" && roster.ParseFromString(value) && is_foreign_roster(roster, config_);
    });
    for (GroupId group = kFirstNameGroup; group < kMostGroups; ++group) {
      visit_first(group, "o", [&](std::string_view key, const std::string& value) {
        proto::FileRecord record;
        if (!record.ParseFromString(value) || record.size() == 0) return;
        const auto content = files::Content::parse(record.content());
        foreign |=
            content && content->tag != files::Signer(keys_).tag(content->blob, files::file_ending(key));
      });
    }
    return foreign;
  }

  // An index lists its volumes.
  bool index_is_foreign() {
    const auto index = disk_.read_store(files::ChunkIndex::kName);
    size_t listed = 0;
    size_t present = 0;
    const auto count = [&](std::string_view key, std::string_view) {
      ++listed;
      present += volumes_.sizes().count(get_big_endian<files::VolumeId>(&key[1]));
      return true;
    };
    return index && (*index)->scan("v", "w", count) && listed > 0 && present == 0 &&
           !volumes_.sizes().empty() && volumes_.gaps().empty();
  }

  // A record's header is keyed for the cluster, and a root's stamp is in the receipt that its server gave.
  std::optional<Foreign> foreign_volume() {
    if (const ServerId maker = other_maker_of_volumes())
      return Foreign{std::string(files::kVolumeFolder), belongs_to(maker)};
    const files::VolumeIds ids(keys_, config_.id);
    std::optional<Foreign> suspect;
    std::vector<files::BlobId> blobs;
    bool any_own = false;
    size_t sampled = 0;
    for (const auto& [volume, size] : volumes_.sizes()) {
      if (ids.is_own(volume)) continue;
      if (++sampled > kVolumesSampled) break;
      const auto sample = volumes_.sample(volume).value_or(files::Volumes::Sample());
      if (sample.records.empty() && sample.foreign > 0) suspect = {files::volume_name(volume), kOtherCluster};
      // One such record alone may be this server's own, with a damaged header.
      if (sample.records.empty() && sample.foreign > 1) return suspect;
      std::set<ServerId> signers;
      for (const files::Record& record : sample.records) {
        if (blobs.size() < kBlobsLookedUp && (blobs.empty() || blobs.back() != record.blob))
          blobs.push_back(record.blob);
        if (record.is_root() && stamps_.contains(record.stamp)) signers.insert(stamps_[record.stamp]);
      }
      if (!signers.empty() && !signers.contains(config_.id))
        return Foreign{files::volume_name(volume), belongs_to(*signers.begin())};
      any_own |= !signers.empty();
    }
    if (blobs.empty()) return suspect;
    if (const ServerId holder = any_own ? 0 : other_holder_of(blobs))
      return Foreign{std::string(files::kVolumeFolder), belongs_to(holder)};
    return std::nullopt;
  }

 private:
  void read_frame(std::string_view payload) {
    replica::Frame frame;
    if (!frame.ParseFromArray(payload.data(), static_cast<int>(payload.size()))) return;
    for (const replica::LogRecord& record : frame.records()) {
      uint64_t index = record.previous_index();
      for (const replica::LogEntry& entry : record.entries()) {
        ++index;
        replica::Command command;
        locate::Command change;
        if (!command.ParseFromString(entry.data())) continue;
        if (record.group() < kMostGroups)
          log_contradicts_store_ |= contradicts(applied_[record.group()], {entry.term(), index}, command);
        if (record.group() >= kFirstNameGroup) find_receipts(command.body());
        if (command.machine() == std::to_underlying(MachineId::locate) &&
            change.ParseFromString(command.body()))
          foreign_roster_logged_ |= is_foreign_roster(change.record_addresses(), config_);
      }
    }
  }

  // Receipts lie deep in several kinds of command, so they are found by their encoding: field 1, a server,
  // and field 2, a stamp. A false find does no harm, since its 64 bits match no stamp in a volume.
  void find_receipts(std::string_view body) {
    constexpr size_t kSize = 3 + sizeof(uint64_t);
    for (size_t at = body.find('\x08'); at < body.size() && at + kSize <= body.size();
         at = body.find('\x08', at + 1)) {
      proto::Receipt receipt;
      if (body[at + 2] == '\x11' && receipt.ParseFromArray(&body[at], kSize))
        stamps_[receipt.stamp()] = receipt.server();
    }
  }

  // Returns the other server whose ids the volumes have, or 0. The ids of 0.1.0 are random, so one of
  // many may name a server by chance, and is not enough.
  ServerId other_maker_of_volumes() const {
    const auto made_by = [&](ServerId server) {
      const files::VolumeIds ids(keys_, server);
      return static_cast<size_t>(
          std::ranges::count_if(volumes_.sizes(), [&](const auto& each) { return ids.is_own(each.first); }));
    };
    const size_t least = std::max<size_t>(made_by(config_.id), volumes_.sizes().size() > kFewVolumes ? 1 : 0);
    for (ServerId server = 1; server <= *known_servers().rbegin() + kLaterServers; ++server) {
      if (made_by(server) > least) return server;
    }
    return 0;
  }

  ServerId other_holder_of(const std::vector<files::BlobId>& blobs) {
    std::vector<std::set<ServerId>> listed;
    for (const files::BlobId& blob : blobs) {
      std::set<ServerId> holders;
      for (const ServerId server : known_servers()) {
        for (GroupId group = kFirstNameGroup; group < kMostGroups; ++group) {
          visit_first(group, files::copies_key(server).append(view_of(blob)),
                      [&](std::string_view, const std::string&) { holders.insert(server); });
        }
      }
      if (!holders.empty()) listed.push_back(std::move(holders));
    }
    return owner_by_catalogue(listed, config_.id);
  }

  std::set<ServerId> known_servers() const {
    std::set<ServerId> servers{config_.id};
    for (const proto::ServerRecord& peer : config_.peers) servers.insert(peer.id());
    return servers;
  }

  void visit_first(GroupId group, const std::string& start,
                   const std::function<void(std::string_view key, const std::string& value)>& visit) {
    const std::string& prefix = prefixes_.at(group);
    if (prefix.empty()) return;
    std::ignore = store_->scan(prefix + start, prefix_end(prefix + start),
                               [&](std::string_view key, std::string_view value) {
                                 visit(key.substr(prefix.size()), std::string(value));
                                 return false;
                               });
  }

  std::string belongs_to(ServerId server) const {
    const auto peer = std::ranges::find(config_.peers, server, &proto::ServerRecord::id);
    return fmt::format("belongs to another server, {}(number {})",
                       peer == config_.peers.end() ? "" : peer->name() + ' ', server);
  }

  Disk& disk_;
  const NodeConfig& config_;
  ClusterKeys keys_;
  files::Volumes volumes_;
  std::unique_ptr<StoreReader> store_;
  std::array<std::string, kMostGroups> prefixes_;  // Empty for a group whose state cannot be read.
  std::map<uint64_t, ServerId> stamps_;
  std::array<replica::Applied, kMostGroups> applied_;
  bool foreign_roster_logged_ = false;
  bool log_contradicts_store_ = false;
};

}  // namespace

ServerId owner_by_catalogue(std::span<const std::set<ServerId>> holders, ServerId self) {
  // Fewer could all have the same holder by chance.
  constexpr size_t kFewestBlobs = 12;
  // A holder that this server's settings do not name counts as server 0.
  std::map<ServerId, size_t> held{{self, 0}};
  for (const std::set<ServerId>& each : holders) {
    for (const ServerId server : each) ++held[server];
    if (each.size() == 1) ++held[0];
  }
  const auto whole = std::ranges::find_if(held, [&](const auto& entry) {
    return entry.first != 0 && entry.first != self && entry.second == holders.size();
  });
  if (whole == held.end()) return 0;
  // Copies that were moved off this server stay in its volumes for a while, and then two others have them
  // all.
  const bool stands_out = std::ranges::all_of(held, [&](const auto& entry) {
    return entry.first == whole->first ||
           holders.size() - entry.second >= std::max(kFewestBlobs, holders.size() / 4);
  });
  return stands_out ? whole->first : 0;
}

bool is_part_of_first_release(std::string_view folder) {
  return folder == replica::kLogFolder || folder == replica::kStoreFolder || folder == files::kVolumeFolder ||
         folder == files::ChunkIndex::kName;
}

std::optional<Foreign> find_foreign_part(Loop& loop, Disk& disk, const NodeConfig& config,
                                         const std::set<std::string, std::less<>>& unmarked) {
  if (std::ranges::none_of(unmarked, is_part_of_first_release)) return std::nullopt;
  Inquiry inquiry(loop, disk, config);
  if (unmarked.contains(replica::kLogFolder) && inquiry.log_is_foreign())
    return Foreign{std::string(replica::kLogFolder), kOtherCluster};
  if (unmarked.contains(replica::kStoreFolder) && inquiry.store_is_foreign())
    return Foreign{std::string(replica::kStoreFolder), kOtherCluster};
  if ((unmarked.contains(replica::kLogFolder) || unmarked.contains(replica::kStoreFolder)) &&
      inquiry.log_contradicts_store()) {
    return Foreign{std::string(replica::kLogFolder),
                   "belongs to another cluster than data/replica/store does"};
  }
  if (unmarked.contains(files::kVolumeFolder)) {
    if (auto foreign = inquiry.foreign_volume()) return foreign;
  }
  if (unmarked.contains(files::ChunkIndex::kName) && inquiry.index_is_foreign())
    return Foreign{std::string(files::ChunkIndex::kName),
                   "is the index of other volumes than those in data/volumes"};
  return std::nullopt;
}

}  // namespace wick
