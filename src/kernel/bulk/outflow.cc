#include "kernel/bulk/outflow.h"

#include <algorithm>
#include <ranges>

#include "kernel/channel_end.h"

namespace wick::kernel {
namespace {

constexpr size_t kShortMessage = 64 << 10;
// In a burst of this many packets, one more costs little.
constexpr uint32_t kLongRun = 16;
// With more than this to protect, parity takes about as long to send as a repair would, and often falls
// short.
constexpr size_t kMostChunksWithParity = 320;
constexpr size_t kTailChunks = 456;
// How long a path counts as reordering, in retry times. It is short, because a path that does reorder soon
// shows it again, and waiting slows every repair.
constexpr int kReorderingMemory = 4;
// After this many unanswered probes the peer is taken to be away, and sending waits until it is heard again.
constexpr unsigned kMostProbes = 50;

}  // namespace

Outflow::Outflow(ChannelEnd& channel)
    : channel_(channel),
      pump_timer_(channel.endpoint().loop(), [this] { pump(); }),
      loss_timer_(channel.endpoint().loop(), [this] { probe(); }) {}

void Outflow::send(Ticket ticket, const Encoded& message) {
  const auto [entry, added] =
      transfers_.try_emplace(ticket.slot, Transfer{ticket.sequence, message.head(), message.bulk()});
  WICK_CHECK(added);
  channel_.on_outflow_resized(static_cast<int64_t>(message.size()));
  if (message.size() <= kChunkSize) {
    entry->second.sent = 1;
    return send_with_small_frames({ticket, 0});
  }
  if (lost_.empty() && fresh_ == 0) {
    if (channel_.now() >= idle_at_) rate_.on_idle();
    if (in_flight_.empty()) rate_.on_busy(channel_.now());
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
  if (transfer.sent < transfer.to_send()) {
    fresh_ -= transfer.to_send() - transfer.sent;
    for (auto& queue : waiting_) std::erase(queue, Ticket{slot, transfer.sequence});
  }
  channel_.on_outflow_resized(-static_cast<int64_t>(transfer.size()));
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

// While more is waiting to be sent, the path is not idle during a repair.
bool Outflow::deserves_parity(const Transfer& transfer) const {
  return fresh_ == 0 && channel_.endpoint().loss.lossy() && !rate_.flooded() &&
         std::max<size_t>(in_flight_.size(), transfer.chunks()) <= kMostChunksWithParity;
}

std::optional<Outflow::Chunk> Outflow::take_fresh(std::deque<Ticket>& queue) {
  if (queue.empty()) return std::nullopt;
  Transfer& transfer = *find(queue.front());
  const Chunk chunk{queue.front(), transfer.sent++};
  --fresh_;
  if (transfer.sent == transfer.chunks() && deserves_parity(transfer))
    fresh_ = transfer.stripes = stripes_in(transfer.size());
  if (transfer.sent == transfer.to_send()) queue.pop_front();
  return chunk;
}

std::optional<Outflow::Chunk> Outflow::take_next() {
  while (!lost_.empty()) {
    const Chunk chunk = lost_.front();
    lost_.pop_front();
    const Transfer* transfer = find(chunk.ticket);
    if (transfer == nullptr || chunk.index >= transfer->chunks()) continue;
    ++channel_.endpoint().counters().retransmissions;
    return chunk;
  }
  const auto chunk = take_fresh(waiting_[turn_]);
  return chunk ? chunk : take_fresh(waiting_[1 - turn_]);
}

std::pair<std::string_view, std::string_view> Outflow::Transfer::parts_of(uint32_t index) const {
  const size_t offset = index * kChunkSize;
  const size_t length = size_of_chunk(size(), index);
  const size_t head_offset = std::min(offset, head.size());
  const std::string_view from_head = std::string_view(head).substr(head_offset, length);
  return {from_head, bulk.view().substr(offset - head_offset, length - from_head.size())};
}

Parity Outflow::Transfer::parity_of(uint32_t stripe) const {
  Parity parity{};
  for (uint32_t index = stripe; index < chunks(); index += stripes) {
    const auto [from_head, from_bulk] = parts_of(index);
    add_to_parity(parity, from_head);
    add_to_parity(std::span(parity).subspan(from_head.size()), from_bulk);
  }
  return parity;
}

std::string_view Outflow::write_chunk(Writer& out, FrameType type, Chunk chunk) {
  const Transfer& transfer = *find(chunk.ticket);
  write_ticket(out, type, chunk.ticket).number(static_cast<uint32_t>(transfer.size())).number(chunk.index);
  out.number(static_cast<uint16_t>(size_of_chunk(transfer.size(), chunk.index)));
  if (chunk.index >= transfer.chunks()) {
    out.bytes(view_of(transfer.parity_of(chunk.index - transfer.chunks())));
    return {};
  }
  const auto [from_head, from_bulk] = transfer.parts_of(chunk.index);
  out.bytes(from_head);
  return from_bulk;
}

void Outflow::send_with_small_frames(Chunk chunk) {
  const size_t size = size_of_chunk(find(chunk.ticket)->size(), chunk.index);
  Writer out = channel_.add_frame(kChunkHeaderSize + size);
  const std::string_view bulk = write_chunk(out, FrameType::last_chunk, chunk);
  out.bytes(bulk);
  in_flight_.push_back({chunk, channel_.next_packet_, channel_.now()});
  if (!loss_timer_.running()) watch_for_loss();
}

void Outflow::add_to_burst(ChunkBurst& burst, FrameType type, Chunk chunk, size_t copies, Instant now) {
  std::array<char, kMaxDatagram> lead;
  const uint64_t number = channel_.write_header(lead.data(), now);
  Writer out(&lead[kFramesOffset]);
  const std::string_view bulk = write_chunk(out, type, chunk);
  burst.hold(find(chunk.ticket)->bulk);
  burst.add(number, {lead.data(), out.position()}, bulk, copies);
  in_flight_.push_back({chunk, number, now});
  channel_.earn_spare_copies(now);
}

size_t Outflow::send_burst(size_t most) {
  // Small frames are sent first, both to overtake the burst and because they have been promised the next
  // packet number.
  channel_.flush();
  const Instant now = channel_.now();
  ChunkBurst burst(channel_.sealer_);
  size_t chunks = 0;
  for (bool last = false; !last; ++chunks) {
    const std::optional<Chunk> chunk = take_next();
    if (!chunk) break;
    const uint32_t length = find(chunk->ticket)->to_send();
    const bool is_parity = chunk->index >= find(chunk->ticket)->chunks();
    const bool ends_message = chunk->index + 1 == length;
    // A burst can continue after a message's last chunk only if that chunk is padded to full size, which
    // would waste too much for a short message.
    last = burst.packets() + (fresh_ == 0 ? 2 : 1) >= most || (lost_.empty() && fresh_ == 0) ||
           (ends_message && length < kLongRun);
    // At the end of a message no later packet would reveal a lost chunk in time, and the whole message would
    // wait for it.
    const bool exposed = fresh_ == 0 || (last && fresh_ < kTailChunks && chunks >= kLongRun);
    const size_t copies = exposed && !is_parity && !rate_.flooded() && channel_.take_spare_copy() ? 2 : 1;
    add_to_burst(burst, last || ends_message ? FrameType::last_chunk : FrameType::chunk, *chunk, copies, now);
  }
  if (chunks > 0) channel_.endpoint().send_chunks(channel_.peer(), std::move(burst));
  if (channel_.endpoint().socket().sending()) {
    for (Flight& flight : in_flight_ | std::views::reverse | std::views::take(chunks))
      flight.rivals_from = channel_.next_packet_;
  }
  turn_ = 1 - turn_;
  return chunks;
}

// Sends one burst in each turn of the loop, so that bulk never keeps other work waiting for long.
void Outflow::pump() {
  if (lost_.empty() && fresh_ == 0) return;
  const size_t window = rate_.window();
  const size_t most = std::min(kMaxBurst - 1, rate_.burst());  // The last packet may go twice.
  // Waits for some room in the window, because filling each small gap as it opens would break the stream into
  // ever shorter bursts.
  const size_t least = std::clamp<size_t>(window / 8, 1, std::min(most, lost_.size() + fresh_));
  if (in_flight_.size() + least > window) return rate_.on_window_full();
  const Instant now = channel_.now();
  if (next_burst_at_ > now + channel_.endpoint().tuning().pace_slack)
    return pump_timer_.start(next_burst_at_);
  const size_t sent = send_burst(std::min(most, window - in_flight_.size()));
  rate_.on_sent(sent, channel_.next_packet_);
  next_burst_at_ = std::max(next_burst_at_, now) + rate_.spacing() * static_cast<int64_t>(sent);
  idle_at_ = next_burst_at_ + channel_.endpoint().tuning().bulk_idle_after;
  watch_for_loss();
  pump_timer_.start(now);
}

void Outflow::on_ack(const Ack& ack) {
  review_verdicts(ack);
  judge_flights(ack);
  rate_.on_ack(ack.newest, channel_.next_packet_, channel_.last_heard());
  unanswered_probes_ = 0;
  watch_for_loss();
  if (!transfers_.empty() && !pump_timer_.running()) pump_timer_.start_when_idle();
}

void Outflow::note_reordering() {
  reordering_until_ = channel_.last_heard() + kReorderingMemory * channel_.retry_time(channel_.last_heard());
}

void Outflow::review_verdicts(const Ack& ack) {
  std::erase_if(given_up_, [&](uint64_t packet) {
    if (!ack.covers(packet)) return ack.has_passed(packet);
    note_reordering();
    return true;
  });
}

void Outflow::judge_flights(const Ack& ack) {
  const Instant now = channel_.last_heard();
  const Instant overdue = now - channel_.retry_time(now);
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
  last_delivery_ = channel_.last_heard();
  Transfer* transfer = find(chunk.ticket);
  if (transfer != nullptr && chunk.index < transfer->chunks() && ++transfer->delivered == transfer->chunks())
    withdraw(chunk.ticket.slot);
}

void Outflow::on_round_trip(Duration sample) {
  rate_.on_round_trip(sample, channel_.last_heard(), channel_.server_clock());
}

void Outflow::on_peer_heard() {
  constexpr unsigned kBackedFarOff = 6;
  if (unanswered_probes_ < kBackedFarOff) return;
  unanswered_probes_ = 0;
  watch_for_loss();
}

void Outflow::watch_for_loss() {
  if (in_flight_.empty() || unanswered_probes_ >= kMostProbes) return loss_timer_.stop();
  const Instant now = channel_.now();
  // The retry time of a quiet channel may be a guess, and too short for its path.
  const Duration first = std::max(channel_.retry_time(now), rate_.shortest() * 5 / 4);
  loss_timer_.start(now + doubled(first, unanswered_probes_,
                                  std::max(first, channel_.endpoint().tuning().longest_chunk_probe_gap)));
}

// Sends the newest chunk again, since no later packet can reveal its loss. Its acknowledgement also shows
// which others have arrived.
void Outflow::probe() {
  if (++unanswered_probes_ == 2) rate_.on_silence();
  while (!in_flight_.empty()) {
    const Flight flight = in_flight_.back();
    in_flight_.pop_back();
    if (find(flight.chunk.ticket) == nullptr) continue;
    ++channel_.endpoint().counters().retransmissions;
    if (unanswered_probes_ > 1) rate_.on_lost(flight.packet);
    return send_with_small_frames(flight.chunk);
  }
  pump();
}

}  // namespace wick::kernel
