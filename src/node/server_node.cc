// Starts a server's parts in the order in which they need each other, and stops them in the reverse.
#include "node/server_node.h"

#include <fmt/format.h>

#include "client/locator.h"
#include "node/spare.h"
#include "servers/common/lease_server.h"
#include "servers/directory/directory_server.h"
#include "servers/locate/locate_server.h"
#include "servers/run/run_server.h"

namespace wick {
namespace {

constexpr Duration kCountPatience = 500ms;
// Longer than from one question to the next.
constexpr Duration kBadSectorMemory = 3s;

// Version 0, so that anything from the locate table replaces it.
proto::ClusterMap first_map(const NodeConfig& config) {
  proto::ClusterMap map;
  for (const proto::ServerRecord& peer : config.peers) {
    *map.add_servers() = peer.id() == config.id ? config.server_record() : peer;
  }
  if (find_server(map, config.id) == nullptr) *map.add_servers() = config.server_record();
  return map;
}

}  // namespace

Result<std::unique_ptr<ServerNode>> ServerNode::start(Loop& loop, Disk& disk, const NodeConfig& config) {
  auto node = std::make_unique<ServerNode>(WICK_TRY(open_node_session(loop, config)), config);
  WICK_TRY(node->host_servers(disk, config));
  return node;
}

ServerNode::ServerNode(std::unique_ptr<Session> session, const NodeConfig& config)
    : Node(std::move(session), config), keys_(config.cluster_secret) {}

ServerNode::~ServerNode() {
  own_port().stop();
  if (replicas_) replicas_->stop();
}

Result<void> ServerNode::host_servers(Disk& disk, const NodeConfig& config) {
  set_starting(true);
  session().locator().learn(first_map(config));
  const Consent consent = [this, self = config.id, lost = config.lost_servers](const Error& failure) {
    return may_set_aside(failure, self, lost);
  };
  replicas_ = WICK_TRY(Replicas::open(session().kernel(), disk, keys_, config.id, own_port(), consent));
  context_.emplace(ServerContext{session(), disk, keys_, config.id, own_port(), *replicas_, config.settings});
  locate_ = host_locate(*context_);
  files_ = WICK_TRY(host_files(*context_));
  leases_ = host_leases(*context_);
  directories_ = host_directories(*context_, files_->catalogue());
  run_ = host_run_service(*context_);
  set_starting(false);
  replicas_->start();
  for (const std::string& name : config.lost_servers) WICK_TRY(give_up_on(name));
  serving_ = true;
  return {};
}

Result<void> ServerNode::give_up_on(const std::string& name) {
  const auto map = session().locator().known();
  const auto lost = std::find_if(map->servers().rbegin(), map->servers().rend(),
                                 [&](const proto::ServerRecord& server) { return server.name() == name; });
  if (lost == map->servers().rend())
    return fail(Code::not_found, "this server knows no server named " + name);
  replicas_->give_up_on(lost->id());
  return {};
}

bool ServerNode::may_set_aside(const Error& failure, ServerId self, std::span<const std::string> lost) {
  bad_sector_ = failure.message + "; it keeps its data until the other servers can spare it";
  bad_sector_until_ = kNever;
  const bool spared = others_are_sound(session(), self, lost);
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
  if (state() == proto::ServerRecord::GONE) return "nothing: it has been expelled, and should be stopped";
  for (GroupId group = 0; group < kGroups; ++group) {
    const GroupStatus status = replicas_->status(group);
    if (status.member && !status.voting) return fmt::format("{}: {}", group_name(group), status.waiting_for);
    if (status.member && status.leader == 0) return fmt::format("{}: no leader yet", group_name(group));
  }
  return replicas_->store_checked() ? "" : "a check of its store";
}

Result<proto::NodeStatus> ServerNode::status(Call& call, const proto::Nothing& nothing) {
  proto::NodeStatus all = WICK_TRY(Node::status(call, nothing));
  all.set_retiring(serving_ && state() == proto::ServerRecord::RETIRING);
  for (GroupId id = 0; serving_ && id < kGroups; ++id) {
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
  const DiskSpace space = WICK_TRY(context_->disk.space());
  proto::NodeStorage storage;
  storage.set_files_short_of_copies(WICK_TRY(files_->files_short_of_copies()));
  storage.set_disk_total(space.total);
  storage.set_disk_free(space.free);
  if (state() == proto::ServerRecord::RETIRING) {
    const auto files = files_->files_placed_on(context_->self, context_->loop().now() + kCountPatience);
    if (files) storage.set_files_to_move(*files);
  }
  return storage;
}

}  // namespace wick
