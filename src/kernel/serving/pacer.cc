#include "kernel/serving/pacer.h"

#include <algorithm>
#include <cmath>

namespace wick::kernel {
namespace {

// Moving this many bytes costs about as much as a small call.
constexpr double kBytesLikeACall = 32 << 10;
constexpr int64_t kLeastCallsInPeriod = 8;
// A queue of this many calls is not an overload, however slow they are. A slow service needs such a queue to
// stay busy.
constexpr int64_t kHarmlessQueue = 24;
constexpr int64_t kHarmlessQueueForJobs = 6;
// Calls arrive at random, so a queue stays short only if the server is sometimes idle. But holding back a
// demand that would fit builds a backlog which never drains. So the load falls from the most to the least
// only as the demand grows from one that nearly fits to one that is hopeless.
constexpr double kMostLoadForJobs = 0.9;
constexpr double kLeastLoadForJobs = 0.6;
constexpr double kDemandThatFits = 1.1;
constexpr double kHopelessDemand = 1.4;
constexpr double kFewShared = 1.25;
// With fewer calls than this for each handshake, a period says little of what a call costs.
constexpr double kCallsForEachHandshake = 32;
constexpr double kSingleGain = 0.1;
// Each class that wants it is given at least this share of the capacity.
constexpr double kLeastShare = 0.1;
// A standing queue cuts what is shared out by at most this part.
constexpr double kMostCut = 0.5;
// A loop that works less than this says nothing of the server's capacity.
constexpr double kLeastBusy = 0.01;
// An estimate of the capacity is at most this many times what was served.
constexpr double kMostSpare = 4;
constexpr double kBusyDrift = 0.02;
// A loop that works for more than this part of the time is saturated.
constexpr double kSaturated = 0.85;
// One that works this much less than its load allows is idle.
constexpr double kIdleMargin = 0.2;
// The weight of each period in the capacity's moving average.
constexpr double kCapacityGain = 0.25;
// While the loop is too idle to measure, the estimate of the capacity grows by this part in each horizon.
constexpr double kEasing = 0.1;

double work_in(size_t size) { return static_cast<double>(size) / kBytesLikeACall; }
double ratio(Duration part, Duration whole) { return std::chrono::duration<double>(part) / whole; }
Duration time_for(double work, double rate) { return Duration(static_cast<int64_t>(1e9 * work / rate)); }

}  // namespace

void Pacer::on_arrival(const Arrival& arrival, Instant now) {
  intake_.calls += 1;
  intake_.packets += arrival.first_in_packet ? 1 : 0;
  intake_.demand += arrival.demand;
  if (!pacing()) return;
  if (now - period_began_ > tuning_.pacing_memory && now - last_booked_up_ > tuning_.pacing_memory) {
    state_ = State::keeping_up;
    return;
  }
  book(arrival.urgency, 1 + work_in(arrival.size), now);
}

void Pacer::on_taken(Urgency urgency, size_t size, std::optional<Duration> wait, Instant now) {
  Tally& tally = of(urgency).tally;
  tally.work += 1 + work_in(size);
  if (wait) {
    ++tally.waits;
    tally.total_wait += *wait;
    tally.least_wait = std::min(tally.least_wait, *wait);
  }
  if (urgency == Urgency::running_job || urgency == Urgency::new_job) last_job_call_ = now;
  if (++calls_in_period_ >= kLeastCallsInPeriod && now - period_began_ >= tuning_.pacing_period)
    steer(end_period(now), now);
}

void Pacer::on_reply(Urgency urgency, size_t size, Instant now) {
  of(urgency).tally.work += work_in(size);
  book(urgency, work_in(size), now);
}

Duration Pacer::gap(Urgency urgency, Instant now) const {
  return std::max<Duration>(of(urgency).booked_until - now - tuning_.free_bookings, 0ns);
}

Duration Pacer::time_to_serve(size_t calls) const {
  return pacing() ? time_for(static_cast<double>(calls), capacity_) : 0ns;
}

void Pacer::book(Urgency urgency, double work, Instant now) {
  if (!paces(urgency)) return;
  Class& which = of(urgency);
  // Clients hear of a gap only with their replies, so one that grew faster than time passes would overshoot.
  const Duration most = std::min(
      which.booked_ahead + tuning_.free_bookings + std::min(now - period_began_, tuning_.pacing_memory),
      tuning_.longest_pacing_gap);
  which.booked_until = std::min(std::max(which.booked_until, now) + time_for(work, which.share), now + most);
  if (which.booked_until <= now + tuning_.free_bookings) return;
  last_booked_up_ = now;
  if (urgency != Urgency::background) last_swamped_ = now;
}

// A short queue costs throughput, which is worth it only where background calls would delay jobs' calls.
bool Pacer::protects_jobs(Instant now) const {
  return now - last_job_call_ < tuning_.job_memory &&
         of(Urgency::background).rate > of(Urgency::running_job).rate;
}

Pacer::Period Pacer::end_period(Instant now) {
  Period period{.length = now - std::exchange(period_began_, now), .horizon = tuning_.shortest_horizon};
  period.per_call = period.length / std::exchange(calls_in_period_, 0);
  const Duration worked = loop_.time_worked();
  period.busy = std::min(ratio(worked - std::exchange(worked_before_period_, worked), period.length), 1.0);
  for (Class& each : classes_) {
    const Tally tally = std::exchange(each.tally, {});
    const double rate = tally.work / ratio(period.length, 1s);
    period.served += rate;
    each.rate += (rate - each.rate) / 2;
    each.booked_ahead = std::max<Duration>(each.booked_until - now, 0ns);
    period.horizon = std::max(period.horizon, each.booked_ahead);
    if (tally.waits == 0) continue;
    period.mean_wait = std::max(period.mean_wait, tally.total_wait / tally.waits);
    period.standing_wait = std::max(period.standing_wait, tally.least_wait);
  }
  const Intake intake = std::exchange(intake_, {});
  period.offered = period.served + (intake.demand - intake.calls) / ratio(period.length, 1s);
  if (intake.packets > 0) period.calls_in_packet = intake.calls / intake.packets;
  period.greeting = intake.handshakes * kCallsForEachHandshake > intake.calls;
  return period;
}

void Pacer::steer(const Period& period, Instant now) {
  if (period.calls_in_packet < kFewShared && !period.greeting) {
    served_singly_ += (period.served - served_singly_) * kSingleGain;
    busy_singly_ += (period.busy - busy_singly_) * kSingleGain;
  }
  const bool for_jobs = protects_jobs(now);
  const Duration target = std::max(tuning_.target_wait, kHarmlessQueue * period.per_call);
  const Duration target_for_jobs =
      std::max(tuning_.target_wait_for_jobs, kHarmlessQueueForJobs * period.per_call);
  const bool saturated = period.busy > kSaturated || period.standing_wait > target;
  // A period's length is capped, so that one stall, however long, does not count as a lasting overload.
  const Duration length = std::min(period.length, 2 * tuning_.pacing_period);
  const auto late_by = [&](Duration wait) { return saturated && period.mean_wait > wait; };
  very_late_for_ = late_by(target) ? very_late_for_ + length : 0ns;
  late_for_ = late_by(for_jobs ? target_for_jobs : target) ? late_for_ + length : 0ns;
  if (very_late_for_ >= tuning_.lasting_overload) last_swamped_ = now;
  if (late_for_ < tuning_.lasting_overload && (!pacing() || now - last_booked_up_ > tuning_.pacing_memory)) {
    state_ = State::keeping_up;
    return;
  }
  estimate_capacity(period, period.standing_wait > target / 2);
  const double load = load_for_jobs(period);
  forgive_if_idle(period, load, now);
  state_ = now - last_swamped_ < tuning_.pacing_memory && !for_jobs ? State::swamped : State::behind;
  const double cut = std::clamp(ratio(period.standing_wait - target, period.horizon), 0.0, kMostCut);
  share_out(capacity_ * std::min(1 - cut, for_jobs ? load : 1.0));
}

// While a queue stands, what is served is the capacity. Otherwise it is as much more as the loop could have
// worked: calls also wait while other programs have the core, and holding them back would not help that.
void Pacer::estimate_capacity(const Period& period, bool standing) {
  if (!pacing()) most_busy_ = 1;
  most_busy_ += standing ? (period.busy - most_busy_) * kCapacityGain : (1 - most_busy_) * kBusyDrift;
  const double spare =
      standing ? 1 : std::clamp(most_busy_ / std::max(period.busy, kLeastBusy), 1.0, kMostSpare);
  const double measured = period.served * spare;
  if (!pacing()) {
    capacity_ = measured;
  } else if (standing || period.busy >= kLeastBusy) {
    capacity_ += (measured - capacity_) * kCapacityGain;
  } else {
    capacity_ *= 1 + kEasing * std::min(ratio(period.length, period.horizon), 1.0);
  }
}

double Pacer::load_for_jobs(const Period& period) {
  if (!pacing()) demand_ = kMostLoadForJobs;
  // Calls that were held share packets, which raises the capacity. Unpaced, each would have its own.
  const double singly = busy_singly_ >= kLeastBusy ? served_singly_ / busy_singly_ : capacity_;
  demand_ += (period.offered / std::min(singly, capacity_) - demand_) *
             std::min(ratio(period.length, tuning_.demand_memory), 1.0);
  const double excess =
      std::clamp((demand_ - kDemandThatFits) / (kHopelessDemand - kDemandThatFits), 0.0, 1.0);
  return std::lerp(kMostLoadForJobs, kLeastLoadForJobs, excess);
}

// Cuts the bookings once an overload is over, since they would keep the server idle while calls are held.
void Pacer::forgive_if_idle(const Period& period, double load, Instant now) {
  const bool idle = period.busy >= kLeastBusy && period.busy < load - kIdleMargin &&
                    period.standing_wait < tuning_.target_wait_for_jobs;
  idle_for_ = idle ? idle_for_ + period.length : 0ns;
  if (idle_for_ < tuning_.lasting_idleness) return;
  for (Class& each : classes_) each.booked_until = now + (each.booked_ahead = each.booked_ahead * 3 / 4);
}

void Pacer::share_out(double allowed) {
  const double least = kLeastShare * allowed;
  double left = allowed;
  for (auto each = classes_.begin(); each != classes_.end(); ++each) {
    double kept_for_lower = 0;
    for (auto lower = each + 1; lower != classes_.end(); ++lower)
      kept_for_lower += std::min(lower->rate, least);
    each->share = std::max(left - kept_for_lower, least);
    left -= std::min(each->rate, each->share);
  }
}

}  // namespace wick::kernel
