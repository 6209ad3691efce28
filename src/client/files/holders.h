// Hedged calls. Bytes can go to, or come from, more than one place, so nobody waits long for a silent one:
// another is tried beside it, and whoever lost that race goes last until it answers a probe.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <unordered_map>
#include <vector>

#include "client/files/recent_peak.h"
#include "protocol/cluster.h"
#include "wick/session.h"
#include "wick/threads.h"

namespace wick::files {

struct Candidate {
  // A last resort is not a port to call, but some other way to the same bytes.
  enum class Kind : uint8_t { holder, peer, last_resort };

  static Candidate last_resort() { return {.port = {}, .kind = Kind::last_resort}; }

  Port port;
  ServerId server = 0;  // 0 for anything but a server's storage.
  size_t machine = 0;   // Equal for servers that share hardware.
  Kind kind = Kind::holder;
  bool has_head_start =
      false;  // It has so much of an upload that it is worth asking even if it is suspected.
  std::optional<Port> fed_by = {};  // Its bytes are passed on by that one, and so wait for that one's turns.
};

// How long to wait for one kind of call before trying elsewhere too.
class Patience {
 public:
  Duration for_bytes(size_t bytes) const;
  void learn(Duration took, size_t bytes);

 private:
  Duration usual_ = 5ms;
};

struct Race {
  // A candidate that is probed is also late once it has left a probe unanswered for a few round trips.
  enum class Silence : uint8_t { waited_out, probed };

  std::vector<Candidate> candidates;  // Best first.
  size_t needed = 1;
  // Counts from the candidate's last answer to any call, so a long queue is not taken for silence.
  Duration patience{};
  Duration limit = 600ms;  // A candidate is late after this long, even if it is answering other calls.
  // The same for the first candidate, even if it says that it has a queue.
  std::optional<Duration> first_limit = {};
  // Until then, a candidate that is `unavailable` is tried again. Each attempt keeps its own deadline.
  Instant retry_until;
  Silence silence = Silence::waited_out;
  bool waits_for_turns = false;  // The attempts are long transfers into a server.
  // While the race is short of candidates, this is asked now and then for a new list. It must not block.
  std::function<std::vector<Candidate>()> look_again = {};
};

class Holders {
 public:
  using Ask = std::function<Result<void>(const Candidate&)>;

  explicit Holders(Session& session) : session_(session), probes_(session.loop()) {}

  // Nothing if the server has gone for good.
  Result<std::optional<Candidate>> find(ServerId server, Instant deadline);
  // All the servers that take new files, in random order.
  Result<std::vector<Candidate>> shuffled(Instant deadline);

  // Succeeds once `needed` attempts have, and cancels the rest. An error about the caller's own request or
  // capability ends the race at once.
  Result<void> race(const Race& race, const Ask& attempt);

  bool suspected(const Candidate& candidate);
  // From now on the port is tried last, until it answers a probe.
  void suspect(const Port& port);
  // The port has given a wrong answer, so it goes last for a while, however lively it is.
  void shun(const Port& port);
  // Records the duration of a call that the server answered without waiting.
  void learn_round_trip(Duration took);
  // Until then, transfers with that server are getting their turns on a full link.
  Instant takes_turns_until(const Port& port);
  Instant last_heard(const Port& port) { return health_of(port).heard; }
  void heard_from(const Port& port) { health_of(port).heard = session_.loop().now(); }

  // Its disk has a queue that is moving. For a while, reads wait for it in place of lengthening another's
  // too.
  void note_queue(const Port& port);

  Patience& read_patience() { return read_patience_; }
  Patience& save_patience() { return save_patience_; }

 private:
  class Running;
  struct Health {
    Instant heard{};
    uint64_t transfers = 0;  // That it has completed in races that wait for turns.
    Instant answered_probe{};
    std::optional<Instant> probing_since;
    Instant shunned_until{};
    Instant queued_until{};
    bool suspected = false;
  };

  Health& health_of(const Port& port);
  // Until then, a queue for its disk or its link explains its silence.
  Instant queued_until(const Port& port);
  // When the candidate will count as silent, or else when to ask again. It probes one that has been quiet.
  Instant check_silence(const Candidate& candidate, Instant asked);
  void probe_soon(const Candidate& candidate);
  void probe(const Candidate& candidate);

  Session& session_;
  std::unordered_map<Port, Health> health_;
  RecentPeak round_trip_;
  Patience read_patience_;
  Patience save_patience_;
  Threads probes_;
};

}  // namespace wick::files
