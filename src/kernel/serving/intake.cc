#include "kernel/serving/intake.h"

#include "kernel/channel_end.h"

namespace wick::kernel {

Intake::Intake(ChannelEnd& channel)
    : channel_(channel),
      turns_(channel.endpoint().intake_turns()),
      sender_(turns_, [this] { offer(); }),
      is_between_servers_(channel.endpoint().favours(channel.peer())) {
  if (!is_between_servers_) turns_.link().count_openers(1);
}

Intake::~Intake() {
  if (!is_between_servers_) turns_.link().count_openers(-1);
}

void Intake::on_want(const Frame& want, bool is_address_doubted) {
  if (is_address_doubted) return say_free();
  const Instant now = channel_.now();
  const bool was_idle = std::exchange(last_want_, now) < now - channel_.endpoint().tuning().bulk_idle_after;
  // The channels between servers take turns in a crowd, but make none.
  if (was_idle && !is_between_servers_) {
    expected_ = std::min(want.position - want.granted, kLargestOpening);
    turns_.link().expect(static_cast<int64_t>(expected_), now);
  }
  if (!turns_.link().is_crowded(is_between_servers_ ? nullptr : &period_, now)) return say_free();
  granted_ = std::max(granted_, want.granted);
  wanted_ = std::min(want.position, want.granted + kMostWanted);
  const uint64_t before = granted_;
  if (!sender_.is_linked()) offer();
  // The client must hear that it is in the queue, or of a turn whose frame was lost.
  if (granted_ == before) say_position();
}

void Intake::on_chunk(size_t bytes) {
  bytes = std::min(bytes, expected_);
  expected_ -= bytes;
  if (bytes > 0) turns_.link().on_arrived(static_cast<int64_t>(bytes));
}

void Intake::offer() {
  if (granted_ >= wanted_ || !turns_.admits(sender_)) return;
  give_turn();
  if (granted_ < wanted_) turns_.defer(sender_);
}

void Intake::give_turn() {
  SharedLink& link = turns_.link();
  const Instant now = channel_.now();
  const size_t bytes = std::min(wanted_ - granted_, std::max(link.turn_size(), Outflow::kLittleToSend));
  granted_ += bytes;
  sender_.charge(bytes, is_between_servers_ ? LinkTurns::Cost::between_servers : LinkTurns::Cost::usual);
  add_tracer(link.before_burst(channel_.id(), now));
  say_position();
  add_tracer(link.on_sent(channel_.id(), is_between_servers_ ? nullptr : &period_, bytes, now));
}

void Intake::say_free() {
  wanted_ = 0;
  Writer out = channel_.add_frame(1 + sizeof(uint32_t));
  write_type(out, FrameType::free).number(static_cast<uint32_t>(turns_.link().opening()));
}

void Intake::say_position() {
  Writer out = channel_.add_frame(1 + sizeof(uint64_t) + sizeof(uint32_t));
  const Duration wait = std::min(turns_.link().wait(), kLongestTurn);
  write_type(out, FrameType::turn).number(granted_).number(static_cast<uint32_t>(wait / 1us));
}

void Intake::add_tracer(std::optional<uint32_t> serial) {
  channel_.add_tracer(FrameType::turn_tracer, serial);
}

}  // namespace wick::kernel
