// What all roles share.
#include "node/node.h"

#include "client/locate/locator.h"
#include "client/locate/map_watch.h"
#include "protocol/locate.wick.h"
#include "wick/version.h"

namespace wick {

Node::Node(std::unique_ptr<Session> session, const NodeConfig& config)
    : MonitorService(Mint(config.secret)),
      session_(std::move(session)),
      own_port_(session_->kernel(), config.key(),
                [this](Call& call, const Server::Proceed& proceed) -> Result<Message> {
                  if (starting_ && call.operation >> 16 != number())
                    return fail(Code::busy, "the node is starting");
                  return proceed(call);
                }) {
  own_port_.add(*this);
  session_->locator().take_nodes_token();
}

Result<proto::NodeStatus> Node::status(Call& /*call*/, const proto::Nothing& /*nothing*/) {
  proto::NodeStatus status;
  status.set_version(kVersion);
  status.set_newest_protocol(built_versions().newest);
  status.set_instance(instance_);
  status.set_waiting_for(waiting_for());
  return status;
}

Result<proto::NodeStorage> Node::storage(Call& /*call*/, const proto::Nothing& /*nothing*/) { return {}; }

Result<proto::NodeCounters> Node::counters(Call& /*call*/, const proto::Nothing& /*nothing*/) {
  proto::NodeCounters all;
  for (const auto& [name, value] : session_->loop().counters()) {
    proto::NodeCounters::Counter* counter = all.add_counters();
    counter->set_name(name);
    counter->set_value(value);
  }
  return all;
}

SessionOptions session_options(const NodeConfig& config) {
  // Half is for chunks on their way, each of which takes about 40 ms when a job writes as fast as it can.
  constexpr size_t kProcessorsDraftBytes = 128 << 20;
  std::optional<Capability> pass;
  if (config.role == Role::server) pass = ClusterKeys(config.cluster_secret).server_pass();
  if (config.role == Role::processor) pass = config.pool_pass;
  return {
      .address = config.address,
      .pass = pass,
      .file_cache_bytes = config.file_cache_bytes,
      .name_cache_bytes = config.name_cache_bytes,
      .draft_bytes = config.role == Role::processor ? kProcessorsDraftBytes : SessionOptions().draft_bytes,
      .serve_peers = config.role != Role::server};
}

Result<std::unique_ptr<Session>> open_node_session(Loop& loop, const NodeConfig& config) {
  std::unique_ptr<Session> session = WICK_TRY(Session::open(loop, config.cluster, session_options(config)));
  session->locator().bear_witness();
  return session;
}

Result<std::unique_ptr<Node>> start_workstation(Loop& loop, const NodeConfig& config) {
  // Servers that start at the same moment are not listening yet, and the call would try every one of them.
  static constexpr Duration kFirstCallAfter = 50ms;
  std::unique_ptr<Session> session = WICK_TRY(open_node_session(loop, config));
  // Servers that all move can tell only the nodes that have called them. The map is not kept, since after a
  // power cut it would name no leaders yet.
  session->background().spawn([&own = *session, port = config.cluster.port] {
    own.loop().sleep_for(kFirstCallAfter);
    proto::MapQuery query;
    query.set_token(own.locator().token());
    // Even a server with no roster takes a watch, and keeps its caller on disk.
    query.set_wait_ms(1);
    std::ignore = proto::FinderStub(own.kernel()).get_map({port}, query, {own.loop().now() + kQueryPatience});
  });
  return std::make_unique<Node>(std::move(session), config);
}

}  // namespace wick
