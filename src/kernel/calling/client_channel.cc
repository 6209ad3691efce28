#include "kernel/calling/client_channel.h"

#include <fmt/format.h>

#include <algorithm>

namespace wick::kernel {

ClientChannel::ClientChannel(ClientState& state, std::unique_ptr<ClientHandshake> handshake, Address peer,
                             std::optional<Address> via, Task on_change)
    : ChannelEnd(state.endpoint, handshake->channel(), peer, PacketType::to_server),
      state_(state),
      via_(via),
      handshake_(std::move(handshake)),
      on_change_(std::move(on_change)),
      liveness_(tuning()),
      probes_{.longest_gap = tuning().longest_probe_gap},
      pacer_(tuning()),
      rounds_(endpoint().loop(), tuning()),
      timer_(endpoint().loop(), [this] {
        on_timer();
        check_timer();
      }) {
  state_.channels[id()] = this;
  if (via_) state_.bypasses.open(peer, id(), *via_);
  ++endpoint().counters().client_channels;
  poke_gently();
}

ClientChannel::~ClientChannel() {
  if (open()) {
    add_close(0, 0, {});
    flush();
  }
  state_.channels.erase(id());
  if (via_) state_.bypasses.close(peer(), id());
  --endpoint().counters().client_channels;
}

bool ClientChannel::spent(Instant now) const {
  return liveness_.state() >= Life::disowned || state_.server_news.has_forgotten(peer(), opened_at_) ||
         now - last_heard() > server_.idle_life - server_.idle_life / 10 ||
         slots_.tickets_issued() + packets_exchanged() > state_.packets_per_key / 2;
}

// Opening

bool ClientChannel::on_welcome(std::string_view datagram) {
  if (!handshake_ || closed()) return false;
  const auto accepted = handshake_->accept(datagram);
  if (!accepted) return false;
  const Instant greeted_at = last_heard();
  set_keys(accepted->keys);
  // If the hello was repeated, nothing says which copy this answers.
  on_handshake(accepted->terms.clock,
               handshake_->times_sent() == 1 ? std::optional(last_heard() - greeted_at) : std::nullopt);
  opened_at_ = last_heard();
  // A hello that was sent just twice has more likely met a loss than a queue.
  if (handshake_->times_sent() != 2) note_round_trip(last_heard() - greeted_at);
  handshake_.reset();
  if (accepted->terms.invites) on_invited();
  server_.stamp = accepted->terms.stamp;
  server_.version = accepted->terms.version;
  server_.idle_life = accepted->terms.idle_life;
  ++endpoint().counters().handshakes;
  on_sign_of_life();
  if (probes_.confirm_when_open) poke_gently();
  return true;
}

// Anyone on the path can forge a cookie, so it is no sign of life, and only the first is answered at once.
bool ClientChannel::on_cookie(std::string_view datagram) {
  if (!handshake_ || closed() || datagram.size() != kCookiePacketSize) return false;
  if (handshake_->take_cookie(Reader(datagram.substr(kPrefixSize)).number<Cookie>())) {
    endpoint().send(peer(), handshake_->hello());
  }
  return true;
}

// Sending requests

void ClientChannel::begin(Exchange& exchange, Instant called, Instant now) {
  resume_watch(now);
  ++exchanges_.count;
  ++exchanges_.held;
  if (!exchange.keep_alive_) ++exchanges_.eager;
  exchanges_.last_begun = now;
  HeldCalls& calls = pacer_.of(exchange.urgency_);
  // Calls that have waited for a server come all at once, but only once, so they are no sign of an overload.
  if (now - called < tuning().suspect_after) calls.on_begun();
  const bool light = exchange.urgency_ == Urgency::background && state_.light_use.covers_call(now);
  if (pacer_.admits(exchange, light, now) && has_room_for(exchange)) {
    calls.take_turn(now);
    launch(exchange, now);
  } else {
    ++endpoint().counters().calls_held;
    pacer_.hold(exchange, light);
    release_soon();
  }
  check_timer();
}

bool ClientChannel::has_room_for(const Exchange& exchange) const {
  return slots_.has_room() && (exchange.is_bulk() || !rounds_.is_unheard());
}

// Held calls are sent from the timer, so that all those which one reply makes room for share a packet.
void ClientChannel::release_soon() {
  if (exchanges_.held == 0 || (timer_at_ != kNever && (rounds_.is_unheard() || !slots_.has_room()))) return;
  if (const Instant next = pacer_.next_release(); next != kNever) wake_by(std::max(next, now()));
}

void ClientChannel::release(Instant now) {
  wake_by(pacer_.release(
      now, server_.last_time_at_server, [this](const Exchange& exchange) { return has_room_for(exchange); },
      [this, now](Exchange& exchange) { launch(exchange, now); }));
}

Instant ClientChannel::last_progress_of(const Exchange& exchange) const {
  const bool unsent = exchange.stage_ == Stage::held ||
                      (exchange.stage_ == Stage::entrusted && is_sending(exchange.ticket_.slot));
  if (unsent) return last_delivery();
  // Replies to much later calls do not count, or a stream of them would keep a call that is stuck alive.
  return server_.last_chunks_call < exchange.first_deadline_ ? server_.last_chunk : Instant::min();
}

void ClientChannel::launch(Exchange& exchange, Instant now) {
  exchange.ticket_ = slots_.occupy(exchange);
  exchange.demand_ = pacer_.of(exchange.urgency_).report_demand();
  if (exchange.is_bulk()) {
    move_to(exchange, Stage::entrusted);
    exchange.request_.set_terms(exchange.urgency_, exchange.demand_, exchange.deadline_, now);
    outflow().send(exchange.ticket_, exchange.request_, exchange.urgency_);
    return expect_answer(now);
  }
  if (exchange.is_transfer_ && endpoint().rations_replies && takes_turns()) intake().end_freedom_if_crowded();
  state_.budget.earn();
  move_to(exchange, Stage::asking);
  transmit(exchange, now);
}

void ClientChannel::transmit(Exchange& exchange, Instant now) {
  Writer out = add_message(exchange.ticket_, exchange.request_.size());
  exchange.request_.set_terms(exchange.urgency_, exchange.demand_, exchange.deadline_, now);
  exchange.request_.write(out);
  exchange.sent_at_ = now;
  exchange.packet_ = gathering();
  // A congested path is limited by packets and not by calls, so background calls are gathered into fewer
  // packets.
  const Duration queue = queue_on_path(now);
  const bool backed_up = queue > tuning().long_queue && !endpoint().favours(peer());
  pacer_.gather_until(backed_up ? now + std::min(queue, tuning().longest_hold) : Instant());
  const Duration first = time_until_lost(now);
  exchange.retry_at_ = now + (exchange.retries_ == 0 ? time_for_reply(exchange, now)
                                                     : rounds_.backed_off(first, exchange.retries_));
  wake_by(exchange.retry_at_);
  expect_answer(std::max(now, exchange.retry_at_ - first));
}

Duration ClientChannel::patience(Instant now) const {
  if (endpoint().favours(peer())) return {};
  return std::max(state_.server_news.patience_with(peer(), now), now < crowd_.until ? crowd_.patience : 0ns);
}

Duration ClientChannel::time_for_answer(Instant now) const {
  const Duration common = std::min(3 * state_.common_delay.at(now), tuning().most_for_common_delay);
  return std::max(retry_time(now), least_round_trip() + common);
}

Duration ClientChannel::time_until_lost(Instant now) const {
  // A server that stays behind asks for gaps. Any other delay, until it has lasted, is taken for a passing
  // crowd or this process's own.
  const Duration most = pacer_.paced() ? tuning().most_for_backlog : tuning().most_after_outage;
  const Duration lasting = endpoint().favours(peer()) ? 0ns : state_.server_news.lasting_queue(peer(), now);
  return std::max({time_for_answer(now), std::min(patience(now), most),
                   std::min(2 * lasting, tuning().most_for_lasting_queue)});
}

Duration ClientChannel::time_for_reply(const Exchange& exchange, Instant now) const {
  const Duration queueing =
      now - last_heard() < tuning().queue_memory ? server_.last_time_at_server.queued * 2 : 0ns;
  const Duration round_trip = std::max(time_until_lost(now), queueing);
  const Duration handling = state_.service_times.allowance(exchange.operation_);
  // Asking again while a handler is merely slow wastes three packets. That is worth it for a job's only call.
  // With many calls in flight, later packets reveal a loss anyway.
  const bool for_job = exchange.urgency_ == Urgency::running_job || exchange.urgency_ == Urgency::new_job;
  const bool lone = &asking_.front() == &exchange;
  return round_trip + (for_job && lone ? std::min(handling, round_trip / 2) : handling);
}

void ClientChannel::resend_overdue(Instant now) {
  if (asking_.empty()) return;
  if (now < rounds_.next()) return wake_by(rounds_.next());
  bool overdue = false;
  for (Exchange& exchange : asking_) {
    if (exchange.retry_at_ <= now) {
      overdue = true;
      retry(exchange, now);
    }
    wake_by(exchange.retry_at_);
  }
  if (overdue && !endpoint().favours(peer())) rounds_.on_round(retry_time(now), now);
}

void ClientChannel::retry(Exchange& exchange, Instant now) {
  const Duration gap = tuning().unbudgeted_retry_gap;
  // Without budget, a request is not repeated to a server that answers nothing at all. The channel's probe
  // does that job.
  const bool affordable = state_.budget.spend() || (now - exchange.sent_at_ >= gap && silence() < 2 * gap &&
                                                    rounds_.join_unbudgeted(exchange.retries_, now));
  if (!affordable) {
    ++endpoint().counters().retries_deferred;
    exchange.retry_at_ = std::max(rounds_.next_unbudgeted(), now + gap / 2);
    return;
  }
  ++endpoint().counters().retransmissions;
  ++exchange.retries_;
  transmit(exchange, now);
}

// Taking answers

void ClientChannel::on_packet(const Timestamps& packet) {
  state_.clock_check.compare(server_.clock, packet, endpoint().is_independent(peer()), last_heard());
  if (!packet.echo || closed()) return;
  note_round_trip(between(*packet.echo, reading_at(last_heard())));
  on_sign_of_life();
}

void ClientChannel::note_round_trip(Duration took) {
  state_.server_news.on_answer(peer(), via_, opened_at_, took - endpoint().usual_round_trip, last_heard());
}

RangeReader& ClientChannel::ranges() {
  if (!ranges_) ranges_ = std::make_unique<RangeReader>(*this);
  return *ranges_;
}

void ClientChannel::on_round_trip(Duration sample) {
  if (!ranges_) return;
  ranges_->on_round_trip(sample);
  if (ranges_->is_lightly_loaded()) state_.common_delay.add(id(), last_delay(), last_heard());
}

void ClientChannel::on_probe(size_t datagram) {
  if (ranges_) ranges_->on_probe(datagram);
}

void ClientChannel::on_queued(Duration wait) {
  // The wait is a mean. A channel that has just had a long turn sits out several.
  constexpr Duration kMostSlack = 250ms;
  link_queue_ = {wait, last_heard() + 2 * wait + std::min(20ms + 8 * wait, kMostSlack)};
}

void ClientChannel::on_frame(const Frame& frame) {
  if (frame.type == FrameType::queued) {
    on_queued(std::min(frame.wait, kLongestTurn));
    if (ranges_) ranges_->on_queued(link_queue_.wait);
    return;
  }
  if (frame.type == FrameType::free || frame.type == FrameType::turn) {
    if (frame.type == FrameType::turn)
      takes_turns_until_ = last_heard() + 2 * std::min(frame.wait, kLongestTurn) + tuning().suspect_after;
    return outflow().on_grant(frame);
  }
  if (frame.type == FrameType::want) return has_intake() ? intake().on_want(frame, false) : void();
  if (frame.is_for_reader()) return ranges_ ? ranges_->on_frame(frame) : void();
  if (frame.type == FrameType::pong) server_.stamp = frame.stamp;
  if (frame.type == FrameType::close) return on_close(frame);
  Exchange* exchange = slots_.find(frame.ticket);
  if (exchange == nullptr) return;
  switch (frame.type) {
    case FrameType::message:
      return on_reply(*exchange, frame.data, nullptr);
    case FrameType::working:
      state_.budget.refund(std::exchange(exchange->retries_, 0));
      return move_to(*exchange, Stage::entrusted);
    case FrameType::chunk:
    case FrameType::last_chunk:
    case FrameType::parity:
    case FrameType::last_parity:
      if (frame.data.size() == frame.total) return on_reply(*exchange, frame.data, nullptr);
      move_to(*exchange, Stage::entrusted);
      // A long reply takes several turns, and is announced only once.
      if (last_heard() < link_queue_.until) on_queued(link_queue_.wait);
      server_.last_chunk = last_heard();
      if (exchange->is_transfer_ && endpoint().rations_replies)
        takes_turns_until_ = std::max(takes_turns_until_, last_heard() + tuning().suspect_after);
      server_.last_chunks_call = exchange->begun_;
      if (!exchange->assembly_) exchange->assembly_ = std::make_unique<Assembly>(frame.total);
      if (exchange->assembly_->add(frame)) {
        if (exchange->assembly_->was_rebuilt()) add_ticket_frame(FrameType::cancel, frame.ticket);
        const Bytes whole = exchange->assembly_->bytes();
        on_reply(*exchange, whole.view(), &whole);
      }
      return;
    default:
      return;
  }
}

// Replies come mostly in order, so the lost packet probably held the replies that later ones have overtaken.
void ClientChannel::on_gap() {
  if (slots_.all().size() < kManyCalls) return;
  for (Exchange& exchange : asking_) {
    if (exchange.retries_ == 0 && exchange.packet_ <= server_.answered_packet) retry(exchange, last_heard());
  }
}

void ClientChannel::on_ack(const Ack& ack) {
  for (Exchange& exchange : asking_) {
    if (exchange.packet_ < ack.newest && !ack.has_passed(exchange.packet_) && !ack.covers(exchange.packet_))
      retry(exchange, last_heard());
  }
}

void ClientChannel::on_reply(Exchange& exchange, std::string_view bytes, const Bytes* owner) {
  Reply reply = decode_reply(bytes, owner);
  server_.stamp = reply.stamp;
  if (exchange.retries_ == 0) server_.answered_packet = std::max(server_.answered_packet, exchange.packet_);
  // A large reply queues behind its own chunks.
  if (owner == nullptr)
    state_.common_delay.add(id(), std::max(last_delay(), reply.stay.queued), last_heard());
  if (reply.result) {
    state_.service_times.add(exchange.operation_, reply.stay.handled);
    server_.last_time_at_server = reply.stay;
  } else if (reply.result.error().code == Code::busy && reply.gap > 0ns) {
    state_.light_use.forfeit();
  }
  pacer_.of(exchange.urgency_)
      .set_gap(reply.gap > 0ns ? jittered(endpoint().loop(), reply.gap) : 0ns, reply.stay.handled,
               last_heard());
  finish(exchange, std::move(reply.result));
}

// The server has thrown away the keys, so a call that it had not started by then never will start.
void ClientChannel::on_close(const Frame& frame) {
  Reader started(frame.data);
  const size_t first = frame.ticket.slot;
  const size_t end = first + frame.data.size() / sizeof(uint32_t);
  for (size_t index = first; index < slots_.all().size(); ++index) {
    if (index >= end && index < frame.total) continue;
    const uint32_t last_started = index < end ? started.number<uint32_t>() : 0;
    const SlotTable::Slot& slot = slots_.all()[index];
    if (slot.exchange != nullptr && slot.sequence > last_started)
      finish(*slot.exchange, fail(Code::not_here));
  }
  if (end >= frame.total) close();
}

// Ending exchanges

void ClientChannel::move_to(Exchange& exchange, Stage stage) {
  WICK_CHECK(stage >= exchange.stage_);
  const Stage before = std::exchange(exchange.stage_, stage);
  exchange.unlink();
  if (before == Stage::held) --exchanges_.held;
  if (before == Stage::asking) {
    pacer_.of(exchange.urgency_).on_answered();
    release_soon();
  }
  if (stage == Stage::asking) {
    pacer_.of(exchange.urgency_).on_asking();
    asking_.push_back(exchange);
  }
}

void ClientChannel::abandon(Exchange& exchange) {
  // The cancel only saves the server work, since the slot's next call would tell it the same.
  if (exchange.stage_ != Stage::held) add_ticket_frame(FrameType::cancel, exchange.ticket_);
  finish_unanswered(exchange);
}

void ClientChannel::finish(Exchange& exchange, Result<Message> result) {
  if (exchange.stage_ != Stage::held) {
    withdraw(exchange.ticket_.slot);
    slots_.vacate(exchange.ticket_);
  }
  move_to(exchange, Stage::ended);
  --exchanges_.count;
  if (!exchange.keep_alive_) --exchanges_.eager;
  exchange.result_ = std::move(result);
  exchange.ended_.notify_one();
  release_soon();
  if (!has_exchanges() && !liveness_.awaits_answer()) {
    timer_.stop();
    timer_at_ = kNever;
  }
  check_timer();
}

void ClientChannel::finish_unanswered(Exchange& exchange) {
  const bool cannot_have_run = exchange.stage_ == Stage::held || withdraw(exchange.ticket_.slot);
  if (cannot_have_run) return finish(exchange, fail(Code::not_here));
  finish(exchange, fail(Code::outcome_unknown,
                        fmt::format("the server at {} failed or did not answer in time; the call took effect "
                                    "once or not at all",
                                    peer().text())));
}

// Watching the server

void ClientChannel::poke() {
  probes_.hurried = true;
  poke_gently();
}

void ClientChannel::poke_gently() {
  if (closed()) return;
  const Instant time = now();
  probes_.wanted_until = time + tuning().poke_lasts;
  probes_.answer_wanted = true;
  if (!liveness_.awaits_answer()) return probe(time);
  if (!suspect()) probes_.next = std::min(probes_.next, time + probe_gap(time));
  resume_watch(time);
  wake_by(probes_.next);
}

// The timer stops while nobody wants the answer that is due. That time is not counted as silence.
void ClientChannel::resume_watch(Instant now) {
  if (!liveness_.awaits_answer() || timer_at_ != kNever) return;
  liveness_.count_from(now);
  wake_by(probes_.next);
}

void ClientChannel::check_timer() const { WICK_CHECK(!has_exchanges() || closed() || timer_.running()); }

void ClientChannel::expect_return() {
  if (now() > probes_.wanted_until + tuning().probe_gap_in_outage) probes_.expected_since = now();
  poke();
}

void ClientChannel::expect_at_once() {
  probes_.expected_since = now();
  poke();
  probe(now());
}

void ClientChannel::on_hint(PacketType type, uint8_t version) {
  const bool disowns = type == PacketType::no_such_channel;
  // The other hints can only answer a hello, and this one only a sealed packet.
  if (!liveness_.awaits_answer() || closed() || disowns == (handshake_ != nullptr)) return;
  if (type == PacketType::other_version) server_.other_version = version;
  if (disowns) state_.server_news.on_disowned(peer(), last_heard());
  const Life before = liveness_.state();
  liveness_.worsen_to(disowns ? Life::disowned : Life::suspect);
  if (disowns && ranges_) ranges_->give_up();
  if (liveness_.state() != before) on_change_();
}

void ClientChannel::on_sign_of_life() {
  const Instant time = last_heard();
  const bool was_suspect = suspect();
  liveness_.on_answer(time);
  server_.other_version.reset();
  probes_.longest_gap = tuning().longest_probe_gap;
  probes_.hurried = false;
  if (queue_on_path(time) < tuning().long_queue / 4) pacer_.gather_until({});
  const bool backed_off = time < rounds_.next();
  rounds_.on_answer(backed_off ? retry_time(time) : 0ns, time);
  if (backed_off) wake_by(rounds_.next());
  release_soon();
  if (was_suspect) wake_by(time);
  if (std::exchange(probes_.answer_wanted, false) || was_suspect) on_change_();
}

void ClientChannel::expect_answer(Instant due) {
  if (liveness_.awaits_answer()) return;
  liveness_.count_from(due);
  probes_.next = due + probe_gap(due);
  wake_by(probes_.next);
}

void ClientChannel::wake_by(Instant when) {
  if (when < timer_at_) timer_.start(timer_at_ = when);
}

void ClientChannel::on_timer() {
  const Instant time = now();
  const Instant due = std::exchange(timer_at_, kNever);
  if (closed()) return;
  const bool wanted = has_exchanges() || time < probes_.wanted_until;
  if (liveness_.awaits_answer()) {
    const bool was_suspect = suspect();
    // A server whose last answer came through a long queue may be silent for longer, as that queue grows.
    const Duration queue = time - last_heard() < tuning().overload_memory ? 2 * last_delay() : 0ns;
    const Duration usual = std::max(retry_time(time), queue);
    const Instant suspect_at = liveness_.count_silence(due, time, usual, probes_.longest_gap);
    if (closed()) return close();
    if (suspect() && !was_suspect) on_change_();
    if (wanted) wake_by(suspect_at);
  }
  if (!wanted) return;

  // A suspect server is sent only the probe, and not every request that it has left unanswered.
  if (!suspect()) {
    resend_overdue(time);
    if (exchanges_.held > 0) release(time);
  }
  if (!liveness_.awaits_answer() && !has_exchanges()) return;
  const Instant probe_at = liveness_.awaits_answer() ? probes_.next : keep_alive_at();
  if (probe_at <= time) return probe(time);
  wake_by(probe_at);
}

void ClientChannel::probe(Instant now) {
  if (handshake_) {
    endpoint().send(peer(), handshake_->hello());
  } else {
    Writer out = add_frame(1);
    write_type(out, FrameType::ping);
  }
  expect_answer(now);
  probes_.next = now + std::max(retry_time(now), jittered(endpoint().loop(), probe_gap(now)));
  wake_by(probes_.next);
}

Duration ClientChannel::probe_gap(Instant now) const {
  if (liveness_.state() == Life::disowned) return tuning().longest_probe_gap;
  // Requests that are being repeated are probes already.
  const bool hurried = (probes_.hurried || endpoint().favours(peer())) && asking_.empty();
  const Duration least = hurried ? tuning().shortest_probe_gap : tuning().unhurried_probe_gap;
  const Duration unanswered = std::min(silence(), now - probes_.expected_since);
  const Duration backed_off = handshake_ ? unanswered * 2 : unanswered;
  return std::min(std::max({least, backed_off, retry_time(now), patience(now)}), probes_.longest_gap);
}

Instant ClientChannel::keep_alive_at() const {
  const Instant from = std::max(liveness_.last_answer(), exchanges_.last_begun);
  const Duration early = tuning().early_keep_alive;
  if (exchanges_.eager > 0)
    return from + (from - exchanges_.last_begun < early ? early : tuning().keep_alive);
  Duration gap = server_.idle_life / 4;
  for (const SlotTable::Slot& slot : slots_.all()) {
    if (slot.exchange != nullptr) gap = std::min(gap, *slot.exchange->keep_alive_);
  }
  return from + std::max(gap, early);
}

void ClientChannel::close() {
  liveness_.worsen_to(Life::gone);
  if (ranges_) ranges_->give_up();
  for (const SlotTable::Slot& slot : slots_.all()) {
    if (slot.exchange != nullptr) finish_unanswered(*slot.exchange);
  }
  while (Exchange* held = pacer_.any_held()) finish_unanswered(*held);
  on_change_();
}

}  // namespace wick::kernel
