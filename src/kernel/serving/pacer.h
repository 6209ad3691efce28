// Keeps a server's queue short by telling its clients how long to leave between their turns.
//
// A packet costs a server nearly as much as a cheap call does, refused or not, and Linux hands packets over
// in order of arrival. So urgent calls can only go first if the excess of the others waits at the clients.
//
// There is one signal: how long calls wait from socket to handler. While that stays above the target, the
// server estimates its capacity from what it serves and how busy it is. A little less than that is shared out
// between the classes, the most urgent first. Each call then books its share of time in its class's calendar,
// and the gap that a reply asks for is how far ahead that calendar is full. A class that asks for less than
// its share therefore has no gap, and the gap of one that asks for more grows until its clients together send
// just its share, however many they are.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

#include "kernel/tuning.h"
#include "wick/urgency.h"

namespace wick::kernel {

class Pacer {
 public:
  Pacer(Loop& loop, const Tuning& tuning) : loop_(loop), tuning_(tuning) {}

  struct Arrival {
    Urgency urgency{};
    size_t size = 0;
    int demand = 1;  // From the request's terms.
    bool first_in_packet = true;
  };

  void on_handshake() { intake_.handshakes += 1; }
  void on_arrival(const Arrival& arrival, Instant now);
  // Also for a call that is dropped as too late, whose packet has cost as much. A favoured peer's calls pass
  // no `wait`, since they do not share the others' queue.
  void on_taken(Urgency urgency, size_t size, std::optional<Duration> wait, Instant now);
  void on_reply(Urgency urgency, size_t size, Instant now);

  Duration gap(Urgency urgency, Instant now) const;
  // How long that many queued calls will probably take; zero unless the server is behind.
  Duration time_to_serve(size_t calls) const;

 private:
  // Each lasts until the classes that it paces have stayed within their shares for a while.
  enum class State : uint8_t {
    keeping_up,
    behind,   // Only background calls are paced.
    swamped,  // Calls have stayed very late, so every class is paced.
  };

  // Of one class in one period. Work is counted in small calls, and rates are work in a second.
  struct Tally {
    double work = 0;
    int64_t waits = 0;
    Duration total_wait{};
    Duration least_wait = Duration::max();
  };

  struct Class {
    Tally tally;
    double rate = 0;
    double share = 0;
    Instant booked_until;
    Duration booked_ahead{};  // When this period began.
  };

  // Of all classes in one period.
  struct Intake {
    double calls = 0;
    double packets = 0;
    double demand = 0;
    double handshakes = 0;
  };

  // Of the whole server.
  struct Period {
    Duration length{};
    Duration per_call{};
    Duration mean_wait{};      // Both waits are those of the class that waited longest.
    Duration standing_wait{};  // The shortest wait, which shows a queue that never empties.
    // The least time in which a change of the gaps can show, since clients hear of it at their next turn.
    Duration horizon{};
    double served = 0;
    double offered = 0;
    double calls_in_packet = 1;
    bool greeting = false;  // Much of its time went on handshakes.
    double busy = 0;        // The part of the time for which the loop worked.
  };

  bool pacing() const { return state_ != State::keeping_up; }
  bool paces(Urgency urgency) const {
    return state_ == State::swamped || (pacing() && urgency == Urgency::background);
  }
  Class& of(Urgency urgency) { return classes_[static_cast<size_t>(urgency)]; }
  const Class& of(Urgency urgency) const { return classes_[static_cast<size_t>(urgency)]; }
  void book(Urgency urgency, double work, Instant now);
  bool protects_jobs(Instant now) const;
  Period end_period(Instant now);
  void steer(const Period& period, Instant now);
  void estimate_capacity(const Period& period, bool standing);
  double load_for_jobs(const Period& period);
  void forgive_if_idle(const Period& period, double load, Instant now);
  void share_out(double allowed);

  Loop& loop_;
  const Tuning& tuning_;
  State state_ = State::keeping_up;
  std::array<Class, kUrgencies> classes_;
  Instant period_began_;
  Duration worked_before_period_{};
  int64_t calls_in_period_ = 0;
  Intake intake_;
  // Recent averages from periods in which each call had a packet of its own.
  double served_singly_ = 0;
  double busy_singly_ = 0;
  double demand_ = 0;  // The load that the clients would make if they were not paced.
  Instant last_job_call_;
  Instant last_booked_up_;
  Instant last_swamped_;
  // For how long each period in a row has been late by the usual target, and by the one for jobs.
  Duration very_late_for_{};
  Duration late_for_{};
  Duration idle_for_{};
  double capacity_ = 0;
  double most_busy_ = 1;  // How busy the loop is when a queue stands, which is less than 1 on a shared core.
};

}  // namespace wick::kernel
