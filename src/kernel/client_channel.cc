#include "kernel/client_channel.h"

#include <fmt/format.h>

namespace wick::kernel {

Attempt::Attempt(std::shared_ptr<ClientChannel> channel, Operation operation, const Encoded& request,
                 const CallOptions& options, Signal& ended, Instant now)
    : channel_(std::move(channel)),
      operation_(operation),
      request_(request),
      deadline_(options.deadline),
      keep_alive_(options.keep_alive),
      ended_(ended) {
  channel_->begin(*this, now);
}

Attempt::~Attempt() { abandon(); }

void Attempt::abandon() {
  if (result_) return;
  // Only a courtesy, which saves the server work: the slot's next call says the same.
  if (launched()) channel_->add_ticket_frame(FrameType::cancel, ticket_);
  channel_->finish_unanswered(*this);
}

ClientChannel::ClientChannel(ClientState& state, std::unique_ptr<Greeting> greeting, Address peer,
                             Task on_change)
    : Link(state.host, greeting->channel(), peer, PacketType::to_server),
      state_(state),
      greeting_(std::move(greeting)),
      on_change_(std::move(on_change)),
      timer_(state.host.loop(), [this] { on_timer(); }) {
  state_.channels[id()] = this;
  ++host().counters().client_channels;
  poke();
}

ClientChannel::~ClientChannel() {
  if (open()) {
    add_close(0, 0, {});
    flush();
  }
  state_.channels.erase(id());
  --host().counters().client_channels;
}

bool ClientChannel::on_welcome(std::string_view datagram) {
  if (!greeting_ || closed_) return false;
  const auto accepted = greeting_->accept(datagram);
  if (!accepted) return false;
  greeting_.reset();
  set_keys(accepted->keys);
  stamp_ = accepted->terms.stamp;
  idle_life_ = accepted->terms.idle_life;
  ++host().counters().handshakes;
  on_packet(true);
  return true;
}

// Anyone on the path can forge one, so it is no sign of life, and only the first is answered at once.
bool ClientChannel::on_cookie(std::string_view datagram) {
  if (!greeting_ || closed_ || datagram.size() != kCookiePacketSize) return false;
  if (greeting_->take_cookie(Reader(datagram.substr(kPrefixSize)).number<Cookie>())) {
    host().send(peer(), greeting_->hello());
  }
  return true;
}

bool ClientChannel::spent(Instant now) const {
  return closed_ || disowned_ || now - last_heard() > idle_life_ - idle_life_ / 10 ||
         attempts_begun_ + packets_exchanged() > state_.packets_per_key / 2;
}

void ClientChannel::take_slot(Attempt& attempt) {
  if (free_slots_.empty()) {
    free_slots_.push_back(slots_.size());
    slots_.emplace_back();
  }
  // The slot used last, so that the server keeps as few replies as it can.
  const uint16_t index = free_slots_.back();
  free_slots_.pop_back();
  slots_[index].attempt = &attempt;
  attempt.ticket_ = {index, ++slots_[index].sequence};
  ++attempts_begun_;
}

void ClientChannel::finish(Attempt& attempt, Result<Message> result) {
  stop_asking(attempt);
  --attempts_;
  if (!attempt.keep_alive_) --eager_attempts_;
  attempt.result_ = std::move(result);
  attempt.ended_.notify_one();
  if (attempt.launched()) {
    withdraw(attempt.ticket_.slot);
    slots_[attempt.ticket_.slot].attempt = nullptr;
    free_slots_.push_back(attempt.ticket_.slot);
  }
  if (!has_attempts() && !awaiting_answer_) {
    timer_.stop();
    timer_at_ = kNever;
  }
}

void ClientChannel::finish_unanswered(Attempt& attempt) {
  if (!attempt.launched() || withdraw(attempt.ticket_.slot)) return finish(attempt, fail(Code::not_here));
  finish(attempt, fail(Code::outcome_unknown,
                       fmt::format("the server at {} failed or did not answer in time; the call took effect "
                                   "once or not at all",
                                   peer().text())));
}

void ClientChannel::on_frame(const Frame& frame) {
  if (frame.type == FrameType::pong) stamp_ = frame.stamp;
  if (frame.type == FrameType::close) return on_close(frame);
  if (frame.ticket.slot >= slots_.size()) return;
  Attempt* attempt = slots_[frame.ticket.slot].attempt;
  if (attempt == nullptr || attempt->ticket_ != frame.ticket) return;
  switch (frame.type) {
    case FrameType::message:
      return on_reply(*attempt, frame.data, nullptr);
    case FrameType::working:
      state_.budget.refund(std::exchange(attempt->retries_, 0));
      throttle_.on_working();
      return stop_asking(*attempt);
    case FrameType::chunk:
    case FrameType::last_chunk:
      if (frame.data.size() == frame.total) return on_reply(*attempt, frame.data, nullptr);
      if (attempt->is_linked()) throttle_.on_working();
      stop_asking(*attempt);
      if (!attempt->assembly_) attempt->assembly_ = std::make_unique<Assembly>(frame.total);
      if (attempt->assembly_->add(frame)) {
        const Bytes whole = attempt->assembly_->bytes();
        on_reply(*attempt, whole.view(), &whole);
      }
      return;
    default:
      return;
  }
}

void ClientChannel::on_reply(Attempt& attempt, std::string_view bytes, const Bytes* owner) {
  Reply reply = decode_reply(bytes, owner);
  stamp_ = reply.stamp;
  if (attempt.retries_ == 0) answered_packet_ = std::max(answered_packet_, attempt.packet_);
  if (reply.result) {
    state_.service_times.add(attempt.operation_, reply.stay.handled);
    queueing_ = reply.stay.queued;
  }
  if (!reply.result && reply.result.error().code == kSwamped) {
    throttle_.on_swamped(attempt.launched_at_, in_flight_, host().loop());
    reply.result.error().code = Code::busy;
  } else if (attempt.is_linked()) {
    throttle_.on_served(reply.stay, attempt.launched_at_, in_flight_, last_heard());
  }
  finish(attempt, std::move(reply.result));
}

// The server has thrown away the keys, so a call that it had not started by then never will start.
void ClientChannel::on_close(const Frame& frame) {
  Reader started(frame.data);
  const size_t first = frame.ticket.slot;
  const size_t end = first + frame.data.size() / sizeof(uint32_t);
  for (size_t index = first; index < slots_.size(); ++index) {
    if (index >= end && index < frame.total) continue;
    const uint32_t last_started = index < end ? started.number<uint32_t>() : 0;
    Attempt* attempt = slots_[index].attempt;
    if (attempt != nullptr && attempt->ticket_.sequence > last_started)
      finish(*attempt, fail(Code::not_here));
  }
  if (end >= frame.total) close();
}

}  // namespace wick::kernel
