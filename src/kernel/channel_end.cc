#include "kernel/channel_end.h"

namespace wick::kernel {
namespace {

constexpr uint32_t kNoEcho = 0;
// A clock is not echoed after this long, because the drift between two clocks would spoil the measurement.
constexpr Duration kLongestEcho = 1s;
// Acknowledgements are frequent enough that several cover each packet, so losing one costs nothing.
constexpr uint32_t kPacketsPerAck = 64;
constexpr uint32_t kChunksPerSpareCopy = 16;
constexpr uint32_t kMostSpareCopies = 48;
// With more loss than this, two copies would both be lost too often.
constexpr double kHeavyLoss = 0.04;
constexpr uint64_t kMostPacketsTraced = 64;
constexpr size_t kMostPadding = kMaxFrames / 5;

uint32_t microseconds(Duration time) { return static_cast<uint32_t>(time / 1us); }

}  // namespace

ChannelEnd::ChannelEnd(Endpoint& endpoint, ChannelId id, Address peer, PacketType sends)
    : endpoint_(endpoint), id_(id), peer_(peer), sends_(sends), last_heard_(now()) {
  round_trip_.guess(endpoint_.usual_round_trip);
}

void ChannelEnd::set_keys(const noise::Keys& keys) {
  sealer_ = Cipher::create(keys.send);
  opener_ = Cipher::create(keys.receive);
  last_heard_ = now();
}

void ChannelEnd::on_handshake(ClockReading server_clock, std::optional<Duration> round_trip) {
  clock_to_echo_ = server_clock;
  if (round_trip) endpoint_.usual_round_trip = round_trip_.add(*round_trip, last_heard_);
}

bool ChannelEnd::receive(std::span<uint8_t> datagram) {
  if (!opener_ || datagram.size() < kFramesOffset + kTagSize) return false;
  const std::span header = datagram.first(kSealedHeaderSize);
  const std::span text = datagram.first(datagram.size() - kTagSize).subspan(kSealedHeaderSize);
  const auto number = get_big_endian<uint64_t>(&header[kPrefixSize]);
  const bool is_probe = number >= kFirstProbe;
  const bool is_new = is_probe ? number >= next_probe_heard_ : arrived_.is_new(number);
  if (!is_new || !opener_->open(number, header, text)) return false;
  if (is_probe) {
    next_probe_heard_ = number + 1;
    Writer out = add_frame(1 + sizeof(uint16_t));
    write_type(out, FrameType::fits).number(static_cast<uint16_t>(datagram.size()));
    on_probe(datagram.size());
    return true;
  }
  Reader reader(view_of(text));
  const bool after_gap = number > arrived_.newest() + 1;
  arrived_.add(number);
  ++packets_heard_;
  endpoint_.loss.on_packet(after_gap);
  last_heard_ = now();
  const Timestamps timestamps = read_timestamps(reader);
  on_packet(timestamps);

  std::optional<uint32_t> tracer;
  double missing = 0;
  std::optional<uint32_t> turn_tracer;
  for (Frame frame; !reader.rest().empty() && read_frame(reader, frame);) {
    if (frame.type == FrameType::ack) {
      if (outflow_) outflow_->on_ack(frame.ack);
      on_ack(frame.ack);
      continue;
    }
    if (frame.type == FrameType::tracer) {
      tracer = frame.total;
      missing = arrived_.share_missing_before(number, frame.index);
    }
    if (frame.type == FrameType::turn_tracer) turn_tracer = frame.total;
    if (frame.type == FrameType::receipt || frame.type == FrameType::turn_receipt) {
      LinkTurns& turns = frame.type == FrameType::receipt ? endpoint_.link_turns() : endpoint_.intake_turns();
      const double lost = frame.type == FrameType::receipt
                              ? std::min(frame.index, 100U) / 100.0
                              : arrived_.share_missing_before(number, frame.index);
      turns.on_receipt(
          {id_, frame.total, frame.wait + endpoint_.socket().waited(), round_trip_.path(), 1 - lost});
    }
    if (frame.type == FrameType::fits && outflow_) outflow_->on_fits(frame.total);
    if (frame.is_bulk()) note_chunk(frame);
    if (frame.is_bulk() && intake_) intake_->on_chunk(frame.data.size(), timestamps.clock);
    on_frame(frame);
  }
  if (tracer)
    send_receipt(FrameType::receipt, *tracer, static_cast<uint8_t>(100 * missing),
                 endpoint_.socket().waited());
  if (turn_tracer) outflow().on_turn_tracer(*turn_tracer, last_heard_ - endpoint_.socket().waited());
  if (outflow_) outflow_->on_peer_heard();
  if (after_gap) on_gap();
  return true;
}

void ChannelEnd::acknowledge_soon() {
  ack_due_ = true;
  endpoint_.flush_soon(*this);
}

Timestamps ChannelEnd::read_timestamps(Reader& reader) {
  clock_to_echo_ = reader.number<uint32_t>();
  const auto echo = reader.number<uint32_t>();
  if (echo == kNoEcho) return {*clock_to_echo_, std::nullopt};
  const Duration believed = round_trip_.add(between(echo, reading_at(last_heard_)), last_heard_);
  endpoint_.usual_round_trip = round_trip_.shortest();
  if (endpoint_.favours(peer_)) {
    const Duration delay = believed - round_trip_.path() - endpoint_.socket().waited();
    endpoint_.intake_turns().link().on_server_heard(delay, last_heard_);
  }
  if (outflow_) outflow_->on_round_trip(believed);
  on_round_trip(believed);
  return {*clock_to_echo_, echo};
}

uint32_t ChannelEnd::server_clock() const {
  return sends_ == PacketType::to_server ? clock_to_echo_.value_or(0) : reading_at(last_heard_);
}

bool ChannelEnd::takes_turns() const {
  return version() >= kFirstVersionWithTurns && peer_.ip != endpoint_.address().ip;
}

bool ChannelEnd::may_burst(LinkTurns::Sender& sender, bool has_little) {
  if (!takes_turns()) return true;
  LinkTurns& turns = endpoint_.link_turns();
  const bool was_waiting = sender.is_linked();
  if (!turns.admits(sender, has_little)) {
    if (!was_waiting) add_tracer(FrameType::tracer, turns.link().probe(id_, round_trip_.path(), now()));
    return false;
  }
  add_tracer(FrameType::tracer, turns.link().before_burst(id_, now()));
  burst_began_ = next_packet_;
  return true;
}

void ChannelEnd::note_burst(LinkTurns::Sender& sender, size_t bytes, LinkTurns::Cost cost) {
  if (bytes == 0 || !takes_turns()) return;
  sender.charge(bytes, cost);
  if (sends_ == PacketType::to_client) endpoint_.link_turns().link().note_answer(now());
  // The tracer may overtake a burst that a helper thread is sending, and must then not vouch for it.
  if (endpoint_.socket().sending()) burst_began_ = next_packet_;
  add_tracer(FrameType::tracer, endpoint_.link_turns().link().on_sent(id_, &link_period_, bytes, now()),
             next_packet_ - std::exchange(burst_began_, next_packet_));
}

void ChannelEnd::add_tracer(FrameType type, std::optional<uint32_t> serial, uint64_t packets) {
  if (!serial) return;
  Writer out = add_frame(2 + sizeof(uint32_t));
  write_type(out, type).number(*serial).number(static_cast<uint8_t>(std::min(packets, kMostPacketsTraced)));
}

// It leaves at once, since threads that are ready to run would otherwise pass for a queue.
void ChannelEnd::send_receipt(FrameType type, uint32_t serial, uint8_t count, Duration waited) {
  Writer out = add_frame(2 + 2 * sizeof(uint32_t));
  write_type(out, type).number(serial).number(count).number(microseconds(waited));
  flush();
}

void ChannelEnd::send_turn_receipt(uint32_t serial, Duration waited) {
  const uint64_t packets = endpoint_.socket().sending() ? 0 : next_packet_ - turn_began_;
  send_receipt(FrameType::turn_receipt, serial, std::min(packets, kMostPacketsTraced), waited);
  turn_began_ = next_packet_;
}

void ChannelEnd::write_queued(Writer& out, Duration wait) {
  write_type(out, FrameType::queued).number(microseconds(std::min<Duration>(wait, kLongestTurn)));
}

void ChannelEnd::note_chunk(const Frame& chunk) {
  if (chunk.total > kChunkSize) {
    earn_spare_copies(last_heard_);
    message_tail_heard_ |= chunk.is_parity() || chunk.offset + chunk.data.size() == chunk.total;
  }
  if (arrived_.newest() - newest_acknowledged_ >= kPacketsPerAck) {
    ack_due_ = true;
    flush();
  } else if (chunk.type == FrameType::last_chunk || chunk.type == FrameType::last_parity) {
    acknowledge_soon();
  }
}

void ChannelEnd::earn_spare_copies(Instant now) {
  copy_credit_ = std::min(copy_credit_ + 1, kMostSpareCopies * kChunksPerSpareCopy);
  last_chunk_at_ = now;
}

bool ChannelEnd::take_spare_copy() {
  if (copy_credit_ < kChunksPerSpareCopy) return false;
  copy_credit_ -= kChunksPerSpareCopy;
  return true;
}

size_t ChannelEnd::copies_of_gathered(Instant now) {
  if (now - last_chunk_at_ > endpoint_.tuning().beside_bulk) return 1;
  // A packet with only an acknowledgement is not copied, since the next one makes up for its loss. At the end
  // of a message there may be no next one.
  const bool only_ack =
      gathered_size_ == Ack::kFrameSize && gathered_[0] == std::to_underlying(FrameType::ack);
  if (!std::exchange(message_tail_heard_, false) && only_ack) return 1;
  const double loss = arrived_.share_missing();
  if (loss == 0 || !take_spare_copy()) return 1;
  return loss > kHeavyLoss && take_spare_copy() ? 3 : 2;
}

Writer ChannelEnd::add_frame(size_t size) {
  if (gathered_size_ + size > kMaxFrames) send_gathered(true);
  const size_t offset = std::exchange(gathered_size_, gathered_size_ + size);
  if (gathered_.size() < gathered_size_) gathered_.resize(gathered_size_);
  endpoint_.flush_soon(*this);
  return Writer(&gathered_[offset]);
}

void ChannelEnd::add_ticket_frame(FrameType type, Ticket ticket) {
  Writer out = add_frame(kTicketFrameSize);
  write_ticket(out, type, ticket);
}

Writer ChannelEnd::add_message(Ticket ticket, size_t size) {
  Writer out = add_frame(kMessageHeaderSize + size);
  return write_ticket(out, FrameType::message, ticket).number(static_cast<uint16_t>(size));
}

void ChannelEnd::add_close(size_t slots, size_t first, std::span<const uint32_t> started) {
  Writer out = add_frame(kCloseHeaderSize + started.size_bytes());
  write_type(out, FrameType::close).number(static_cast<uint16_t>(slots)).number(static_cast<uint16_t>(first));
  out.number(static_cast<uint16_t>(started.size_bytes()));
  for (const uint32_t sequence : started) out.number(sequence);
}

void ChannelEnd::probe_size(size_t size) {
  std::vector<uint8_t> packet(size);
  write_prefix(packet.data(), sends_, id_).number(next_probe_);
  const std::span bytes = std::span(packet).first(size - kTagSize);
  sealer_->seal(next_probe_++, bytes.first(kSealedHeaderSize), bytes.subspan(kSealedHeaderSize));
  endpoint_.send(peer_, view_of(packet));
}

void ChannelEnd::add_ack() {
  ack_due_ = false;
  const Ack ack = arrived_.ack();
  newest_acknowledged_ = ack.newest;
  Writer out = add_frame(Ack::kFrameSize);
  write_type(out, FrameType::ack).number(ack.newest);
  for (const uint64_t word : ack.words) out.number(word);
}

void ChannelEnd::flush() {
  if (ack_due_) add_ack();
  send_gathered(false);
  endpoint_.send_burst();
}

void ChannelEnd::send_gathered(bool more_follow) {
  if (gathered_size_ == 0) return;
  const Instant time = now();
  const size_t copies = more_follow ? 1 : copies_of_gathered(time);
  char* packet = endpoint_.next_packet(peer_);
  const uint64_t number = write_header(packet, time);
  Writer out(packet + kFramesOffset);
  const size_t spare = kMaxFrames - gathered_size_;
  out.bytes({gathered_.data(), std::exchange(gathered_size_, 0)});
  // A nearly full packet is padded, because only full packets can be followed in a burst, and a burst costs
  // little more than one packet.
  if (more_follow && spare <= kMostPadding) out.zeros(spare);
  const size_t size = seal(packet, number, out.position());
  endpoint_.add_to_burst(size);
  for (size_t copy = 1; copy < copies; ++copy) {
    packet = static_cast<char*>(std::memmove(endpoint_.next_packet(peer_), packet, size));
    endpoint_.add_to_burst(size);
  }
}

uint64_t ChannelEnd::write_header(char* packet, Instant now) {
  uint32_t echo = kNoEcho;
  if (clock_to_echo_ && now - last_heard_ < kLongestEcho) {
    echo = std::max(*clock_to_echo_ + microseconds(now - last_heard_), kNoEcho + 1);
  }
  clock_to_echo_.reset();
  const uint64_t number = next_packet_++;
  write_prefix(packet, sends_, id_).number(number).number(reading_at(now)).number(echo);
  return number;
}

size_t ChannelEnd::seal(char* packet, uint64_t number, const char* end) const {
  const std::span bytes(reinterpret_cast<uint8_t*>(packet), end - packet);
  sealer_->seal(number, bytes.first(kSealedHeaderSize), bytes.subspan(kSealedHeaderSize));
  return bytes.size() + kTagSize;
}

Intake& ChannelEnd::intake() {
  if (!intake_) intake_ = std::make_unique<Intake>(*this);
  return *intake_;
}

Outflow& ChannelEnd::outflow() {
  if (!outflow_) outflow_ = std::make_unique<Outflow>(*this);
  return *outflow_;
}

}  // namespace wick::kernel
