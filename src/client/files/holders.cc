#include "client/files/holders.h"

#include <deque>

#include "client/files/file_cache.h"
#include "client/locate/cluster_map.h"
#include "client/locate/locator.h"
#include "kernel/ranges/ranges.h"
#include "protocol/file.wick.h"
#include "protocol/retry.h"

namespace wick::files {
namespace {

constexpr Duration kLeastPatience = 20ms;
constexpr Duration kMostPatience = 300ms;
constexpr Duration kTimePerByte = 50ns;
constexpr size_t kSmallCallBytes = 64 << 10;
constexpr Duration kRetryPause = 100ms;
constexpr Duration kProbeTime = 2s;
// A read takes one round trip, and the holder may need another to have the capability judged.
constexpr int kRoundTripsBeforeAProbe = 2;
// A probe or its answer may be lost and sent again, and may need a new channel.
constexpr int kRoundTripsForAProbe = 3;
// Waking a busy machine's process can take this long, however short the path is.
constexpr Duration kLeastRoundTrip = 2ms;
constexpr Duration kQueueBelievedFor = 250ms;
constexpr Duration kLongestQueue = 5s;
constexpr int kSlowestBesideAWinner = 4;
constexpr Duration kTurnsMemory = 30s;
constexpr Duration kShunTime = 10s;
constexpr size_t kMaxRemembered = 4096;

Result<Candidate> candidate_for(const proto::ServerRecord& server) {
  return Candidate{WICK_TRY(Port::from_wire(server.port())), server.id(),
                   std::hash<std::string>()(server.machine())};
}

bool ends_race(Code code) {
  return code == Code::bad_capability || code == Code::denied || code == Code::not_found ||
         code == Code::invalid || code == Code::too_large;
}

// Ranks errors, so that the caller is given the most informative of its candidates' errors.
int weight(Code code) {
  if (ends_race(code)) return 4;
  if (code == Code::no_space) return 3;
  // `corrupt` ranks low, because the copy on a server that did not answer may be sound.
  if (code == Code::corrupt) return 1;
  return code == Code::io ? 0 : 2;
}

}  // namespace

Duration Patience::for_bytes(size_t bytes) const {
  return std::clamp(4 * usual_, kLeastPatience, kMostPatience) + static_cast<int64_t>(bytes) * kTimePerByte;
}

void Patience::learn(Duration took, size_t bytes) {
  if (bytes <= kSmallCallBytes) usual_ += (std::min(took, kMostPatience) - usual_) / 8;
}

class Holders::Running {
 public:
  Running(Holders& holders, const Race& race, const Ask& attempt)
      : holders_(holders), race_(race), attempt_(attempt) {
    for (const Candidate& candidate : race.candidates) runners_.emplace_back(candidate);
  }

  Result<void> finish() {
    while (count(State::won) < race_.needed) {
      Instant next_due = mark_late();
      next_due = std::min(next_due, take_back_hedges());
      const bool is_short = count(State::won) + count(State::running) + count(State::waiting) < race_.needed;
      const bool looks = is_short && race_.look_again;
      if (looks) admit_newcomers();
      const bool hopeless = runners_.size() - count(State::failed) < race_.needed;
      if (hopeless || (error_ && ends_race(error_->code))) {
        // `io` is replaced, because the caller would take it to mean its own machine's disk.
        if (error_ && error_->code == Code::io)
          return fail(Code::unavailable, "too few servers have a working disk: " + error_->message);
        return fail(error_.value_or(Error{Code::unavailable, "too few servers are left to hold files"}));
      }
      if (count(State::won) + count(State::running) < race_.needed && count(State::waiting) > 0) {
        start(best_waiting());
      } else if (!changed_.wait(looks ? std::min(next_due, loop_.now() + kRetryPause) : next_due)) {
        // If this node was the one that stalled, the answers are waiting in its socket.
        loop_.yield();
      }
    }
    for (size_t index = 0; index < runners_.size(); ++index) {
      if (runners_[index].state == State::late) holders_.suspect(runners_[index].candidate.port);
    }
    return {};
  }

 private:
  enum class State { waiting, running, late, won, failed };
  struct Runner {
    Candidate candidate;
    State state = State::waiting;
    Instant started{};
    uint64_t transfers_before = 0;
    bool has_refused = false;
    std::optional<Threads> thread = {};
  };
  struct Win {
    const Runner* runner = nullptr;
    Duration took{};
  };

  size_t count(State state) const { return std::ranges::count(runners_, state, &Runner::state); }

  void admit_newcomers() {
    for (const Candidate& candidate : race_.look_again()) {
      const auto is_same = [&](const Runner& runner) { return runner.candidate.port == candidate.port; };
      if (std::ranges::none_of(runners_, is_same)) runners_.emplace_back(candidate);
    }
  }

  uint64_t transfers_since_start(const Runner& runner) {
    return holders_.health_of(runner.candidate.port).transfers - runner.transfers_before;
  }

  // When one server's link is full the others' mostly are too, and more copies would only slow every save. So
  // one that hands out turns is waited for, unless another has needed none, or gets through far more.
  Instant excused_until(const Runner& runner) {
    const Candidate& candidate = runner.candidate;
    const Instant turns = std::max(holders_.takes_turns_until(candidate.port),
                                   holders_.takes_turns_until(candidate.fed_by.value_or(candidate.port)));
    if (turns < runner.started) return Instant::min();
    const Instant until = turns + race_.patience;
    if (!first_win_) return until;
    const Duration bearable = kSlowestBesideAWinner * first_win_->took;
    const bool is_alone =
        holders_.takes_turns_until(first_win_->runner->candidate.port) < runner.started - kTurnsMemory;
    if (is_alone) return std::min(until, runner.started + bearable);
    if (kSlowestBesideAWinner * transfers_since_start(runner) >= transfers_since_start(*first_win_->runner))
      return until;
    return std::min(until, runner.started + std::max(kLongestQueue, bearable));
  }

  // Marks the candidates that are late, and returns when the next one will be.
  Instant mark_late() {
    Instant next = kNever;
    for (size_t index = 0; index < runners_.size(); ++index) {
      Runner& runner = runners_[index];
      if (runner.state != State::running) continue;
      const Candidate& candidate = runners_[index].candidate;
      const Instant queued =
          race_.silence == Race::Silence::probed ? holders_.queued_until(candidate.port) : Instant();
      const Instant heard = std::max({runner.started, queued, holders_.last_heard(candidate.port)});
      const Duration limit = queued > runner.started ? std::max(race_.limit, kLongestQueue) : race_.limit;
      Instant due = std::min(heard + race_.patience, runner.started + limit);
      if (race_.waits_for_turns && due <= loop_.now()) due = std::max(due, excused_until(runner));
      if (index == 0 && race_.first_limit) due = std::min(due, runner.started + *race_.first_limit);
      if (race_.silence == Race::Silence::probed && candidate.kind != Candidate::Kind::last_resort)
        due = std::min(due, holders_.check_silence(candidate, runner.started));
      if (due <= loop_.now()) {
        runner.state = State::late;
        // Other reads that start from now on should not try the late holder first.
        if (race_.silence == Race::Silence::probed) holders_.suspect(candidate.port);
        probe_waiting_peers();
      } else {
        next = std::min(next, due);
      }
    }
    return next;
  }

  // The first bytes of a crowd delay a slow link's first turns. Once those come, the hedges only lengthen its
  // queues. Returns when to look again.
  Instant take_back_hedges() {
    if (!race_.waits_for_turns || count(State::late) == 0) return kNever;
    for (Runner& runner : runners_) {
      if (runner.state != State::late || runner.has_refused || loop_.now() >= excused_until(runner)) continue;
      runner.state = State::running;
      if (count(State::won) + count(State::running) <= race_.needed) continue;
      Runner& newest = *std::ranges::max_element(runners_, {}, [](const Runner& any) {
        return std::pair(any.state == State::running, any.started);
      });
      newest.thread.reset();
      newest.state = State::waiting;
    }
    return loop_.now() + kLeastPatience;
  }

  // Peers often go together, as when a rack does, and their silences should not be waited out in turn.
  void probe_waiting_peers() {
    for (const Runner& runner : runners_) {
      if (runner.state == State::waiting && runner.candidate.kind == Candidate::Kind::peer)
        holders_.probe_soon(runner.candidate);
    }
  }

  bool machine_taken(size_t machine) const {
    for (size_t index = 0; index < runners_.size(); ++index) {
      const State state = runners_[index].state;
      const bool counts = state == State::running || state == State::won;
      if (counts && runners_[index].candidate.machine == machine) return true;
    }
    return false;
  }

  size_t best_waiting() {
    std::optional<std::pair<int, size_t>> best;
    for (size_t index = 0; index < runners_.size(); ++index) {
      if (runners_[index].state != State::waiting) continue;
      const Candidate& candidate = runners_[index].candidate;
      const int drawback = (holders_.suspected(candidate) && !candidate.has_head_start ? 2 : 0) +
                           (machine_taken(candidate.machine) ? 1 : 0);
      if (drawback == 0) return index;
      if (!best || drawback < best->first) best = {drawback, index};
    }
    return best->second;
  }

  void start(size_t index) {
    runners_[index].state = State::running;
    runners_[index].started = loop_.now();
    if (race_.waits_for_turns)
      runners_[index].transfers_before = holders_.health_of(runners_[index].candidate.port).transfers;
    runners_[index].thread.emplace(loop_).spawn([this, index] {
      Runner& runner = runners_[index];
      runner.state = run(index) ? State::won : State::failed;
      if (runner.state == State::won && race_.waits_for_turns) {
        ++holders_.health_of(runner.candidate.port).transfers;
        if (!first_win_) first_win_ = {&runner, loop_.now() - runner.started};
      }
      changed_.notify_one();
    });
  }

  bool run(size_t index) {
    const Candidate& candidate = runners_[index].candidate;
    // While this candidate is tried again, the race may start the next one.
    const auto stays_in_race = [&](const Error& error) {
      if (error.code != Code::unavailable || loop_.now() + kRetryPause >= race_.retry_until) return false;
      runners_[index].state = State::late;
      runners_[index].has_refused = true;
      changed_.notify_one();
      return true;
    };
    const Result<void> result =
        retry({loop_, kRetryPause}, [&] { return attempt_(candidate); }, stays_in_race);
    if (result) {
      holders_.heard_from(candidate.port);
    } else if (!error_ || weight(result.error().code) > weight(error_->code)) {
      error_ = result.error();
    }
    return result.has_value();
  }

  Holders& holders_;
  Loop& loop_ = holders_.session_.loop();
  const Race& race_;
  const Ask& attempt_;
  std::optional<Error> error_;
  std::optional<Win> first_win_;
  Signal changed_{loop_};
  std::deque<Runner> runners_;  // Attempts refer to their candidates while more are added.
};

Result<void> Holders::race(const Race& race, const Ask& attempt) {
  return Running(*this, race, attempt).finish();
}

Result<std::optional<Candidate>> Holders::find(ServerId server, Instant deadline) {
  const auto map = WICK_TRY(session_.locator().map_listing(server, deadline));
  const proto::ServerRecord* record = find_server(*map, server);
  if (record == nullptr || record->state() == proto::ServerRecord::GONE) return std::nullopt;
  return WICK_TRY(candidate_for(*record));
}

Result<std::vector<Candidate>> Holders::shuffled(Instant deadline) {
  const auto map = WICK_TRY(session_.locator().map(deadline));
  std::vector<Candidate> servers;
  for (const proto::ServerRecord& server : map->servers()) {
    if (server.state() != proto::ServerRecord::ACTIVE) continue;
    servers.push_back(WICK_TRY(candidate_for(server)));
    std::swap(servers.back(), servers[session_.loop().random_below(servers.size())]);
  }
  return servers;
}

Holders::Health& Holders::health_of(const Port& port) {
  if (health_.size() >= kMaxRemembered && !health_.contains(port)) health_.clear();
  return health_[port];
}

void Holders::suspect(const Port& port) {
  health_of(port).suspected = true;
  ++session_.loop().counter("file_holders_suspected_total");
}

void Holders::note_queue(const Port& port) {
  health_of(port).queued_until = session_.loop().now() + kQueueBelievedFor;
}

Instant Holders::queued_until(const Port& port) {
  kernel::Ranges* ranges = kernel::Ranges::of(session_.kernel());
  return std::max(health_of(port).queued_until, ranges != nullptr ? ranges->queue_at(port).until : Instant());
}

Instant Holders::takes_turns_until(const Port& port) {
  return session_.file_cache().couriers.takes_turns_until(port);
}

void Holders::shun(const Port& port) { health_of(port).shunned_until = session_.loop().now() + kShunTime; }

void Holders::learn_round_trip(Duration took) {
  round_trip_.add(std::min(took, kMostPatience), session_.loop().now());
}

bool Holders::suspected(const Candidate& candidate) {
  if (candidate.kind == Candidate::Kind::last_resort) return false;
  const Health& health = health_of(candidate.port);
  if (health.suspected) probe_soon(candidate);
  return health.suspected || session_.loop().now() < health.shunned_until;
}

Instant Holders::check_silence(const Candidate& candidate, Instant asked) {
  const Instant now = session_.loop().now();
  const Duration round_trip = std::max(round_trip_.at(now), kLeastRoundTrip);
  const Health& health = health_of(candidate.port);
  if (candidate.kind == Candidate::Kind::peer && health.probing_since)
    asked = std::min(asked, *health.probing_since);
  const Instant alive = std::max({asked, health.heard, health.answered_probe, queued_until(candidate.port)});
  if (const Instant quiet = alive + kRoundTripsBeforeAProbe * round_trip; now < quiet) return quiet;
  probe_soon(candidate);
  return std::max(alive, *health.probing_since) + kRoundTripsForAProbe * round_trip;
}

void Holders::probe_soon(const Candidate& candidate) {
  Health& health = health_of(candidate.port);
  if (health.probing_since) return;
  health.probing_since = session_.loop().now();
  probes_.spawn([this, candidate] { probe(candidate); });
}

void Holders::probe(const Candidate& candidate) {
  Loop& loop = session_.loop();
  const Instant sent = loop.now();
  const Via via{sent + kProbeTime};
  const auto ask = [&]() -> Result<proto::ProbeReply> {
    if (candidate.kind != Candidate::Kind::peer)
      return proto::StorageStub(session_.kernel()).probe({candidate.port}, {}, via);
    WICK_TRY(proto::PeerCacheStub(session_.kernel()).probe({candidate.port}, {}, via));
    return proto::ProbeReply();
  };
  const Result<proto::ProbeReply> answer = ask();
  if (answer) {
    learn_round_trip(loop.now() - sent);
    if (answer->has_queue()) note_queue(candidate.port);
    Health& health = health_of(candidate.port);
    health.suspected = false;
    health.answered_probe = loop.now();
  } else {
    loop.sleep_for(kRetryPause);
  }
  health_of(candidate.port).probing_since.reset();
}

}  // namespace wick::files
