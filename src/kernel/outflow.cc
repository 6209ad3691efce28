#include "kernel/outflow.h"

#include <algorithm>
#include <ranges>

#include "kernel/link.h"

namespace wick::kernel {
namespace {

constexpr size_t kShortMessage = 64 << 10;
// Beside this many packets, one more is cheap.
constexpr uint32_t kLongRun = 16;
constexpr size_t kTailChunks = 384;
// In retry times. Short, since a path that does reorder soon shows it again, and waiting slows every repair.
constexpr int kReorderingMemory = 4;
// Timers are no more exact than this, so a pause that short is not worth taking.
constexpr Duration kPaceSlack = 200us;
constexpr Duration kIdleTime = 200ms;
constexpr Duration kLongestProbeGap = 100ms;
// Then the peer is taken to be away, and sending waits until it is heard again.
constexpr unsigned kMostProbes = 50;

}  // namespace

Outflow::Outflow(Link& link)
    : link_(link),
      pump_timer_(link.host().loop(), [this] { pump(); }),
      loss_timer_(link.host().loop(), [this] { probe(); }) {}

void Outflow::send(Ticket ticket, const Encoded& message) {
  const auto [entry, added] =
      transfers_.try_emplace(ticket.slot, Transfer{ticket.sequence, message.head(), message.bulk()});
  WICK_CHECK(added);
  link_.on_outflow_resized(static_cast<int64_t>(message.size()));
  if (message.size() <= kChunkSize) {
    entry->second.sent = 1;
    return send_with_small_frames({ticket, 0});
  }
  if (lost_.empty() && fresh_ == 0) {
    if (link_.now() >= idle_at_) rate_.on_idle();
    if (in_flight_.empty()) rate_.on_busy(link_.now());
  }
  fresh_ += entry->second.chunks();
  waiting_[message.size() <= kShortMessage ? 0 : 1].push_back(ticket);
  if (!pump_timer_.running()) pump_timer_.start_when_idle();
}

bool Outflow::withdraw(uint16_t slot) {
  const auto entry = transfers_.find(slot);
  if (entry == transfers_.end()) return false;
  const Transfer& transfer = entry->second;
  const bool incomplete = transfer.sent < transfer.chunks();
  if (incomplete) {
    fresh_ -= transfer.chunks() - transfer.sent;
    for (auto& queue : waiting_) std::erase(queue, Ticket{slot, transfer.sequence});
  }
  link_.on_outflow_resized(-static_cast<int64_t>(transfer.size()));
  transfers_.erase(entry);
  if (transfers_.empty()) {
    in_flight_.clear();
    lost_.clear();
    loss_timer_.stop();
  }
  return incomplete;
}

Outflow::Transfer* Outflow::find(Ticket ticket) {
  const auto entry = transfers_.find(ticket.slot);
  return entry != transfers_.end() && entry->second.sequence == ticket.sequence ? &entry->second : nullptr;
}

std::optional<Outflow::Chunk> Outflow::take_fresh(std::deque<Ticket>& queue) {
  if (queue.empty()) return std::nullopt;
  Transfer& transfer = *find(queue.front());
  const Chunk chunk{queue.front(), transfer.sent++};
  --fresh_;
  if (transfer.sent == transfer.chunks()) queue.pop_front();
  return chunk;
}

std::optional<Outflow::Chunk> Outflow::take_next() {
  while (!lost_.empty()) {
    const Chunk chunk = lost_.front();
    lost_.pop_front();
    if (find(chunk.ticket) == nullptr) continue;
    ++link_.host().counters().retransmissions;
    return chunk;
  }
  const auto chunk = take_fresh(waiting_[turn_]);
  return chunk ? chunk : take_fresh(waiting_[1 - turn_]);
}

std::string_view Outflow::write_chunk(Writer& out, FrameType type, Chunk chunk) {
  const Transfer& transfer = *find(chunk.ticket);
  const size_t offset = chunk.index * kChunkSize;
  const size_t size = std::min(kChunkSize, transfer.size() - offset);
  write_ticket(out, type, chunk.ticket).number(static_cast<uint32_t>(transfer.size())).number(chunk.index);
  const size_t head_offset = std::min(offset, transfer.head.size());
  const std::string_view from_head = std::string_view(transfer.head).substr(head_offset, size);
  out.number(static_cast<uint16_t>(size)).bytes(from_head);
  return transfer.bulk.view().substr(offset - head_offset, size - from_head.size());
}

void Outflow::send_with_small_frames(Chunk chunk) {
  const size_t size = std::min(kChunkSize, find(chunk.ticket)->size() - chunk.index * kChunkSize);
  Writer out = link_.add_frame(kChunkHeaderSize + size);
  const std::string_view bulk = write_chunk(out, FrameType::last_chunk, chunk);
  out.bytes(bulk);
  in_flight_.push_back({chunk, link_.next_packet_, link_.now()});
  if (!loss_timer_.running()) watch_for_loss();
}

void Outflow::add_to_burst(ChunkBurst& burst, FrameType type, Chunk chunk, size_t copies, Instant now) {
  std::array<char, kMaxDatagram> lead;
  const uint64_t number = link_.write_header(lead.data(), now);
  Writer out(&lead[kFramesOffset]);
  const std::string_view bulk = write_chunk(out, type, chunk);
  burst.hold(find(chunk.ticket)->bulk);
  burst.add(number, {lead.data(), out.position()}, bulk, copies);
  in_flight_.push_back({chunk, number, now});
  link_.earn_spare_copies(now);
}

size_t Outflow::send_burst(size_t most) {
  // Small frames overtake the burst; they have also been promised the next packet number.
  link_.flush();
  const Instant now = link_.now();
  ChunkBurst burst(link_.sealer_);
  size_t chunks = 0;
  for (bool last = false; !last; ++chunks) {
    const std::optional<Chunk> chunk = take_next();
    if (!chunk) break;
    const uint32_t length = find(chunk->ticket)->chunks();
    const bool ends_message = chunk->index + 1 == length;
    // To go on after a message's last chunk, that must be padded, which a short message cannot afford.
    last = burst.packets() + (fresh_ == 0 ? 2 : 1) >= most || (lost_.empty() && fresh_ == 0) ||
           (ends_message && length < kLongRun);
    // No later packet would show the loss of these in time, so it would hold up the whole message.
    const bool exposed = fresh_ == 0 || (last && fresh_ < kTailChunks && chunks >= kLongRun);
    const size_t copies = exposed && !rate_.flooded() && link_.take_spare_copy() ? 2 : 1;
    add_to_burst(burst, last || ends_message ? FrameType::last_chunk : FrameType::chunk, *chunk, copies, now);
  }
  if (chunks > 0) link_.host().send_chunks(link_.peer(), std::move(burst));
  if (link_.host().socket().sending()) {
    for (Flight& flight : in_flight_ | std::views::reverse | std::views::take(chunks))
      flight.rivals_from = link_.next_packet_;
  }
  turn_ = 1 - turn_;
  return chunks;
}

// Sends one burst in each turn of the loop, so that bulk never keeps other work waiting for long.
void Outflow::pump() {
  if (lost_.empty() && fresh_ == 0) return;
  const size_t window = rate_.window();
  const size_t most = std::min(Host::kMaxBurst - 1, rate_.burst());  // The last packet may go twice.
  // Filling each small gap as it opens would break the stream into ever shorter bursts.
  const size_t least = std::clamp<size_t>(window / 8, 1, most);
  if (in_flight_.size() + least > window) return rate_.on_window_full();
  const Instant now = link_.now();
  if (next_burst_at_ > now + kPaceSlack) return pump_timer_.start(next_burst_at_);
  const size_t sent = send_burst(std::min(most, window - in_flight_.size()));
  rate_.on_sent(sent, link_.next_packet_);
  next_burst_at_ = std::max(next_burst_at_, now) + rate_.spacing() * static_cast<int64_t>(sent);
  idle_at_ = next_burst_at_ + kIdleTime;
  watch_for_loss();
  pump_timer_.start(now);
}

void Outflow::on_ack(const Ack& ack) {
  review_verdicts(ack);
  judge_flights(ack);
  rate_.on_ack(ack.newest, link_.next_packet_, link_.last_heard());
  unanswered_probes_ = 0;
  watch_for_loss();
  if (!transfers_.empty() && !pump_timer_.running()) pump_timer_.start_when_idle();
}

void Outflow::note_reordering() {
  reordering_until_ = link_.last_heard() + kReorderingMemory * link_.retry_time(link_.last_heard());
}

void Outflow::review_verdicts(const Ack& ack) {
  std::erase_if(given_up_, [&](uint64_t packet) {
    if (!ack.covers(packet)) return ack.has_passed(packet);
    note_reordering();
    return true;
  });
}

void Outflow::judge_flights(const Ack& ack) {
  const Instant now = link_.last_heard();
  const Instant overdue = now - link_.retry_time(now);
  std::vector<Flight> undecided;
  while (!in_flight_.empty() && in_flight_.front().packet <= ack.newest) {
    Flight flight = in_flight_.front();
    in_flight_.pop_front();
    if (ack.covers(flight.packet)) {
      if (flight.overtaken) note_reordering();
      rate_.on_delivered(flight.packet);
      deliver(flight.chunk);
      continue;
    }
    flight.overtaken = ack.covers_any(flight.packet, flight.rivals_from);
    if ((flight.overtaken && now >= reordering_until_) || flight.sent_at <= overdue ||
        ack.has_passed(flight.packet)) {
      rate_.on_lost(flight.packet);
      lost_.push_back(flight.chunk);
      if (flight.overtaken) given_up_.push_back(flight.packet);
    } else {
      undecided.push_back(flight);
    }
  }
  in_flight_.insert(in_flight_.begin(), undecided.begin(), undecided.end());
}

void Outflow::deliver(Chunk chunk) {
  Transfer* transfer = find(chunk.ticket);
  if (transfer != nullptr && ++transfer->delivered == transfer->chunks()) withdraw(chunk.ticket.slot);
}

void Outflow::on_round_trip(Duration sample) {
  rate_.on_round_trip(sample, link_.last_heard(), link_.server_clock());
}

void Outflow::on_peer_heard() {
  constexpr unsigned kBackedFarOff = 6;
  if (unanswered_probes_ < kBackedFarOff) return;
  unanswered_probes_ = 0;
  watch_for_loss();
}

void Outflow::watch_for_loss() {
  if (in_flight_.empty() || unanswered_probes_ >= kMostProbes) return loss_timer_.stop();
  const Instant now = link_.now();
  // The retry time of a quiet channel may be a guess, and too short for its path.
  const Duration first = std::max(link_.retry_time(now), rate_.shortest() * 5 / 4);
  loss_timer_.start(now + doubled(first, unanswered_probes_, std::max(first, kLongestProbeGap)));
}

// Sends the oldest chunk again. The acknowledgement that it draws shows what became of the others.
void Outflow::probe() {
  if (++unanswered_probes_ == 2) rate_.on_silence();
  while (!in_flight_.empty()) {
    const Flight flight = in_flight_.front();
    in_flight_.pop_front();
    if (find(flight.chunk.ticket) == nullptr) continue;
    ++link_.host().counters().retransmissions;
    if (unanswered_probes_ > 1) rate_.on_lost(flight.packet);
    return send_with_small_frames(flight.chunk);
  }
  pump();
}

}  // namespace wick::kernel
