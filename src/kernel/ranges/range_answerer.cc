#include "kernel/ranges/range_answerer.h"

#include <algorithm>

#include "kernel/ranges/fold.h"

namespace wick::kernel {
namespace {

// This bounds the loop's work for one packet. A reader's pace keeps it well below.
constexpr size_t kMostAskedInPacket = 1 << 20;
// Less room than this in a packet is not worth a cell.
constexpr size_t kLeastRoom = kCellHeaderSize + 64;

// Moves the next so many bytes into the packet.
void move_bytes(RangeBytes& from, size_t& done, size_t count, Writer& out) {
  const std::string_view head = from.head.view().substr(std::min(done, from.head.size()), count);
  out.bytes(head);
  if (head.size() < count)
    out.bytes(from.bulk.view().substr(done + head.size() - from.head.size(), count - head.size()));
  done += count;
}

}  // namespace

void RangeAnswerer::on_frame(const Frame& frame) {
  if (frame.type == FrameType::ask) {
    if (const std::optional<Ask> ask = Ask::parse(Reader(frame.data))) on_ask(*ask);
    return;
  }
  const auto number = Reader(frame.data).number<uint32_t>();
  if (frame.type == FrameType::inquiry) {
    newest_ = std::max(newest_, number);
    owes_settled_ = true;
    channel_.endpoint().flush_soon(*this);
  } else if (number > kSafeDatagram && number <= kMaxDatagram && affords(number)) {
    channel_.probe_size(number);
  }
}

bool RangeAnswerer::affords(size_t bytes) { return (asked_in_packet_ += bytes) <= kMostAskedInPacket; }

void RangeAnswerer::on_ask(const Ask& ask) {
  if (!affords(ask.query.span.size() + ask.datagram)) return;
  ++channel_.endpoint().counters().asks_answered;
  if (working_.size() >= kMostOpenAsks || !working_.emplace(ask.serial, ask).second)
    return answer(ask, fail(Code::busy));
  newest_ = std::max(newest_, ask.serial);
  if (std::optional<Result<RangeBytes>> found = find_(ask)) {
    working_.erase(ask.serial);
    answer(ask, *std::move(found));
  }
}

void RangeAnswerer::finish(uint32_t serial, const Result<Message>& reply) {
  const auto finished = working_.extract(serial);
  if (finished.empty()) return;
  answer(finished.mapped(),
         reply ? Result<RangeBytes>(RangeBytes{Bytes(), reply->bulk}) : fail(reply.error().code));
}

void RangeAnswerer::answer(const Ask& ask, Result<RangeBytes> bytes) {
  if (!bytes || bytes->size() != ask.query.span.size()) {
    Writer out = channel_.add_frame(kNumberFrameSize);
    write_range_lead(out, FrameType::refused, kNumberFrameSize).number(ask.read);
    return;
  }
  ready_bytes_ += bytes->size();
  if ((ask.flags & Ask::kWithParity) != 0) {
    std::string parity(ask.datagram - kCellOverhead, '\0');
    fold_into(parity, 0, bytes->head.view());
    fold_into(parity, bytes->head.size(), bytes->bulk.view());
    ready_.push_back({ask, {Bytes(), Bytes(std::move(parity))}, kParityOffset});
  }
  ready_.push_back({ask, *std::move(bytes), ask.query.span.begin});
  owes_settled_ |= (ask.flags & Ask::kLossy) != 0;
  // A burst's worth goes at once, while it is still in the processor's cache.
  if (ready_bytes_ >= kMaxBurstBytes) send_cells();
  if (!ready_.empty() || owes_settled_) channel_.endpoint().flush_soon(*this);
}

void RangeAnswerer::flush() {
  send_cells();
  if (!std::exchange(owes_settled_, false)) return;
  add_settled();
  channel_.flush();
}

void RangeAnswerer::add_settled() {
  const size_t size = kSettledSize + working_.size() * sizeof(uint32_t);
  Writer out = channel_.add_frame(size);
  write_range_lead(out, FrameType::settled, size).number(newest_);
  for (const auto& [serial, ask] : working_) out.number(serial);
}

// Cells are cut to fill packets, since only full ones can be followed in a burst.
void RangeAnswerer::send_cells() {
  if (ready_.empty()) return;
  // Small frames have been promised the next packet number.
  channel_.flush();
  std::ranges::sort(ready_, {}, [](const Answer& answer) {
    return std::pair(answer.ask.serial, answer.offset != kParityOffset);
  });
  size_t datagram = kMaxDatagram;
  for (const Answer& answer : ready_) datagram = std::min<size_t>(datagram, answer.ask.datagram);
  const uint32_t settled = working_.empty() ? newest_ : working_.begin()->first - 1;
  const Instant now = channel_.now();
  Endpoint& endpoint = channel_.endpoint();
  const std::span<char> room = endpoint.room_for_cells();

  size_t used = 0;
  size_t done = 0;
  for (auto next = ready_.begin(); next != ready_.end();) {
    char* packet = &room[used];
    const uint64_t number = channel_.write_header(packet, now);
    Writer out(packet + kFramesOffset);
    const auto left = [&] { return static_cast<size_t>(packet + datagram - kTagSize - out.position()); };
    while (next != ready_.end() && left() >= kSettledSize + kLeastRoom) {
      const size_t count = std::min(next->bytes.size() - done, left() - kSettledSize - kCellHeaderSize);
      write_range_lead(out, FrameType::cell, kCellHeaderSize + count).number(next->ask.serial);
      out.number(next->ask.read).number(static_cast<uint32_t>(next->offset + done));
      move_bytes(next->bytes, done, count, out);
      if (done < next->bytes.size()) break;
      ++next;
      done = 0;
    }
    const bool is_last = next == ready_.end();
    write_range_lead(out, FrameType::settled, kSettledSize)
        .number(is_last ? settled : std::min(settled, next->ask.serial - 1));
    if (!is_last) out.zeros(left());
    used += channel_.seal(packet, number, out.position());
    channel_.earn_spare_copies(now);
    if (is_last || used + datagram > room.size())
      endpoint.send_cells(channel_.peer(), std::exchange(used, 0), datagram);
  }
  ready_.clear();
  ready_bytes_ = 0;
}

}  // namespace wick::kernel
