#include "client/files/holders.h"

#include "client/cluster_map.h"
#include "client/locator.h"
#include "protocol/file.wick.h"

namespace wick::files {
namespace {

constexpr Duration kLeastPatience = 20ms;
constexpr Duration kMostPatience = 300ms;
constexpr Duration kTimePerByte = 50ns;
constexpr size_t kSmallCallBytes = 64 << 10;
constexpr Duration kRetryPause = 100ms;
constexpr Duration kProbeTime = 2s;
// Peers take no probes, so suspicion of them just lapses.
constexpr Duration kPeerSuspicion = 10s;
constexpr size_t kMaxRemembered = 4096;

Result<Candidate> candidate_for(const proto::ServerRecord& server) {
  return Candidate{WICK_TRY(Port::from_wire(server.port())), server.id(),
                   std::hash<std::string>()(server.machine())};
}

bool ends_race(Code code) {
  return code == Code::bad_capability || code == Code::denied || code == Code::not_found ||
         code == Code::invalid || code == Code::too_large;
}

// Which of several candidates' errors tells the caller most.
int weight(Code code) {
  if (ends_race(code)) return 4;
  if (code == Code::no_space) return 3;
  // One bad copy says nothing of the copy on a server that did not answer.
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
  Running(Holders& holders, const Race& race, const Attempt& attempt)
      : holders_(holders), race_(race), attempt_(attempt), runners_(race.candidates.size()) {}

  Result<void> finish() {
    while (count(State::won) < race_.needed) {
      const bool hopeless = runners_.size() - count(State::failed) < race_.needed;
      if (hopeless || (error_ && ends_race(error_->code))) {
        // To the caller, `io` would mean its own machine's disk.
        if (error_ && error_->code == Code::io)
          return fail(Code::unavailable, "too few servers have a working disk: " + error_->message);
        return fail(error_.value_or(Error{Code::unavailable, "too few servers are left to hold files"}));
      }
      const Instant next_due = mark_late();
      if (count(State::won) + count(State::running) < race_.needed && count(State::waiting) > 0) {
        start(best_waiting());
      } else {
        changed_.wait(next_due);
      }
    }
    for (size_t index = 0; index < runners_.size(); ++index) {
      if (runners_[index].state == State::late) holders_.suspect(race_.candidates[index].port);
    }
    return {};
  }

 private:
  enum class State { waiting, running, late, won, failed };
  struct Runner {
    State state = State::waiting;
    Instant started{};
  };

  size_t count(State state) const { return std::ranges::count(runners_, state, &Runner::state); }

  // Returns when the next one will be late.
  Instant mark_late() {
    Instant next = kNever;
    for (size_t index = 0; index < runners_.size(); ++index) {
      Runner& runner = runners_[index];
      if (runner.state != State::running) continue;
      const Instant heard = std::max(runner.started, holders_.health_of(race_.candidates[index].port).heard);
      const Instant due = std::min(heard + race_.patience, runner.started + race_.limit);
      if (due <= loop_.now()) {
        runner.state = State::late;
      } else {
        next = std::min(next, due);
      }
    }
    return next;
  }

  bool machine_taken(size_t machine) const {
    for (size_t index = 0; index < runners_.size(); ++index) {
      const State state = runners_[index].state;
      const bool counts = state == State::running || state == State::won;
      if (counts && race_.candidates[index].machine == machine) return true;
    }
    return false;
  }

  size_t best_waiting() {
    std::optional<std::pair<int, size_t>> best;
    for (size_t index = 0; index < runners_.size(); ++index) {
      if (runners_[index].state != State::waiting) continue;
      const Candidate& candidate = race_.candidates[index];
      const int drawback =
          (holders_.suspected(candidate) ? 2 : 0) + (machine_taken(candidate.machine) ? 1 : 0);
      if (drawback == 0) return index;
      if (!best || drawback < best->first) best = {drawback, index};
    }
    return best->second;
  }

  void start(size_t index) {
    runners_[index] = {State::running, loop_.now()};
    threads_.spawn([this, index] {
      runners_[index].state = run(index) ? State::won : State::failed;
      changed_.notify_one();
    });
  }

  bool run(size_t index) {
    const Candidate& candidate = race_.candidates[index];
    Result<void> result = attempt_(candidate);
    while (!result && result.error().code == Code::unavailable &&
           loop_.now() + kRetryPause < race_.retry_until) {
      runners_[index].state = State::late;
      changed_.notify_one();
      loop_.sleep_for(kRetryPause);
      result = attempt_(candidate);
    }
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
  const Attempt& attempt_;
  std::vector<Runner> runners_;
  std::optional<Error> error_;
  Signal changed_{loop_};
  Threads threads_{loop_};
};

Result<void> Holders::race(const Race& race, const Attempt& attempt) {
  return Running(*this, race, attempt).finish();
}

Result<std::optional<Candidate>> Holders::find(ServerId server, Instant deadline) {
  auto map = WICK_TRY(session_.locator().map(deadline));
  if (find_server(*map, server) == nullptr) map = WICK_TRY(session_.locator().refresh(deadline));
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
  health_of(port).suspected_at = session_.loop().now();
  ++session_.loop().counter("file_holders_suspected_total");
}

bool Holders::suspected(const Candidate& candidate) {
  Health& health = health_of(candidate.port);
  if (!health.suspected_at) return false;
  if (candidate.server == 0) return session_.loop().now() < *health.suspected_at + kPeerSuspicion;
  if (!std::exchange(health.probing, true)) probes_.spawn([this, port = candidate.port] { probe(port); });
  return true;
}

void Holders::probe(const Port& port) {
  Loop& loop = session_.loop();
  if (proto::StorageStub(session_.kernel()).probe({port}, {}, {loop.now() + kProbeTime})) {
    health_of(port).suspected_at.reset();
  } else {
    loop.sleep_for(kRetryPause);
  }
  health_of(port).probing = false;
}

}  // namespace wick::files
