// One group on one server: its Raft member, its state and its port.
//
// member.cc drives Raft and applies its entries; member_calls.cc serves the port, commits and reads;
// member_leading.cc is what a leader does unasked.
#pragma once

#include <map>
#include <optional>
#include <utility>
#include <vector>

#include "replica/group_state.h"
#include "replica/lease_table.h"
#include "replica/peers.h"
#include "replica/placement.h"
#include "replica/replicas.h"

namespace wick::replica {

// A member with this many entries still to get or apply would keep callers waiting if it led.
inline constexpr uint64_t kFarBehind = 4096;

// What the groups of one server share.
struct Host {
  Kernel& kernel;
  Loop& loop;
  const ClusterKeys& keys;
  ServerId self;
  ReplicaLimits limits;
  SharedStore& store;
  Peers& peers;
  Timer& pump;       // Started when a group may have something to send or save.
  Semaphore copies;  // Of snapshots, at one time.
  Placement placement = {};
  std::vector<ServerId> gone = {};
  bool may_change_members = false;
  bool stopping = false;
  size_t laggards = 0;  // Groups for which `awaits_laggard` held at the last tick.
};

class Member final : public Group {
 public:
  Member(Host& host, GroupId id, Remains remains);

  GroupId id() const override { return id_; }
  const Port& port() const override { return host_.keys.group_key(id_).port; }
  void add_machine(MachineId id, StateMachine& machine) override { state_.add_machine(id, machine); }
  void add_service(Service& service) override { server_.add(service); }
  void while_leading(std::function<void()> duty) override { duties_.push_back(std::move(duty)); }
  Result<std::string> commit(MachineId machine, std::string command, const CommitOptions& options) override;
  Result<void> read(const std::function<Result<void>(View&)>& reader) override;
  Result<void> read_stale(const std::function<Result<void>(View&)>& reader) override;
  bool leading() const override { return serving() && host_.loop.now() < raft_.lease_end(); }
  LeaseTable& leases() override { return leases_; }
  Result<void> require_room() const override;

  // Blocks while the state loads.
  void start();
  // The store is damaged: forgets everything, and does nothing until the next `start`.
  void withdraw();
  void stop();

  Raft& raft() { return raft_; }
  // Must follow whatever is done to `raft`.
  void advance();
  void wake_applier();
  void step(ServerId from, const RaftMessage& message, Instant now);
  // `syncing` is how long the log's present write has taken.
  void tick(Instant now, Duration running, Duration syncing, bool disk_full);
  // Hands what Raft has to say to the peers.
  void post_messages(Instant now);
  void announce(Envelope& envelope) const;
  void hear(ServerId from, const Leadership& leadership, Instant now);

  // Gives the leadership to the best follower, if there is one. Blocks briefly.
  void abdicate();

  uint64_t applied() const { return state_.applied().index(); }
  bool awaits_laggard(Instant now) const;
  GroupStatus status() const;

 private:
  struct Proposal;
  struct Admitted;
  using CallName = std::pair<decltype(CallId::client), uint64_t>;

  // member.cc
  bool serving() const { return raft_.role() == Raft::Role::leader && raft_.term() == serving_term_; }
  void apply_entries();
  void apply_batch();
  void start_serving();
  void stop_serving();
  void fetch_snapshots();
  Result<void> install_snapshot(ServerId source);
  void raise_stamp(uint64_t index);
  ServerId known_leader() const;

  // member_calls.cc
  Result<Message> serve(Call& call, const Server::Proceed& proceed);
  Result<Message> serve_durable(Call& call, const Server::Proceed& proceed);
  Result<void> await_leadership();
  std::unexpected<Error> not_here() const;
  Result<std::string> propose(Command command, const CommitOptions& options);
  void deliver(uint64_t index, Outcome outcome);
  void abandon_proposals();
  void release_callers();

  // member_leading.cc
  void supervise_duties();
  void govern();
  ServerId best_successor() const;
  void hand_over_unnoticed(ServerId successor);
  void hand_over(ServerId successor);

  Host& host_;
  GroupId id_;
  Raft raft_;
  GroupState state_;
  LeaseTable leases_;
  bool started_ = false;
  bool has_news_ = false;  // Raft may have messages.
  std::vector<Outgoing> outgoing_;

  uint64_t serving_term_ = 0;  // The term that this server leads, once it has applied all earlier ones.
  Duration log_time_{};
  Duration last_proposal_{};
  std::map<uint64_t, Proposal*> proposals_;
  size_t committing_ = 0;
  detail::Link admitted_;
  std::map<CallName, std::optional<std::string>> running_calls_;  // With what a resent copy has committed.
  bool handing_over_ = false;
  std::vector<std::function<void()>> duties_;

  Duration apply_stalled_for_{};
  bool disk_stalled_ = false;
  Instant slow_until_ = kLongAgo;
  uint64_t log_allowance_ = host_.limits.kept_log_bytes;
  bool copying_ = false;
  bool needs_sweep_ = true;
  uint64_t stamp_ = 0;

  // The latest word from a leader.
  ServerId heard_leader_ = 0;
  uint64_t heard_term_ = 0;
  Instant heard_until_ = kLongAgo;  // When it stops being worth a hint.
  Members heard_members_;

  Signal changed_;  // Leadership, the lease, or the progress of a hand-over.
  Signal call_ended_;
  Signal serving_changed_;
  Signal applicable_;
  Signal snapshot_work_;
  int64_t& commits_;
  Server server_;
  Threads threads_;
};

}  // namespace wick::replica
