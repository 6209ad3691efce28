// Starts a server's parts in the order in which they need each other, and stops them in the reverse.
#include "node/server_node.h"

#include <fmt/format.h>

#include "client/locate/call_classes.h"
#include "client/locate/locator.h"
#include "node/disk/disk_owner.h"
#include "node/disk/sound_copies.h"
#include "protocol/safety_times.h"
#include "servers/catalogue/catalogue_keys.h"
#include "servers/common/callers.h"
#include "servers/common/growth.h"
#include "servers/common/lease_server.h"
#include "servers/common/profile_server.h"
#include "servers/directory/directory_server.h"
#include "servers/directory/keys.h"
#include "servers/locate/locate_server.h"
#include "servers/locate/table.h"
#include "servers/run/run_server.h"
#include "servers/storage/disk_witness.h"
#include "shards/server_kernel.h"

namespace wick {
namespace {

constexpr Duration kCountPatience = 500ms;
// This is longer than the time between two checks of a bad sector.
constexpr Duration kBadSectorMemory = 3s;

// Files' bytes come and go at the server's own port. Their shards are extra to those for calls, since both
// kinds sleep when they have no work.
shards::ShardPlan plan_shards(const NodeConfig& config) {
  // More shards for calls would only wait for the first loop. Fewer than three would not make up for the cost
  // of passing calls to it.
  constexpr size_t kMostCores = 8;
  constexpr size_t kFewestCoresForCalls = 4;
  // Without offload, this many fill a link of 50 Gbit/s.
  constexpr size_t kMostForBulk = 16;
  const size_t cores = std::min<size_t>(config.cores, kMostCores);
  return {.for_bulk = cores > 1 ? std::clamp<size_t>(config.cores / 2, 2, kMostForBulk) : 0,
          .for_calls = cores >= kFewestCoresForCalls ? cores - 1 : 0,
          .bulk_port = config.key().port,
          .class_of = class_of_call};
}

std::vector<CommonKeys> common_keys() {
  using enum CommonKeys::Merge;
  return {{directory::key::kFences, highest_wins},
          {directory::key::kRevokedLocks, present_stays},
          {files::kHorizonKeys, highest_wins},
          {files::kRunKeys, present_stays}};
}

// The map has version 0, so that anything from the locate table replaces it.
proto::ClusterMap first_map(const NodeConfig& config) {
  proto::ClusterMap map;
  for (const proto::ServerRecord& peer : config.peers) {
    *map.add_servers() = peer.id() == config.id ? config.server_record() : peer;
  }
  if (find_server(map, config.id) == nullptr) *map.add_servers() = config.server_record();
  return map;
}

}  // namespace

Result<std::unique_ptr<ServerNode>> ServerNode::start(Loop& loop, const LoopSet::Maker& make_loops,
                                                      Disk& disk, const NodeConfig& config,
                                                      WitnessRecord witness, DiskSource disks) {
  // Its large replies are all to reads. Each node that crashes would otherwise leave megabytes of them
  // behind.
  const KernelLimits limits{.large_reply_life = 20s};
  auto kernel =
      WICK_TRY(shards::open_server_kernel(loop, config.address, plan_shards(config), make_loops, limits));
  auto session = Session::open(std::move(kernel), config.cluster, session_options(config));
  auto node = std::make_unique<ServerNode>(std::move(session), config);
  WICK_TRY(node->host_servers(disk, config, std::move(witness), std::move(disks)));
  return node;
}

ServerNode::ServerNode(std::unique_ptr<Session> session, const NodeConfig& config)
    : Node(std::move(session), config), keys_(config.cluster_secret) {}

ServerNode::~ServerNode() {
  own_port().stop();
  if (replicas_) replicas_->stop();
}

Result<void> ServerNode::host_servers(Disk& unclaimed, const NodeConfig& config, WitnessRecord witness,
                                      DiskSource disks) {
  set_starting(true);
  disk_ = WICK_TRY(claim_disk(session().loop(), unclaimed, config));
  Disk& disk = *disk_;
  session().locator().learn(first_map(config));
  const Consent consent = [this, self = config.id](const Error& failure) {
    return may_set_aside(failure, self);
  };
  if (const uint64_t progress =
          files::progress_on_disks(session().loop(), disk_looks_, disks, keys_, config.id))
    witness.found.merge({{{config.id, progress}}});
  witness.note = [this, self = config.id, note = std::move(witness.note)](const Witnessed& known,
                                                                          const std::string& batons) {
    if (known.progress.contains(self)) witnessed_progress_ = known.progress.at(self);
    if (note) note(known, batons);
  };
  disks.progress = [this] { return witnessed_progress_; };
  replicas_ = WICK_TRY(Replicas::open(session().kernel(), disk, keys_, config.id, own_port(), consent, {},
                                      std::move(witness)));
  context_.emplace(ServerContext{session(), disk, keys_, config.id, own_port(), *replicas_, config.settings,
                                 config.machine});
  locate_ = host_locate(*context_);
  files_ = WICK_TRY(host_files(*context_, std::move(disks)));
  leases_ = host_leases(*context_, locate::valid_passes);
  removals_ = host_removals(*context_);
  growth_ = host_growth(*context_, common_keys());
  profiles_ = host_profiles(*context_);
  directories_ = host_directories(*context_, files_->catalogue());
  run_ = host_run_service(*context_);
  set_starting(false);
  replicas_->start();
  serving_ = true;
  return {};
}

bool ServerNode::may_set_aside(const Error& failure, ServerId self) {
  bad_sector_ = failure.message + "; it keeps its data until the other servers can spare it";
  bad_sector_until_ = kNever;
  const bool spared = others_are_sound(session(), self);
  bad_sector_until_ = session().loop().now() + kBadSectorMemory;
  return spared;
}

std::string ServerNode::disk_trouble() {
  if (session().loop().now() < bad_sector_until_) return bad_sector_;
  return serving_ ? replicas_->disk_trouble() : "";
}

proto::ServerRecord::State ServerNode::state() {
  const auto map = session().locator().known();
  const proto::ServerRecord* self = find_server(*map, context_->self);
  return self == nullptr ? proto::ServerRecord::ACTIVE : self->state();
}

std::string ServerNode::waiting_for() {
  if (const std::string error = disk_trouble(); !error.empty()) return "its disk: " + error;
  if (!serving_) return "reading its disk";
  if (const std::string dispute = replicas_->dispute(); !dispute.empty())
    return "the operator, since " + dispute;
  if (replicas_->awaits_rival())
    return "a minute of silence from the machine that had its address, and later data";
  if (state() == proto::ServerRecord::GONE) return "its groups to let it go, since it has been expelled";
  for (GroupId group = 0; group < replicas_->groups(); ++group) {
    const GroupStatus status = replicas_->status(group);
    if (status.member && !status.voting) return fmt::format("{}: {}", group_name(group), status.waiting_for);
    if (status.member && status.leader == 0) return fmt::format("{}: no leader yet", group_name(group));
  }
  return replicas_->store_checked() ? "" : "a check of its store";
}

Result<proto::NodeStatus> ServerNode::status(Call& call, const proto::Nothing& nothing) {
  proto::NodeStatus all = WICK_TRY(Node::status(call, nothing));
  if (serving_) all.set_cluster_protocol(replicas_->version());
  if (serving_) all.set_caution(std::string(replicas_->caution()));
  all.set_retiring(serving_ && state() == proto::ServerRecord::RETIRING);
  for (GroupId id = 0; serving_ && id < replicas_->groups(); ++id) {
    const GroupStatus status = replicas_->status(id);
    proto::NodeStatus::Group* group = all.add_groups();
    group->mutable_members()->Add(status.members.begin(), status.members.end());
    group->set_leading(replicas_->group(id).leading());
    group->set_applied(status.applied);
    group->set_sound(status.trusted && replicas_->store_checked() && disk_trouble().empty());
  }
  return all;
}

Result<proto::NodeStorage> ServerNode::storage(Call& /*call*/, const proto::Nothing& /*nothing*/) {
  if (!serving_) return fail(Code::busy);
  proto::NodeStorage storage;
  std::set<uint64_t> devices;
  for (proto::DiskState& disk : WICK_TRY(files_->disks())) {
    if (disk.state() != proto::DiskState::RETIRING && disk.state() != proto::DiskState::EMPTIED &&
        (disk.device() == 0 || devices.insert(disk.device()).second)) {
      storage.set_disk_total(storage.disk_total() + disk.total());
      storage.set_disk_free(storage.disk_free() + disk.free());
    }
    *storage.add_disks() = std::move(disk);
  }
  const ShortFiles found = files_->files_short_of_copies();
  storage.set_files_short_of_copies(found.count);
  storage.set_is_checking(found.is_checking);
  storage.set_files_with_two_copies(found.with_two);
  storage.mutable_groups_counted()->Add(found.groups.begin(), found.groups.end());
  storage.mutable_relied_on()->Add(found.relied_on.begin(), found.relied_on.end());
  if (state() == proto::ServerRecord::RETIRING) {
    const auto files = files_->files_placed_on(context_->self, context_->loop().now() + kCountPatience);
    if (files) storage.set_files_to_move(*files + files_->open_uploads());
  }
  return storage;
}

}  // namespace wick
