#include "kernel/link.h"

namespace wick::kernel {
namespace {

constexpr uint32_t kNoEcho = 0;
// Over longer than this, the drift between two clocks would spoil the measurement.
constexpr Duration kLongestEcho = 1s;
// Often enough that several acknowledgements cover each packet, so losing one costs nothing.
constexpr uint32_t kPacketsPerAck = 64;
constexpr uint32_t kChunksPerSpareCopy = 16;
constexpr uint32_t kMostSpareCopies = 48;
constexpr Duration kBesideBulk = 5ms;
// With more loss than this, two copies would both be lost too often.
constexpr double kHeavyLoss = 0.04;
constexpr size_t kMostPadding = kMaxFrames / 5;

uint32_t microseconds(Duration time) { return static_cast<uint32_t>(time / 1us); }

}  // namespace

Link::Link(Host& host, ChannelId id, Address peer, PacketType sends)
    : host_(host), id_(id), peer_(peer), sends_(sends), last_heard_(now()) {}

void Link::set_keys(const noise::Keys& keys) {
  sealer_ = Cipher::create(keys.send);
  opener_ = Cipher::create(keys.receive);
  last_heard_ = now();
}

bool Link::receive(std::span<uint8_t> datagram) {
  if (!opener_ || datagram.size() < kFramesOffset + kTagSize) return false;
  const std::span header = datagram.first(kSealedHeaderSize);
  const std::span text = datagram.first(datagram.size() - kTagSize).subspan(kSealedHeaderSize);
  const auto number = get_big_endian<uint64_t>(&header[kPrefixSize]);
  if (!arrived_.is_new(number) || !opener_->open(number, header, text)) return false;
  Reader reader(view_of(text));
  const bool after_gap = number > arrived_.newest() + 1;
  arrived_.add(number);
  last_heard_ = now();
  on_packet(read_timestamps(reader));

  for (Frame frame; !reader.rest().empty() && read_frame(reader, frame);) {
    if (frame.type == FrameType::ack) {
      if (outflow_) outflow_->on_ack(frame.ack);
      on_ack(frame.ack);
      continue;
    }
    if (frame.type == FrameType::chunk || frame.type == FrameType::last_chunk) note_chunk(frame);
    on_frame(frame);
  }
  if (outflow_) outflow_->on_peer_heard();
  if (after_gap) on_gap();
  return true;
}

void Link::acknowledge_soon() {
  ack_due_ = true;
  host_.flush_soon(*this);
}

bool Link::read_timestamps(Reader& reader) {
  clock_to_echo_ = reader.number<uint32_t>();
  const auto echo = reader.number<uint32_t>();
  if (echo == kNoEcho) return false;
  const Duration sample = static_cast<int32_t>(microseconds(last_heard_.time_since_epoch()) - echo) * 1us;
  const Duration believed = round_trip_.add(sample, last_heard_);
  if (outflow_) outflow_->on_round_trip(believed);
  return true;
}

uint32_t Link::server_clock() const {
  return sends_ == PacketType::to_server ? clock_to_echo_.value_or(0)
                                         : microseconds(last_heard_.time_since_epoch());
}

void Link::note_chunk(const Frame& chunk) {
  if (chunk.total > kChunkSize) {
    earn_spare_copies(last_heard_);
    message_tail_heard_ |= chunk.index + 1 == chunks_in(chunk.total);
  }
  if (arrived_.newest() - newest_acknowledged_ >= kPacketsPerAck) {
    ack_due_ = true;
    flush();
  } else if (chunk.type == FrameType::last_chunk) {
    acknowledge_soon();
  }
}

void Link::earn_spare_copies(Instant now) {
  copy_credit_ = std::min(copy_credit_ + 1, kMostSpareCopies * kChunksPerSpareCopy);
  last_chunk_at_ = now;
}

bool Link::take_spare_copy() {
  if (copy_credit_ < kChunksPerSpareCopy) return false;
  copy_credit_ -= kChunksPerSpareCopy;
  return true;
}

size_t Link::copies_of_gathered(Instant now) {
  if (now - last_chunk_at_ > kBesideBulk) return 1;
  // The next acknowledgement makes up for a lost one, unless there may be no next.
  const bool only_ack =
      gathered_size_ == Ack::kFrameSize && gathered_[0] == std::to_underlying(FrameType::ack);
  if (!std::exchange(message_tail_heard_, false) && only_ack) return 1;
  const double loss = arrived_.share_missing();
  if (loss == 0 || !take_spare_copy()) return 1;
  return loss > kHeavyLoss && take_spare_copy() ? 3 : 2;
}

Writer Link::add_frame(size_t size) {
  if (gathered_size_ + size > kMaxFrames) send_gathered(true);
  const size_t offset = std::exchange(gathered_size_, gathered_size_ + size);
  if (gathered_.size() < gathered_size_) gathered_.resize(gathered_size_);
  host_.flush_soon(*this);
  return Writer(&gathered_[offset]);
}

void Link::add_ticket_frame(FrameType type, Ticket ticket) {
  Writer out = add_frame(kTicketFrameSize);
  write_ticket(out, type, ticket);
}

Writer Link::add_message(Ticket ticket, size_t size) {
  Writer out = add_frame(kMessageHeaderSize + size);
  return write_ticket(out, FrameType::message, ticket).number(static_cast<uint16_t>(size));
}

void Link::add_close(size_t slots, size_t first, std::span<const uint32_t> started) {
  Writer out = add_frame(kCloseHeaderSize + started.size_bytes());
  write_type(out, FrameType::close).number(static_cast<uint16_t>(slots)).number(static_cast<uint16_t>(first));
  out.number(static_cast<uint16_t>(started.size_bytes()));
  for (const uint32_t sequence : started) out.number(sequence);
}

void Link::add_ack() {
  ack_due_ = false;
  const Ack ack = arrived_.ack();
  newest_acknowledged_ = ack.newest;
  Writer out = add_frame(Ack::kFrameSize);
  write_type(out, FrameType::ack).number(ack.newest);
  for (const uint64_t word : ack.words) out.number(word);
}

void Link::flush() {
  if (ack_due_) add_ack();
  send_gathered(false);
  host_.send_burst();
}

void Link::send_gathered(bool more_follow) {
  if (gathered_size_ == 0) return;
  const Instant time = now();
  const size_t copies = more_follow ? 1 : copies_of_gathered(time);
  char* packet = host_.next_packet(peer_);
  const uint64_t number = write_header(packet, time);
  Writer out(packet + kFramesOffset);
  const size_t spare = kMaxFrames - gathered_size_;
  out.bytes({gathered_.data(), std::exchange(gathered_size_, 0)});
  // Only full packets can be followed in a burst, and a burst costs little more than one packet.
  if (more_follow && spare <= kMostPadding) out.zeros(spare);
  const std::span bytes(reinterpret_cast<uint8_t*>(packet), out.position() - packet);
  sealer_->seal(number, bytes.first(kSealedHeaderSize), bytes.subspan(kSealedHeaderSize));
  const size_t size = bytes.size() + kTagSize;
  host_.add_to_burst(size);
  for (size_t copy = 1; copy < copies; ++copy) {
    packet = static_cast<char*>(std::memmove(host_.next_packet(peer_), packet, size));
    host_.add_to_burst(size);
  }
}

uint64_t Link::write_header(char* packet, Instant now) {
  uint32_t echo = kNoEcho;
  if (clock_to_echo_ && now - last_heard_ < kLongestEcho) {
    echo = std::max(*clock_to_echo_ + microseconds(now - last_heard_), kNoEcho + 1);
  }
  clock_to_echo_.reset();
  const uint64_t number = next_packet_++;
  write_prefix(packet, sends_, id_).number(number).number(microseconds(now.time_since_epoch())).number(echo);
  return number;
}

Outflow& Link::outflow() {
  if (!outflow_) outflow_ = std::make_unique<Outflow>(*this);
  return *outflow_;
}

}  // namespace wick::kernel
