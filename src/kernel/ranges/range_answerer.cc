#include "kernel/ranges/range_answerer.h"

#include <algorithm>

#include "kernel/ranges/fold.h"

namespace wick::kernel {
namespace {

// This bounds the loop's work for one packet. A reader's pace keeps it well below.
constexpr size_t kMostAskedInPacket = 1 << 20;
constexpr size_t kMostProbes = 4;
// On a slow link a whole answer would be the whole window, and overflow a short queue.
constexpr size_t kTurnsInLongestAnswer = 4;
constexpr size_t kLeastPart = 8 << 10;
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

RangeAnswerer::Line::Line(RangeAnswerer& owner, LinkTurns::Cost cost)
    : cost(cost), sender(owner.channel_.endpoint().link_turns(), [this, &owner] {
        owner.serve(*this);
        owner.add_news();
      }) {}

RangeAnswerer::RangeAnswerer(ChannelEnd& channel, Find find) : channel_(channel), find_(std::move(find)) {}

void RangeAnswerer::on_frame(const Frame& frame) {
  if (frame.type == FrameType::ask) {
    if (const std::optional<Ask> ask = Ask::parse(Reader(frame.data))) on_ask(*ask);
    return;
  }
  const auto number = Reader(frame.data).number<uint32_t>();
  if (frame.type == FrameType::inquiry) {
    newest_ = std::max(newest_, number);
    owes_settled_ = true;
    told_until_ = {};
    channel_.endpoint().flush_soon(*this);
  } else if (frame.type == FrameType::forgo) {
    forgo(number);
  } else if (number > kSafeDatagram && number <= kMaxDatagram && affords(number)) {
    if (probes_.size() < kMostProbes) probes_.push_back(number);
    channel_.endpoint().flush_soon(*this);
  }
}

bool RangeAnswerer::affords(size_t bytes) { return (asked_in_packet_ += bytes) <= kMostAskedInPacket; }

void RangeAnswerer::on_ask(const Ask& ask) {
  if (!affords(ask.query.span.size() + ask.datagram)) return;
  ++channel_.endpoint().counters().asks_answered;
  if (open_.size() >= kMostOpenAsks || !open_.emplace(ask.serial, OpenAsk{ask, {}}).second)
    return void(answer(ask, fail(Code::busy)));
  newest_ = std::max(newest_, ask.serial);
  line_of(ask).serials.insert(ask.serial);
  channel_.endpoint().flush_soon(*this);
}

void RangeAnswerer::forgo(uint32_t serial) {
  const auto found = open_.find(serial);
  if (found == open_.end() || line_of(found->second.ask).serials.erase(serial) == 0) return;
  if (const auto& bytes = found->second.bytes)
    channel_.on_outflow_resized(-static_cast<int64_t>(bytes->size()));
  open_.erase(found);
}

void RangeAnswerer::finish(uint32_t serial, const Result<Message>& reply) {
  const auto found = open_.find(serial);
  if (found == open_.end()) return;
  auto& [ask, bytes] = found->second;
  if (!reply) {
    answer(ask, fail(reply.error().code));
    open_.erase(found);
    return;
  }
  bytes = RangeBytes{Bytes(), reply->bulk};
  channel_.on_outflow_resized(static_cast<int64_t>(bytes->size()));
  line_of(ask).serials.insert(serial);
  channel_.endpoint().flush_soon(*this);
}

void RangeAnswerer::flush() {
  serve(awaited_);
  serve(guesses_);
  // A crowd's probes would overflow the link, so they go with their channels' turns.
  if (awaited_.serials.empty() && guesses_.serials.empty()) send_probes();
  add_news();
}

void RangeAnswerer::serve(Line& line) {
  LinkTurns& turns = channel_.endpoint().link_turns();
  for (size_t sent = 0; !line.serials.empty();) {
    const bool has_waited = turns.is_retrying(line.sender);
    if (sent >= kMostAskedInPacket) return turns.defer(line.sender);
    if (!channel_.may_burst(line.sender, false)) return;
    sent += take_turn(line, has_waited);
  }
}

size_t RangeAnswerer::take_turn(Line& line, bool has_waited) {
  const size_t turn_size = channel_.endpoint().link_turns().link().turn_size();
  const size_t most = std::max(kTurnsInLongestAnswer * turn_size, kLeastPart);
  for (size_t ready = 0; ready < turn_size && !line.serials.empty();) {
    const auto open = open_.find(line.serials.extract(line.serials.begin()).value());
    auto& [ask, bytes] = open->second;
    if (bytes) channel_.on_outflow_resized(-static_cast<int64_t>(bytes->size()));
    std::optional<Result<RangeBytes>> found = bytes ? *std::move(bytes) : find_(ask);
    if (!found) continue;
    if (*found && (*found)->size() == ask.query.span.size() && ask.query.span.size() > most) {
      ready += answer_in_part(line, open->second, **found, most);
      break;
    }
    ready += answer(ask, *std::move(found));
    open_.erase(open);
  }
  // A reader that has been told to wait is told again with its cells, which costs no packet.
  std::optional<Duration> next_wait;
  if (has_waited && told_until_ != Instant() && !ready_.empty()) {
    next_wait = wait();
    told_until_ = *next_wait > 0ns ? channel_.now() + *next_wait : Instant();
  }
  size_t sent = send_cells(next_wait);
  sent += send_probes();
  channel_.note_burst(line.sender, sent, line.cost);
  // A tracer is timed from now, so it must not wait for the next burst to be read.
  if (!owes_settled_) channel_.flush();
  return sent;
}

size_t RangeAnswerer::answer(const Ask& ask, Result<RangeBytes> bytes) {
  if (!bytes || bytes->size() != ask.query.span.size()) {
    Writer out = channel_.add_frame(kNumberFrameSize);
    write_range_lead(out, FrameType::refused, kNumberFrameSize).number(ask.read);
    return 0;
  }
  if ((ask.flags & Ask::kWithParity) != 0) {
    std::string parity(ask.datagram - kCellOverhead, '\0');
    fold_into(parity, 0, bytes->head.view());
    fold_into(parity, bytes->head.size(), bytes->bulk.view());
    ready_.push_back({ask, {Bytes(), Bytes(std::move(parity))}, kParityOffset});
  }
  ready_.push_back({ask, *std::move(bytes), ask.query.span.begin});
  owes_settled_ |= (ask.flags & Ask::kLossy) != 0;
  return ask.query.span.size();
}

// The rest waits for the next turn. Parity is only of whole answers.
size_t RangeAnswerer::answer_in_part(Line& line, OpenAsk& open, const RangeBytes& bytes, size_t size) {
  const size_t of_head = std::min(size, bytes.head.size());
  const size_t of_bulk = size - of_head;
  open.ask.flags &= ~Ask::kWithParity;
  ready_.push_back(
      {open.ask, {bytes.head.slice(0, of_head), bytes.bulk.slice(0, of_bulk)}, open.ask.query.span.begin});
  open.ask.query.span.begin += size;
  open.bytes = RangeBytes{bytes.head.slice(of_head), bytes.bulk.slice(of_bulk)};
  channel_.on_outflow_resized(static_cast<int64_t>(open.bytes->size()));
  line.serials.insert(open.ask.serial);
  return size;
}

size_t RangeAnswerer::send_probes() {
  size_t sent = 0;
  for (const size_t size : std::exchange(probes_, {})) {
    channel_.probe_size(size);
    sent += size;
  }
  return sent;
}

Duration RangeAnswerer::wait() const {
  using enum LinkTurns::Cost;
  if (channel_.version() < kFirstVersionWithTurns || (awaited_.serials.empty() && guesses_.serials.empty()))
    return {};
  const int turns = awaited_.serials.empty() ? std::to_underlying(guess) / std::to_underlying(usual) : 1;
  return std::min(turns * channel_.endpoint().link_turns().link().wait(), kLongestTurn);
}

void RangeAnswerer::add_news() {
  if (const Duration wait = this->wait(); wait >= kNotableWait && channel_.now() >= told_until_) {
    told_until_ = channel_.now() + wait;
    Writer out = channel_.add_frame(kQueuedSize);
    ChannelEnd::write_queued(out, wait);
  }
  if (!std::exchange(owes_settled_, false)) return;
  const size_t size = kSettledSize + open_.size() * sizeof(uint32_t);
  Writer out = channel_.add_frame(size);
  write_range_lead(out, FrameType::settled, size).number(newest_);
  for (const auto& [serial, ask] : open_) out.number(serial);
  channel_.flush();
}

// Cells are cut to fill packets, since only full ones can be followed in a burst.
size_t RangeAnswerer::send_cells(std::optional<Duration> wait) {
  if (ready_.empty()) return 0;
  // Small frames have been promised the next packet number.
  channel_.flush();
  size_t datagram = kMaxDatagram;
  for (const Answer& answer : ready_) datagram = std::min<size_t>(datagram, answer.ask.datagram);
  const uint32_t settled = open_.empty() ? newest_ : open_.begin()->first - 1;
  const Instant now = channel_.now();
  Endpoint& endpoint = channel_.endpoint();
  const std::span<char> room = endpoint.room_for_cells();

  size_t sent = 0;
  size_t used = 0;
  size_t done = 0;
  for (auto next = ready_.begin(); next != ready_.end();) {
    char* packet = &room[used];
    const uint64_t number = channel_.write_header(packet, now);
    Writer out(packet + kFramesOffset);
    if (wait) ChannelEnd::write_queued(out, *std::exchange(wait, std::nullopt));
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
    if (is_last || used + datagram > room.size()) {
      sent += used;
      endpoint.send_cells(channel_.peer(), std::exchange(used, 0), datagram);
    }
  }
  ready_.clear();
  return sent;
}

}  // namespace wick::kernel
