// A copy of a server that runs at its original's very address cannot call it, so the other servers tell each
// of the other.
//
// Only one process at a time can have an address in one *place*: a kernel, and a network namespace in it. So
// a restart in the same place never waits. A server whose *rival*, in another place, has got further takes no
// part while that may still run, and must stop once it is seen to.
#pragma once

#include <array>
#include <optional>

#include "replica/host/peers.pb.h"
#include "wick/time.h"

namespace wick::replica {

// Two machines with one address take it from each other whenever one repeats its ARP request, which Linux
// does within 50 s. So a rival that has been silent for this long is not merely shut out by its copy.
inline constexpr Duration kRivalSilence = 60s;

// Where this server has last heard one of the others from.
class Sightings {
 public:
  void note(const Presence& presence, Instant now);
  void tell(Envelope& envelope, Instant now) const;

 private:
  struct Heard {
    Presence presence;
    Instant at = Instant::min();
  };

  std::array<Heard, 2> places_;  // The latest comes first.
};

// What the others' sightings say of this server.
class Rivals {
 public:
  explicit Rivals(Instant started) : started_(started) {}

  void hear(const Envelope& envelope, const Presence& own, Instant now);

  bool must_wait(Instant now) const { return must_stop_ || now < wait_until_; }
  bool must_stop() const { return must_stop_; }

 private:
  Instant started_;
  Instant wait_until_ = Instant::min();
  std::optional<Instant> first_seen_;  // The first time since the start at which a rival was heard.
  bool must_stop_ = false;
};

}  // namespace wick::replica
