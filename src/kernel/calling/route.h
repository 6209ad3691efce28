// The way to one port: the addresses that may serve it, and which of them calls go to now.
//
// All calls to the port share one search. It moves on when the current server refuses or goes silent,
// follows hints to servers that are not themselves silent, slows down while nobody serves, and asks the
// resolver only when the addresses that it has are of no use.
//
// A server that stays silent is also tried on a bypass, in case only the link is cut. A channel on a bypass
// gives way to a straight one as soon as that opens.
//
// The resolver may *steer* a port instead. The route then tells it of each failure, and goes only where hints
// say.
#pragma once

#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "kernel/calling/client_channel.h"

namespace wick::kernel {

// A call that is woken whenever its route changes.
struct RouteWaiter : ListHook {
  explicit RouteWaiter(Signal& woken) : signal(woken) {}
  Signal& signal;
};

// The resolver, and the threads that wait for it.
struct Lookups {
  Resolver* resolver = nullptr;
  Threads threads;
};

class Route {
 public:
  // Whether the port is known to have no server.
  enum class Absence : uint8_t { no, for_now, for_good };

  Route(ClientState& state, Lookups& lookups, const Port& port);

  const Capability* pass() const {
    return lookups_.resolver != nullptr ? lookups_.resolver->pass_for(port_) : nullptr;
  }

  uint64_t attempt() const { return lookups_.resolver != nullptr ? lookups_.resolver->attempt() : 0; }

  std::optional<Point> point() const {
    return lookups_.resolver != nullptr ? lookups_.resolver->point_for(port_) : std::nullopt;
  }
  void on_point(const std::optional<Point>& shown, const Point& given) {
    if (lookups_.resolver != nullptr) lookups_.resolver->on_point(port_, shown, given);
  }

  std::optional<Urgency> class_of(const Capability& capability, Operation operation) const;
  // Whether the resolver has named another server, while this one has been quiet for long enough to have
  // gone.
  bool has_left(const ClientChannel& channel, Instant now) const;

  void join(RouteWaiter& call) { calls_.push_back(call); }

  // A healthy channel to the current server. If there is none it takes the search a step further, and the
  // caller should ask again when woken, or at `next_step`.
  const std::shared_ptr<ClientChannel>* channel(Instant now);
  Instant next_step(Instant now) const;
  // For a call that has been given no channel: when to ask again. Only the first in line takes the search's
  // steps, and it wakes the next as it leaves, so a backlog costs nothing while it waits.
  Instant wait_in_line(RouteWaiter& call, Instant now);
  void leave_line(RouteWaiter& call);

  void on_sent(Instant now);
  void on_served(const ClientChannel& channel);
  void on_refused(const ClientChannel& channel, std::optional<Address> elsewhere);
  void hint(Address address);
  void warm();
  void ping();
  // Where calls go now, if anywhere.
  Address address() const { return candidates_.empty() ? Address() : candidates_[current_].address; }
  const ClientChannel* present_channel() const {
    return candidates_.empty() ? nullptr : candidates_[current_].channel.get();
  }
  // That channel, if a call would be sent on it at once.
  std::shared_ptr<ClientChannel> working_channel(Instant now) const;
  void on_resolver_replaced();

  Absence absence() const;
  // Why no server can be reached, for a person.
  std::string trouble() const;
  // Drops channels that are of no more use. True if the whole route can go.
  bool tidy(Instant now);

  // Gives a durable call its client, sequence and floor. It holds the floor down until `retire`.
  CallId enrol();
  // The stamp of a server that has served a call lately, or `kNotDurable`. Any other server's may be far too
  // old, since it may be catching up.
  uint64_t served_stamp(Instant now) const {
    return now - served_stamp_.heard <= tuning().fresh_for_stamp ? served_stamp_.stamp : kNotDurable;
  }
  void retire(const CallId& id) { open_sequences_.erase(id.sequence); }

 private:
  struct Candidate {
    Address address;
    std::shared_ptr<ClientChannel> channel = nullptr;
    std::optional<unsigned> refused_in_round = std::nullopt;
    // A channel that goes another way, and replaces the first if it opens.
    std::shared_ptr<ClientChannel> trial = nullptr;
    Duration earlier_silence = {};  // That of the channels which hints have replaced since the last answer.
    unsigned trials = 0;
    Instant next_trial = {};

    bool refused() const { return refused_in_round.has_value(); }
    bool silent() const { return channel && channel->suspect(); }
  };

  Candidate* find(Address address);
  size_t add(Address address);
  // The current server's channel, unless the search is paused or that server is silent.
  const std::shared_ptr<ClientChannel>* step(Instant now);
  void report_silence(Instant now);
  std::shared_ptr<ClientChannel> open_channel(Address address, std::optional<Address> via);
  void connect(Candidate& candidate, Instant now);
  void end_trial(Candidate& candidate, Instant now);
  bool may_be_cut(const Candidate& candidate, Instant now) const;
  void try_another_way(Candidate& candidate, Instant now);
  void keep_ready(Address standby);
  bool follow(Address hint, Instant now);
  void move_to_next(Instant now);
  bool steered() const { return lookups_.resolver != nullptr && lookups_.resolver->steers(port_); }
  const Tuning& tuning() const { return state_.endpoint.tuning(); }
  Duration next_pause(Instant now);
  bool exhausted(Instant now) const;
  void resolve_if_due(Instant now);
  void resolve(bool stale);
  void adopt(const std::vector<Address>& addresses);
  void wake();

  ClientState& state_;
  Lookups& lookups_;
  Port port_;
  List<RouteWaiter> calls_;
  List<RouteWaiter> line_;

  std::vector<Candidate> candidates_;
  size_t current_ = 0;
  size_t rotation_ = 0;
  Instant last_hinted_;
  unsigned round_ = 0;  // The pauses that the search has made since the port was last served.
  Instant paused_until_;
  Instant searching_since_ = kNever;
  // Set while a steered route's server has refused or restarted, and nobody has named it since. Calls then go
  // there one by one, and this is when the next may.
  std::optional<Instant> next_scout_;

  bool resolving_ = false;
  Instant next_silence_report_;
  bool warming_ = false;
  unsigned resolutions_ = 0;
  Instant next_resolution_;
  std::optional<Error> resolver_error_;

  struct {
    uint64_t stamp = kNotDurable;
    Instant heard;
  } served_stamp_;
  CallId last_id_;
  std::set<uint64_t> open_sequences_;
};

}  // namespace wick::kernel
