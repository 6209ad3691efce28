#include "kernel/calling/client_pacer.h"

#include <algorithm>

namespace wick::kernel {
namespace {

constexpr int64_t kMostCallsInTurn = 8;

constexpr std::array kAllUrgencies{Urgency::upkeep, Urgency::running_job, Urgency::new_job,
                                   Urgency::background};

}  // namespace

bool ClientPacer::admits(const Exchange& exchange, bool light, Instant now) const {
  if (light) return exchange.is_bulk() || (light_.empty() && now >= gathering_until_);
  const HeldCalls& calls = of(exchange.urgency());
  // A bulk request has a window of its own, so it is held only while the server asks for gaps.
  if (exchange.is_bulk()) return !calls.paced();
  return calls.empty() && !calls.awaits_answer() && now >= opens_at(exchange.urgency());
}

void ClientPacer::hold(Exchange& exchange, bool light) {
  if (light) return light_.push_back(exchange);
  of(exchange.urgency()).hold(exchange);
}

Instant ClientPacer::opens_at(Urgency urgency) const {
  return std::max(of(urgency).next_turn(), urgency == Urgency::background ? gathering_until_ : Instant());
}

Instant ClientPacer::next_release() const {
  Instant next = light_.empty() ? kNever : gathering_until_;
  for (const Urgency urgency : kAllUrgencies) {
    if (!of(urgency).empty() && !of(urgency).awaits_answer()) next = std::min(next, opens_at(urgency));
  }
  return next;
}

Instant ClientPacer::release(Instant now, const TimeAtServer& last_time_at_server,
                             const std::function<bool(const Exchange&)>& has_room,
                             const std::function<void(Exchange&)>& launch) {
  // Calls that together cost the server no more than their packet does share one turn.
  const int64_t in_turn = std::clamp<int64_t>(
      tuning_.packet_cost / std::max<Duration>(last_time_at_server.handled, 1us), 1, kMostCallsInTurn);
  const bool gathered = now >= gathering_until_;
  while (gathered && !light_.empty() && has_room(light_.front())) launch(light_.front());
  Instant next_turn = gathered || light_.empty() ? kNever : gathering_until_;
  for (const Urgency urgency : kAllUrgencies) {
    HeldCalls& calls = of(urgency);
    if (calls.empty() || calls.awaits_answer()) continue;
    if (now < opens_at(urgency)) {
      next_turn = std::min(next_turn, opens_at(urgency));
      continue;
    }
    for (int64_t sent = 0; !calls.empty(); ++sent) {
      Exchange& next = calls.next(now + tuning_.time_needed);
      if (!has_room(next)) return next_turn;
      // This call would miss its deadline in the server's queue, so the turn is kept for one that would not.
      if (calls.paced() && next.deadline() < now + 2 * last_time_at_server.queued) break;
      if (sent % in_turn == 0 || next.is_bulk()) {
        if (calls.awaits_answer()) break;
        if (now < calls.next_turn()) {
          next_turn = std::min(next_turn, calls.next_turn());
          break;
        }
        calls.take_turn(now);
      }
      launch(next);
    }
  }
  return next_turn;
}

Exchange* ClientPacer::any_held() {
  if (!light_.empty()) return &light_.front();
  const auto waiting = std::ranges::find(classes_, false, &HeldCalls::empty);
  return waiting == classes_.end() ? nullptr : &waiting->next({});
}

}  // namespace wick::kernel
