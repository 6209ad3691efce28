#include "kernel/serving/intake.h"

#include "kernel/channel_end.h"

namespace wick::kernel {
namespace {

// One window cannot suit both near and far senders. The slow link of a far one is mostly its own, too.
constexpr Duration kFar = 10ms;
// A channel that opens behind a queue seems far at first.
constexpr size_t kTurnsToShowDistance = 32;

// A short turn costs as many packets as a long one. But the link idles unless a window holds several.
size_t size_of_turn(const SharedLink& link) {
  constexpr size_t kLeastTurn = 6 << 10;
  return std::max(link.turn_size(), std::clamp(5 * link.turn_size(), kLeastTurn, Outflow::kLittleToSend));
}

}  // namespace

Intake::Intake(ChannelEnd& channel)
    : channel_(channel),
      turns_(channel.endpoint().intake_turns()),
      sender_(turns_, [this] { offer(); }),
      makes_crowd_(!channel.endpoint().favours(channel.peer()) && channel.sends_ == PacketType::to_client) {
  if (makes_crowd_) turns_.link().count_openers(1);
}

Intake::~Intake() {
  if (makes_crowd_) turns_.link().count_openers(-1);
}

void Intake::on_want(const Frame& want, bool is_address_doubted) {
  if (is_address_doubted) return say_free();
  const Instant now = channel_.now();
  const bool was_idle = std::exchange(last_want_, now) < now - channel_.endpoint().tuning().bulk_idle_after;
  if (was_idle && makes_crowd_) {
    expected_ = std::min(want.position - want.granted, kLargestOpening);
    turns_.link().expect(static_cast<int64_t>(expected_), now);
  }
  if (!turns_.link().is_crowded(makes_crowd_ ? &period_ : nullptr, now) || is_spared()) return say_free();
  granted_ = std::max(granted_, want.granted);
  wanted_ = std::min(want.position, want.granted + kMostWanted);
  const uint64_t before = granted_;
  if (!sender_.is_linked()) offer();
  // The client must hear that it is in the queue, or of a turn whose frame was lost.
  if (granted_ == before) say_position();
}

void Intake::on_chunk(size_t bytes, ClockReading sent) {
  SharedLink& link = turns_.link();
  const Instant now = channel_.last_heard();
  if (const size_t awaited = std::min(bytes, expected_); awaited > 0) {
    expected_ -= awaited;
    link.on_arrived(static_cast<int64_t>(awaited));
  }
  arrivals_.on_chunk(sent, now, [&] { return channel_.endpoint().socket().waited(); });
  uncounted_ += static_cast<int64_t>(bytes);
  if (!arrivals_.is_due(now) && std::cmp_less(uncounted_, Outflow::kLittleToSend)) return;
  const int64_t carried = link.count_carried(std::exchange(uncounted_, 0));
  if (!arrivals_.is_due(now)) return;
  const Arrivals::Span span =
      arrivals_.end_span({channel_.arrived_.newest(), channel_.packets_heard_, carried}, now);
  if (!(span.met_queue || span.overflowed) || !channel_.takes_turns() || seems_far()) return;
  link.on_full(span.carried, span.took, channel_.round_trip_.path(), span.overflowed, now);
  end_freedom_if_crowded();
}

void Intake::end_freedom_if_crowded() {
  if (turns_.link().is_crowded(nullptr, channel_.now()) && !is_spared()) say_position();
}

// On a very slow link, one turn alone makes a round trip that long. So a sender that was near stays so.
bool Intake::seems_far() {
  was_near_ = was_near_ || channel_.round_trip_.path() < kFar;
  return !was_near_;
}

bool Intake::is_spared() {
  return seems_far() && turns_given_ >= kTurnsToShowDistance && turns_.link().is_only_slow(channel_.now());
}

void Intake::offer() {
  if (granted_ >= wanted_ || !turns_.admits(sender_)) return;
  give_turn();
  if (granted_ < wanted_) turns_.defer(sender_);
}

void Intake::give_turn() {
  SharedLink& link = turns_.link();
  const Instant now = channel_.now();
  const size_t bytes = std::min(wanted_ - granted_, size_of_turn(link));
  granted_ += bytes;
  ++turns_given_;
  sender_.charge(bytes, makes_crowd_ ? LinkTurns::Cost::usual : LinkTurns::Cost::between_servers);
  add_tracer(link.before_burst(channel_.id(), now));
  say_position();
  add_tracer(link.on_sent(channel_.id(), makes_crowd_ ? &period_ : nullptr, bytes, now));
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
