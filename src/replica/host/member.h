// One group on one server. It drives the group's Raft member, and tells its other parts what follows from
// that.
#pragma once

#include <functional>
#include <utility>
#include <vector>

#include "replica/host/applier.h"
#include "replica/host/digests.h"
#include "replica/host/governor.h"
#include "replica/host/group_server.h"

namespace wick::replica {

class Member final : public Group {
 public:
  Member(MemberContext& host, GroupId id, PersistentState persistent);

  GroupId id() const override { return id_; }
  const Port& port() const override { return host_.keys.group_key(id_).port; }
  void add_machine(MachineId id, StateMachine& machine, Schema commands) override {
    state_.add_machine(id, machine, commands);
  }
  void add_service(Service& service) override { server_.add(service); }
  void set_gate(Server::Wrapper gate) override { server_.set_gate(std::move(gate)); }
  void set_finisher(Finisher finish) override { server_.set_finisher(std::move(finish)); }
  void while_leading(std::function<void()> duty) override { governor_.add_duty(std::move(duty)); }
  std::shared_ptr<void> keep_leading() override { return governor_.keep_leading(); }
  Result<std::string> commit(MachineId machine, std::string command, const CommitOptions& options) override;
  Result<void> read(const std::function<Result<void>(View&)>& reader) override;
  Result<void> read_stale(const std::function<Result<void>(View&)>& reader) override;
  bool leading() const override { return tenure_.leading(); }
  uint64_t term() const override { return tenure_.term(); }
  ProtocolVersion version() const override { return host_.version.in_force(); }
  LeaseTable& leases() override { return tenure_.leases(); }
  Result<void> require_room() const override;

  // Blocks while the state loads.
  void start();
  // The store is damaged: forgets everything, and does nothing until the next `start`.
  void withdraw();
  void stop();
  // Takes the first state of a group that is being added, unless it has taken part already. Blocks.
  void found(std::span<const ServerId> founders, uint64_t era);
  // No heir has a copy from which the group can go on, so they all begin it again, empty. Blocks.
  Result<void> found_again(const Heirs& heirs);
  // False unless this member leads, and the group has now excused that witness. Blocks.
  bool excuse(uint32_t witness_ip);
  // As `Raft::enter_era`.
  void enter_era(const Heirs& heirs, bool vouched_for);

  Raft& raft() { return raft_; }
  Disputes& disputes() { return disputes_; }
  Digests& digests() { return digests_; }
  LogArchive& archive() { return archive_; }
  // Call it after every change to `raft`.
  void advance();
  void wake_applier() { applier_.wake(); }
  void step(ServerId from, const RaftMessage& message, Instant now);
  // `syncing` is how long the log's present write has taken.
  void tick(Instant now, Duration running, Duration syncing, bool disk_full);
  // Hands what Raft has to say to the peers.
  void post_messages(Instant now);
  void announce(Envelope& envelope) const;
  void hear(ServerId from, const Leadership& leadership, Instant now);

  // Gives the leadership to the best follower, if there is one. Blocks briefly.
  void abdicate() { governor_.abdicate(); }

  uint64_t applied() const { return state_.applied().index(); }
  bool awaits_laggard(Instant now) const { return retention_.awaits_laggard(now); }
  // Its state cannot follow the log, or has not. To its group it is then as if cut off, so it erases nothing.
  bool is_halted() const {
    return !state_.obstacle().empty() || state_.is_outvoted(host_.era) || host_.version.is_too_old();
  }
  GroupStatus status() const;
  Holding holding() const;
  // As `Replicas::refusal`.
  std::string refusal() const;

 private:
  enum class Stage : uint8_t { unloaded, running, stopped };

  bool is_running() const { return stage_ == Stage::running; }
  void on_applied(uint64_t first, std::vector<Outcome> outcomes);
  std::string names(const std::set<ServerId>& servers) const;
  uint32_t stopping_witness() const { return disputes_.open().empty() ? 0 : disputes_.open().front()->ip(); }
  void note_stop(uint32_t witness_ip);
  Result<void> await_agreement();
  void start_serving();
  void stop_serving();

  MemberContext& host_;
  GroupId id_;
  Stage stage_ = Stage::unloaded;
  Raft raft_;
  bool may_have_messages_ = false;
  std::vector<Outgoing> outgoing_;  // Reused, to save an allocation for each turn.
  GroupState state_{host_.loop, host_.store, id_, host_.limits};
  Digests digests_{host_, id_, raft_, state_, [this] { advance(); }};
  DiskHealth disk_;
  LogArchive archive_{host_, id_, raft_, [this] { snapshots_.sweep_soon(); }};
  LogRetention retention_{host_, raft_, archive_};
  SnapshotFetcher snapshots_{host_, id_, raft_, state_, [this] { advance(); }};
  LeaderNews news_{host_, id_, raft_};
  Tenure tenure_{host_.loop, raft_, news_};
  Applier applier_{host_.loop,         raft_,      state_,
                   tenure_.warrants(), snapshots_, std::bind_front(&Member::on_applied, this)};
  Proposals proposals_{host_.loop, raft_, state_, retention_, tenure_, host_.version, [this] { advance(); }};
  Governor governor_{host_, id_, raft_, disk_, tenure_, proposals_, [this] { advance(); }};
  Disputes disputes_{host_, raft_, state_, proposals_, id_};
  GroupServer server_{host_, id_, state_, tenure_, proposals_, disputes_};
  Threads threads_{host_.loop};
};

}  // namespace wick::replica
