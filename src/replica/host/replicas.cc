// Puts one server's groups together with the log, the store, the links and the clock that they share.
#include "replica/host/replicas.h"

#include <spdlog/spdlog.h>

#include <array>
#include <utility>

#include "protocol/gates.h"
#include "protocol/group_counts.h"
#include "protocol/points.h"
#include "replica/host/baton_relay.h"
#include "replica/host/eras.h"
#include "replica/host/log_spool.h"
#include "replica/host/member.h"
#include "replica/host/snapshots.h"
#include "replica/skipped_numbers.h"
#include "replica/storage/log_writer.h"

namespace wick::replica {
namespace {

constexpr size_t kCopiesAtOnce = 2;
// A tick that comes later than this means that the server was not running.
constexpr Duration kLateness = 20ms;
// A disk that takes this long over one write is as good as failed.
constexpr Duration kLongestSync = 10s;
constexpr std::string_view kOldDisk = "this server's data is older than what it had written before";
constexpr std::string_view kCopiedDisk =
    "this server's data has been copied or restored, so it counts as old";
constexpr std::string_view kUnsignedData =
    "its data is from 0.3.0 or earlier, so it cannot tell an old copy or another server's files from its "
    "own; "
    "if you have copied any, check that the latest changes are there, and run `wick fsck --read /`";

// The store is seldom flushed, so only the log may have the entry that raised it.
uint32_t version_on_disk(const Applied& applied, const PersistentState& persistent) {
  uint32_t version = applied.version();
  for (uint64_t index = applied.index() + 1; index <= persistent.state.commit(); ++index)
    version = std::max(version, parse_record<Command>(persistent.log.at(index).data()).version());
  return version;
}

int64_t time_on_disk(const Applied& applied, const Log& log) {
  for (uint64_t index = log.last().index; index > log.base().index; --index) {
    if (const int64_t time = parse_record<Command>(log.at(index).data()).wall_time()) return time;
  }
  return applied.wall_time();
}

class ServerReplicas final : public Replicas, public ReplicaService {
 public:
  ServerReplicas(Kernel& kernel, Disk& disk, const ClusterKeys& keys, ServerId self, const Port& own_port,
                 const Consent& consent, const ReplicaLimits& limits, WitnessRecord record)
      : ReplicaService(keys.mint()),
        loop_(kernel.loop()),
        reserve_(loop_, disk),
        store_(loop_, disk, reserve_, limits.cache_bytes, consent),
        snapshots_(loop_, store_),
        witness_(loop_, self, std::move(record)),
        peers_(kernel, keys, self, own_port,
               {std::bind_front(&ServerReplicas::deliver, this),
                std::bind_front(&ServerReplicas::announce, this),
                std::bind_front(&ServerReplicas::testify, this),
                std::bind_front(&ServerReplicas::recognise, this), std::bind_front(&Eras::number, &eras_)}),
        eras_(loop_, store_, peers_,
              {std::bind_front(&ServerReplicas::last_positions, this),
               std::bind_front(&ServerReplicas::on_era_closed, this),
               std::bind_front(&ServerReplicas::on_era_entered, this)}),
        pump_(loop_, [this] { pump(); }),
        clock_(loop_, [this] { on_clock(); }),
        host_{kernel, loop_,    keys,   self,  limits,
              store_, reserve_, peers_, pump_, Semaphore(loop_, kCopiesAtOnce)},
        threads_(loop_) {}
  ~ServerReplicas() override { stop(); }

  Result<void> load(Disk& disk, const Consent& consent) {
    WICK_TRY(store_.open());
    std::array<Applied, kMostGroups> applied;
    std::array<Terms, kMostGroups> terms;
    const auto read_all = [&] {
      for (GroupId group = 0; group < kMostGroups; ++group) {
        applied[group] = read_applied(store_, group);
        if (applied[group].format() <= kStoreFormat) terms[group] = read_terms(store_, group, applied[group]);
      }
      eras_.load();
    };
    while (!unless_damaged(read_all)) store_.replace();
    if (std::ranges::any_of(applied, [](const Applied& each) { return each.format() > kStoreFormat; })) {
      return fail(Code::invalid,
                  "this server's data was written by a later release of Wick: run that release");
    }

    host_.era = era();
    host_.era_began = eras_.era().wall_time();
    std::array<PersistentState, kMostGroups> persistent;
    Frame frame;
    const auto replay = [&](std::string_view payload) {
      WICK_CHECK(frame.ParseFromArray(payload.data(), static_cast<int>(payload.size())));
      for (const LogRecord& record : frame.records()) {
        persistent.at(record.group()).replay(record);
        note_group(record.group());
      }
    };
    WriteAheadLog log = WICK_TRY(WriteAheadLog::open(loop_, disk, replay, consent));
    const bool behind = witness_.begin_at(frame);
    const auto was_trusted = [](const PersistentState& each) { return each.state.trusted(); };
    if (behind && std::ranges::any_of(persistent, was_trusted))
      spdlog::warn(witness_.is_copy() ? kCopiedDisk : kOldDisk);
    for (GroupId group = 0; group < kMostGroups; ++group) {
      if (applied[group].index() > 0) note_group(group);
      persistent[group].rest_on({applied[group].term(), applied[group].index()}, applied[group].members(),
                                std::move(terms[group]));
      host_.version.note(version_on_disk(applied[group], persistent[group]));
      persistent[group].behind = behind;
      started_with_ = std::max(started_with_, time_on_disk(applied[group], persistent[group].log));
      persistent[group].heirs = eras_.heirs();
      members_.push_back(std::make_unique<Member>(host_, group, std::move(persistent[group])));
    }
    if (host_.version.is_too_old()) return fail(Code::invalid, host_.version.refusal());
    const auto has_data = [](const auto& member) { return !member->raft().log().blank(); };
    if (!is_open(Gate::signed_data, version()) && std::ranges::any_of(members_, has_data)) {
      caution_ = kUnsignedData;
      spdlog::warn(caution_);
    }
    frame.clear_records();
    last_frame_ = frame;
    was_old_ = behind;
    writer_ = std::make_unique<LogWriter>(host_, reserve_, std::move(log), witness_, members_);
    return {};
  }

  Group& group(GroupId id) override { return *members_.at(id); }
  GroupId groups() const override { return host_.groups; }

  void start() override {
    for (const auto& member : members_) member->start();
    if (!eras_.is_open()) on_era_closed();
    running_ = true;
    relay_.begin_at(last_frame_);
    writer_->start();
    threads_.spawn([this] { reserve_.keep(); });
    threads_.spawn([this] { witness_.keep_saving(); });
    threads_.spawn([this] { witness_.keep_stamping(); });
    threads_.spawn([this] { relay_.fetch(); });
    threads_.spawn([this] { eras_.run(); });
    threads_.spawn([this] { replace_damaged_stores(); });
    peers_.announce_soon();
    last_tick_ = clock_due_ = loop_.now();
    clock_.start(clock_due_);
  }

  void hand_over() override {
    host_.stopping = true;
    // This pause lets the server hear whether the whole cluster is stopping, in which case nothing need be
    // handed over.
    loop_.sleep_for(2 * kHeartbeat);
    Threads handing(loop_);
    for (const auto& member : in_use()) handing.spawn([&member] { member->abdicate(); });
    handing.join();
    // This pause lets the last messages leave, and lets waiting callers be sent to the successors.
    loop_.sleep_for(kHeartbeat);
    relay_.leave(roster_, *writer_);
  }

  void stop() override {
    running_ = false;
    threads_.cancel();
    if (writer_ != nullptr) writer_->stop();
    for (const auto& member : members_) member->stop();
    peers_.stop();
    clock_.stop();
  }

  void set_roster(const proto::ClusterMap& map) override {
    const std::vector<proto::ServerRecord> servers(map.servers().begin(), map.servers().end());
    for (const proto::ServerRecord& server : servers) peers_.learn(server);
    // A longer roster with a lower version replaces one that this server made alone on an old disk.
    if (map.version() < roster_version_ &&
        (map.version() == 0 || map.servers_size() <= roster_.servers_size()))
      return;
    roster_version_ = map.version();
    roster_ = map;
    host_.may_change_members = map.version() > 0;
    const GroupId groups = begun_groups(map);
    note_group(groups - 1);
    host_.placement = place_groups(servers, groups);
    host_.placement.resize(kMostGroups);
    host_.gone.clear();
    for (const proto::ServerRecord& server : servers) {
      if (server.state() == proto::ServerRecord::GONE) host_.gone.push_back(server.id());
    }
    for (const auto& member : in_use()) {
      const std::vector<ServerId>& wanted = host_.placement[member->id()];
      member->raft().prefer(wanted.empty() ? 0 : wanted.front());
    }
  }

  void complete(proto::ClusterMap& roster) const override { eras_.complete(roster); }
  bool is_given_up(ServerId server) const override { return eras_.is_given_up(server); }

  void on_new_leader(std::function<void(GroupId, ServerId)> listener) override {
    host_.on_new_leader = std::move(listener);
  }

  GroupStatus status(GroupId id) const override {
    GroupStatus status = members_.at(id)->status();
    status.voting &= eras_.is_open();
    if (!status.member || status.voting) return status;
    if (witness_.is_copy() && members_.at(id)->raft().outdated())
      status.waiting_for += "; copied or restored files count as old until `wick recover` accepts them";
    if (std::string first = eras_.waiting_for(); !first.empty()) status.waiting_for = std::move(first);
    return status;
  }

  uint32_t version() const override { return host_.version.in_force(); }
  std::string_view caution() const override { return caution_; }
  uint64_t era() const override { return eras_.number(); }
  uint64_t era_of_last_loss(GroupId group) const override { return doubted_in(eras_.era(), group); }
  void on_new_era(std::function<void()> listener) override { on_new_era_ = std::move(listener); }
  uint64_t progress() const override { return witness_.progress(); }
  bool is_outrun() const override { return outrun_ || rivals_.must_stop(); }
  bool awaits_rival() const override { return rivals_.must_wait(loop_.now()); }

  std::string dispute() const override {
    return host_.stopped_by.empty() ? "" : describe_dispute(host_.stopped_by.begin()->second);
  }

  bool lacks_latest(const std::vector<proto::GroupPoint>& points, Address witness) const override {
    const proto::GroupPoint* latest = nullptr;
    for (const proto::GroupPoint& point : points) {
      if (point.group() >= kMostGroups || members_[point.group()]->raft().log().blank()) continue;
      if (latest == nullptr || point.wall_time() > latest->wall_time()) latest = &point;
    }
    return latest != nullptr && members_[latest->group()]->disputes().lacks(from_proto(*latest), witness.ip);
  }

  std::string refusal() const override {
    if (host_.version.is_too_old()) return host_.version.refusal();
    for (const auto& member : in_use()) {
      if (std::string reason = member->refusal(); !reason.empty()) return reason;
    }
    return eras_.refusal();
  }

  bool is_admitted() const override {
    return has_heard_any_ && !outrun_ && !awaits_rival() && eras_.is_open() && refusal().empty();
  }

  bool store_checked() const override { return store_.checked(); }
  std::string disk_trouble() const override { return reserve_.trouble(); }
  Duration silence(ServerId server) const override { return peers_.silence(server); }
  Duration absence(ServerId server) const override { return peers_.absence(server); }
  bool has_heard(ServerId server) const override { return peers_.has_heard(server); }

 private:
  std::span<const std::unique_ptr<Member>> in_use() const { return std::span(members_).first(host_.groups); }

  // The roster may be behind the disk or another server. False if there can be no such group.
  bool note_group(uint32_t group) {
    if (group >= kMostGroups) return false;
    host_.groups = std::max<GroupId>(host_.groups, group + 1);
    return true;
  }

  Result<void> verify(Call& call) override { return host_.keys.require_server(call.capability); }

  Result<Envelope> exchange(Call& call, const Envelope& envelope) override {
    if (!running_) return Envelope();
    WICK_TRY(peers_.receive(envelope, call.from));
    const Instant now = loop_.now();
    for (const RaftMessage& message : envelope.messages()) {
      if (message.group() < kMostGroups) members_[message.group()]->post_messages(now);
    }
    return peers_.reply_to(envelope.from());
  }

  Result<proto::Nothing> found(Call& /*call*/, const Founding& founding) override {
    if (!running_ || !eras_.is_open() || founding.era() != era()) return fail(Code::busy);
    if (founding.group() < kFoundedGroups || !among(founding.founders(), host_.self) ||
        !note_group(founding.group()))
      return fail(Code::invalid, "this server cannot found that group");
    for (const ServerId server : founding.expelled()) {
      if (server != host_.self) members_[founding.group()]->raft().do_without(server);
    }
    // An excuse begins no era, and no era has so low a number.
    const uint64_t founded_in = std::max<uint64_t>(eras_.heirs().era, founding.follows_loss() ? 1 : 0);
    unless_damaged([&] {
      members_[founding.group()]->found(
          {founding.founders().data(), static_cast<size_t>(founding.founders_size())}, founded_in);
    });
    return proto::Nothing();
  }

  uint64_t most_skipped() {
    uint64_t most = 0;
    for (const auto& member : in_use()) {
      std::ignore = member->read_stale([&](View& view) -> Result<void> {
        most = std::max(most, skipped_numbers(view));
        return {};
      });
    }
    return most;
  }

  Result<Holdings> show_holdings(Call& /*call*/, const HoldingsQuery& query) override {
    if (!running_) return fail(Code::busy);
    Holdings holdings;
    if (query.sought().empty()) holdings.set_most_skipped(most_skipped());
    for (const auto& member : in_use()) {
      if (!member->raft().log().blank()) *holdings.add_copies() = member->holding();
    }
    for (const LogPosition& sought : query.sought()) {
      holdings.add_found(sought.group() < kMostGroups &&
                         members_[sought.group()]->raft().log().has_had({sought.term(), sought.index()}));
    }
    holdings.set_groups(host_.groups);
    testify(*holdings.mutable_testimony(), true);
    holdings.set_progress(witness_.progress());
    holdings.set_was_old(was_old_);
    holdings.set_started_with(started_with_);
    *holdings.mutable_era() = eras_.era();
    holdings.set_knows_later_era(!eras_.is_open());
    *holdings.mutable_servers() = roster_.servers();
    for (proto::ServerRecord& heard : peers_.records()) *holdings.add_servers() = std::move(heard);
    return holdings;
  }

  Result<proto::Nothing> begin_era(Call& /*call*/, const Era& era) override {
    const auto is_group = [](uint32_t group) { return group < kMostGroups; };
    if (std::ranges::count(era.heirs(), host_.self, &proto::ServerRecord::id) == 0 ||
        !std::ranges::all_of(era.groups(), is_group) || !std::ranges::all_of(era.lost_groups(), is_group))
      return fail(Code::invalid, "this server cannot begin that era");
    Result<void> begun = fail(Code::busy);
    if (running_) unless_damaged([&] { begun = eras_.begin(era); });
    WICK_TRY(begun);
    for (const uint32_t group : era.lost_groups()) {
      note_group(group);
      WICK_TRY(members_[group]->found_again(eras_.heirs()));
    }
    return proto::Nothing();
  }

  Result<proto::Nothing> leave_out(Call& /*call*/, const Era& era) override {
    if (!running_ || !unless_damaged([&] { eras_.be_left_out(era); })) return fail(Code::busy);
    return proto::Nothing();
  }

  Result<Excused> excuse(Call& /*call*/, const Testimony& witness) override {
    Excused excused;
    for (const auto& member : in_use()) {
      if (member->excuse(witness.ip())) excused.add_groups(member->id());
    }
    return excused;
  }

  Result<TwinVerdict> meet_twin(Call& /*call*/, const TwinProgress& twin) override {
    outrun_ |= twin.progress() > witness_.settled_progress();
    TwinVerdict verdict;
    verdict.set_gives_way(outrun_);
    return verdict;
  }

  Result<proto::Nothing> keep_baton(Call& /*call*/, const Baton& baton) override {
    if (!running_) return fail(Code::busy);
    WICK_TRY(relay_.keep(baton));
    return proto::Nothing();
  }

  Result<Baton> return_baton(Call& /*call*/, const Baton& sought) override {
    return relay_.give_back(sought);
  }

  Result<SnapshotPart> read_snapshot(Call& /*call*/, const SnapshotCursor& cursor) override {
    if (cursor.group() >= kMostGroups) return fail(Code::invalid, "there is no such group");
    Result<SnapshotPart> part = fail(Code::unavailable, "the server's store is not ready");
    if (running_ && cursor.era() == era() && !members_[cursor.group()]->is_halted())
      unless_damaged([&] { part = snapshots_.read(cursor); });
    const Raft& raft = members_[cursor.group()]->raft();
    if (!raft.log().has_had({cursor.committed_term(), cursor.committed_index()}))
      return fail(Code::unavailable, "the source lacks an entry that the reader has committed");
    if (part) part->set_term(raft.term());
    return part;
  }

  Result<LogPart> read_log(Call& /*call*/, const LogPosition& after) override {
    if (after.group() >= kMostGroups) return fail(Code::invalid, "there is no such group");
    const uint64_t asked_in = era();
    Result<LogPart> part = fail(Code::unavailable, "the server's store is not ready");
    unless_damaged([&] { part = members_[after.group()]->archive().read({after.term(), after.index()}); });
    if (part) part->set_era(asked_in);
    return part;
  }

  void distrust_disk() {
    was_old_ = true;
    if (std::ranges::any_of(in_use(), [](const auto& member) { return member->raft().trusted(); }))
      spdlog::warn(kOldDisk);
    for (const auto& member : in_use()) member->raft().distrust_disk();
  }

  std::vector<LogPosition> last_positions() const {
    std::vector<LogPosition> positions;
    for (const auto& member : in_use()) {
      if (!member->raft().log().blank()) positions.push_back(member->holding().last());
    }
    return positions;
  }

  void on_era_closed() {
    for (const auto& member : members_) {
      member->raft().leave_era(loop_.now());
      member->advance();
    }
  }

  void on_era_entered(bool as_heir) {
    host_.era = era();
    host_.era_began = eras_.era().wall_time();
    host_.stopped_by.clear();
    const auto& groups = eras_.era().groups();
    for (const uint32_t group : groups) note_group(group);
    for (const auto& member : members_)
      member->enter_era(eras_.heirs(), as_heir && among(groups, member->id()));
    roster_version_ = 0;
    peers_.announce_soon();
    if (on_new_era_) on_new_era_();
  }

  Presence presence() const { return witness_.presence(host_.kernel.address()); }

  void testify(Envelope& envelope, bool in_full) const {
    *envelope.mutable_presence() = presence();
    witness_.tell(envelope, in_full);
    envelope.set_era(era());
    host_.version.tell(envelope);
  }

  bool recognise(const Envelope& envelope) {
    rivals_.hear(envelope, presence(), loop_.now());
    return !outrun_ && !awaits_rival() && eras_.hear(envelope);
  }

  void deliver(const Envelope& envelope) {
    has_heard_any_ = true;
    host_.version.hear(envelope);
    if (witness_.hear(envelope)) distrust_disk();
    if (!eras_.is_open()) return;
    const Instant now = loop_.now();
    for (const RaftMessage& message : envelope.messages()) {
      if (note_group(message.group())) members_[message.group()]->step(envelope.from(), message, now);
    }
    for (const Leadership& leadership : envelope.leaderships()) {
      if (note_group(leadership.group()))
        members_[leadership.group()]->hear(envelope.from(), leadership, now);
    }
    for (const Checkpoint& checkpoint : envelope.checkpoints()) {
      if (note_group(checkpoint.group()))
        members_[checkpoint.group()]->digests().hear(envelope.from(), checkpoint);
    }
  }

  void announce(Envelope& envelope) const {
    for (const auto& member : in_use()) member->announce(envelope);
  }

  // It runs once the loop has nothing else to do, so that everything that is ready shares an envelope and a
  // sync.
  void pump() {
    if (!running_) return;
    const Instant now = loop_.now();
    Instant due = last_tick_ + kHeartbeat;
    for (const auto& member : in_use()) {
      member->post_messages(now);
      due = std::min(due, member->raft().election_due());
    }
    peers_.flush();
    writer_->wake();
    for (const auto& member : in_use()) member->wake_applier();
    if (due < clock_due_ || !clock_.running()) clock_.start(clock_due_ = std::max(due, now));
  }

  bool hears_all() const {
    return std::ranges::all_of(roster_.servers(), [&](const proto::ServerRecord& server) {
      return server.state() == proto::ServerRecord::GONE || peers_.is_in_touch(server.id());
    });
  }

  void on_clock() {
    const Instant now = loop_.now();
    const Duration paused = now - clock_due_ > kLateness ? now - clock_due_ : Duration();
    if (paused > Duration()) {
      ++loop_.counter("replica_pauses_total");
      for (const auto& member : in_use()) member->raft().was_paused(paused, now);
    }
    if (now >= last_tick_ + kHeartbeat) {
      const Duration running = std::min(now - std::exchange(last_tick_, now), kHeartbeat + kLateness);
      const Duration syncing = writer_->tick(running);
      peers_.tick(running, reserve_.trouble().empty() ? syncing > kLongestSync : !reserve_.is_only_full());
      host_.whole_since = paused < kLapse && hears_all() ? std::min(host_.whole_since, now) : now;
      host_.version.poll(roster_, host_.whole_since < now);
      snapshots_.close_idle();
      host_.laggards =
          std::ranges::count_if(in_use(), [&](const auto& member) { return member->awaits_laggard(now); });
      for (const auto& member : in_use()) member->tick(now, running, syncing, reserve_.running_out());
      int64_t& log_bytes = loop_.counter("replica_log_bytes") = 0;
      for (const auto& member : in_use()) {
        const Log& log = member->raft().log();
        log_bytes += static_cast<int64_t>(log.bytes_after(log.base().index));
      }
    }
    for (const auto& member : in_use()) {
      if (now < member->raft().election_due()) continue;
      member->raft().check_election(now);
      member->advance();
    }
    pump();
  }

  void replace_damaged_stores() {
    while (true) {
      store_.await_damage();
      writer_->stop_flushing();
      for (const auto& member : members_) member->withdraw();
      snapshots_.close_all();
      do store_.replace();
      while (!unless_damaged([&] { eras_.save(); }));
      for (const auto& member : members_) member->start();
      writer_->start_flushing();
    }
  }

  Loop& loop_;
  Reserve reserve_;
  SharedStore store_;
  SnapshotSource snapshots_;
  Witness witness_;
  Peers peers_;
  Eras eras_;
  Timer pump_;
  Timer clock_;
  MemberContext host_;
  std::vector<std::unique_ptr<Member>> members_;
  std::unique_ptr<LogWriter> writer_;
  BatonRelay relay_{host_, witness_, members_};
  Frame last_frame_;          // At the start, without its records.
  int64_t started_with_ = 0;  // These two are as in `Holdings`.
  std::string_view caution_;
  bool was_old_ = false;
  std::function<void()> on_new_era_;
  bool running_ = false;
  bool has_heard_any_ = false;
  bool outrun_ = false;  // By a twin.
  Rivals rivals_{loop_.now()};
  uint64_t roster_version_ = 0;
  proto::ClusterMap roster_;
  Instant last_tick_;
  Instant clock_due_;
  Threads threads_;
};

}  // namespace
}  // namespace wick::replica

namespace wick {

Result<std::unique_ptr<Replicas>> Replicas::open(Kernel& kernel, Disk& disk, const ClusterKeys& keys,
                                                 ServerId self, Server& own_port, const Consent& consent,
                                                 const ReplicaLimits& limits, WitnessRecord record) {
  auto replicas = std::make_unique<replica::ServerReplicas>(kernel, disk, keys, self, own_port.port(),
                                                            consent, limits, std::move(record));
  WICK_TRY(replicas->load(disk, consent));
  own_port.add(*replicas);
  return replicas;
}

}  // namespace wick
