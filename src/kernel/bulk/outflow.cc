#include "kernel/bulk/outflow.h"

#include <algorithm>
#include <ranges>

#include "kernel/channel_end.h"

namespace wick::kernel {
namespace {

// One burst in this many is for the oldest message.
constexpr size_t kOldestsTurn = 4;
// Less room than this in a packet is not worth a chunk.
constexpr uint32_t kLeastRoom = 64;
// In a burst of this many packets, one more costs little.
constexpr uint32_t kLongRun = 16;
// With more than this to protect, parity takes about as long to send as a repair would, and often falls
// short.
constexpr size_t kMostWithParity = 400 << 10;
static_assert(kMostWithParity <= kMaxSizeWithParity);
constexpr size_t kTailBytes = 532 << 10;
// How long a path counts as reordering, in retry times. It is short, because a path that does reorder soon
// shows it again, and waiting slows every repair.
constexpr int kReorderingMemory = 4;
// After this many unanswered probes the peer is taken to be away, and sending waits until it is heard again.
constexpr unsigned kMostProbes = 50;
constexpr size_t kMostTurnTracers = 64;

// Rate control counts in chunks of the safe size.
double in_chunks(size_t bytes) { return static_cast<double>(bytes) / kChunkSize; }

}  // namespace

Outflow::Outflow(ChannelEnd& channel)
    : channel_(channel),
      path_(channel.endpoint().tuning()),
      link_sender_(channel.endpoint().link_turns(), [this] { pump(); }),
      pump_timer_(channel.endpoint().loop(), [this] { pump(); }),
      ask_timer_(channel.endpoint().loop(), [this] { pump(); }),
      loss_timer_(channel.endpoint().loop(), [this] { probe(); }) {}

void Outflow::send(Ticket ticket, const Encoded& message, Urgency urgency) {
  const auto [entry, added] =
      transfers_.try_emplace(ticket.slot, Transfer{ticket.sequence, message.head(), message.bulk()});
  WICK_CHECK(added);
  channel_.on_outflow_resized(static_cast<int64_t>(message.size()));
  if (message.size() <= kChunkSize) {
    entry->second.sent = message.size();
    return send_with_small_frames({{0, entry->second.sent}, ticket});
  }
  if (lost_.empty() && fresh_ == 0) {
    if (channel_.now() >= idle_at_) {
      rate_.on_idle();
      patience_ = kLeastPatience;
    }
    if (in_flight_.empty()) rate_.on_busy(channel_.now());
    if (allowance_) allowance_->on_idle();
  }
  fresh_ += message.size();
  entry->second.place = waiting_.add(ticket, message.size(), urgency);
  if (!pump_timer_.running()) pump_timer_.start_when_idle();
}

bool Outflow::withdraw(uint16_t slot) {
  const auto entry = transfers_.find(slot);
  if (entry == transfers_.end()) return false;
  const Transfer& transfer = entry->second;
  const bool incomplete = transfer.sent < transfer.size();
  fresh_ -= transfer.unsent();
  waiting_.remove(transfer.place);
  channel_.on_outflow_resized(-static_cast<int64_t>(transfer.size()));
  transfers_.erase(entry);
  if (transfers_.empty()) {
    // The peer's answer has come before its acknowledgement.
    if (!in_flight_.empty()) path_.on_delivered(in_flight_.front().datagram_size);
    in_flight_.clear();
    load_ = 0;
    lost_.clear();
    loss_timer_.stop();
    ask_timer_.stop();
    if (!turn_tracers_.empty()) pump_timer_.start_when_idle();
  }
  return incomplete;
}

Outflow::Transfer* Outflow::find(Ticket ticket) {
  const auto entry = transfers_.find(ticket.slot);
  return entry != transfers_.end() && entry->second.sequence == ticket.sequence ? &entry->second : nullptr;
}

bool Outflow::is_awaited(Chunk chunk) {
  const Transfer* transfer = find(chunk.ticket);
  return transfer != nullptr && chunk.offset < transfer->size();
}

bool Outflow::has_more() {
  while (!lost_.empty() && !is_awaited(lost_.front())) lost_.pop_front();
  return !lost_.empty() || fresh_ > 0;
}

// While more is waiting to be sent, the path is not idle during a repair.
bool Outflow::deserves_parity(const Transfer& transfer, uint32_t capacity) const {
  return fresh_ == 0 && channel_.endpoint().loss.lossy() && !rate_.flooded() &&
         transfer.size() > 2 * capacity && std::max<size_t>(load_, transfer.size()) <= kMostWithParity;
}

std::optional<Outflow::Chunk> Outflow::take_lost(uint32_t room, uint32_t capacity) {
  if (!has_more() || lost_.empty()) return std::nullopt;
  Chunk& rest = lost_.front();
  const Chunk chunk{{rest.offset, std::min(rest.size, capacity)}, rest.ticket};
  if (chunk.size > room) return std::nullopt;
  rest = {{chunk.end(), rest.size - chunk.size}, rest.ticket};
  if (rest.size == 0) lost_.pop_front();
  ++channel_.endpoint().counters().retransmissions;
  return chunk;
}

std::optional<Outflow::Chunk> Outflow::take_fresh(uint32_t room, uint32_t capacity) {
  if (waiting_.empty()) return std::nullopt;
  const Ticket ticket = bursts_ % kOldestsTurn == 0 ? waiting_.oldest() : waiting_.shortest();
  Transfer& transfer = *find(ticket);
  Chunk chunk{{transfer.sent, std::min(room, transfer.unsent())}, ticket};
  // A row of parity cannot be cut. If packets have become too small for it, the rest is dropped.
  const bool is_dropped = transfer.grid.stride > capacity;
  if (!transfer.parity.empty()) chunk.size = is_dropped ? transfer.unsent() : transfer.grid.stride;
  if (chunk.size > room && !is_dropped) return std::nullopt;
  transfer.sent += chunk.size;
  fresh_ -= chunk.size;
  if (transfer.sent == transfer.size() && deserves_parity(transfer, capacity)) {
    transfer.grid = {transfer.size(), capacity, (chunk.offset - 1) % capacity + 1};
    transfer.make_parity();
    fresh_ += transfer.unsent();
  }
  if (transfer.unsent() == 0) waiting_.remove(transfer.place);
  return is_dropped ? std::nullopt : std::optional(chunk);
}

std::pair<std::string_view, std::string_view> Outflow::Transfer::parts_of(Extent extent) const {
  const size_t head_offset = std::min<size_t>(extent.offset, head.size());
  const std::string_view from_head = std::string_view(head).substr(head_offset, extent.size);
  return {from_head, bulk.view().substr(extent.offset - head_offset, extent.size - from_head.size())};
}

void Outflow::Transfer::make_parity() {
  std::vector<Parity> stripes(grid.stripes(), Parity(grid));
  for (uint32_t index = 0; index < grid.cells(); ++index) {
    const auto [from_head, from_bulk] = parts_of(grid.cell(index));
    Parity& stripe = stripes[index % stripes.size()];
    from_head.empty() ? stripe.add(from_bulk) : stripe.add(std::string(from_head).append(from_bulk));
  }
  std::string rows;
  for (uint32_t row = 0; row < grid.rows(); ++row) {
    for (const Parity& stripe : stripes) rows += stripe.row(row);
  }
  parity = Bytes(std::move(rows));
}

std::string_view Outflow::write_chunk(Writer& out, const Transfer& transfer, Chunk chunk, bool wants_ack) {
  if (chunk.offset >= transfer.size()) {
    const uint32_t offset = chunk.offset - transfer.size();
    write_ticket(out, wants_ack ? FrameType::last_parity : FrameType::parity, chunk.ticket)
        .number(transfer.size());
    for (const uint32_t field : {offset / chunk.size, transfer.grid.first, chunk.size})
      out.number(static_cast<uint16_t>(field));
    return transfer.parity.view().substr(offset, chunk.size);
  }
  write_ticket(out, wants_ack ? FrameType::last_chunk : FrameType::chunk, chunk.ticket)
      .number(transfer.size());
  const auto [from_head, from_bulk] = transfer.parts_of(chunk);
  out.number(chunk.offset).number(static_cast<uint16_t>(chunk.size)).bytes(from_head);
  return from_bulk;
}

// It goes in packets of the safe size.
void Outflow::send_with_small_frames(Chunk chunk) {
  for (uint32_t offset = chunk.offset; offset < chunk.end(); offset += kChunkSize) {
    const Chunk part{{offset, std::min<uint32_t>(chunk.end() - offset, kChunkSize)}, chunk.ticket};
    Writer out = channel_.add_frame(kChunkHeaderSize + part.size);
    const std::string_view bulk = write_chunk(out, *find(chunk.ticket), part, true);
    out.bytes(bulk);
    in_flight_.push_back({part, channel_.next_packet_, channel_.now()});
  }
  load_ += chunk.size;
  if (!loss_timer_.running()) watch_for_loss();
}

// False if that ends the burst, which may have `most` packets and a copy of the last.
bool Outflow::add_packet(ChunkBurst& burst, uint32_t capacity, size_t most) {
  const size_t first = in_flight_.size();
  for (uint32_t used = 0; used + kLeastRoom <= capacity;) {
    std::optional<Chunk> chunk = take_lost(capacity - used, capacity);
    if (!chunk) chunk = take_fresh(capacity - used, capacity);
    if (!chunk) break;
    in_flight_.push_back({*chunk, channel_.next_packet_, burst_began_});
    load_ += chunk->size;
    used += chunk->size + kChunkHeaderSize;
  }
  if (in_flight_.size() == first) return false;
  const bool last = burst.packets() + (fresh_ == 0 ? 2 : 1) >= most || !has_more();
  // Each acknowledgement wakes both ends, so a short transfer asks only at its end.
  const bool asks = last && (fresh_ == 0 || is_rationed_ || !rate_.is_short(in_chunks(load_ + fresh_)));

  std::array<char, kMaxDatagram> lead;
  const uint64_t number = channel_.write_header(lead.data(), burst_began_);
  Writer out(&lead[kFramesOffset]);
  bool is_parity = false;
  for (const Flight& flight : in_flight_ | std::views::drop(first)) {
    const Transfer& transfer = *find(flight.chunk.ticket);
    is_parity = flight.chunk.offset >= transfer.size();
    const bool ends_message = flight.chunk.end() == transfer.size() + transfer.parity.size();
    const std::string_view bulk = write_chunk(out, transfer, flight.chunk, asks || ends_message);
    burst.add({lead.data(), out.position()}, bulk, is_parity ? transfer.parity : transfer.bulk);
    out = Writer(lead.data());
  }
  // At the end of a message no later packet would reveal a lost chunk in time, and the whole message would
  // wait for it.
  const bool exposed = fresh_ == 0 || (last && fresh_ < kTailBytes && burst.packets() >= kLongRun);
  burst.end_packet(number, exposed && !is_parity && !rate_.flooded() && channel_.take_spare_copy() ? 2 : 1);
  channel_.earn_spare_copies(burst_began_);
  return !last;
}

// Gives the bytes of its chunks.
size_t Outflow::send_burst(uint32_t capacity, size_t most) {
  // Small frames are sent first, both to overtake the burst and because they have been promised the next
  // packet number.
  channel_.flush();
  ++bursts_;
  burst_began_ = channel_.now();
  const size_t first = in_flight_.size();
  const size_t load_before = load_;
  ChunkBurst burst(channel_.sealer_);
  while (add_packet(burst, capacity, most)) {
  }
  if (burst.packets() == 0) return 0;
  for (Flight& flight : in_flight_ | std::views::drop(first))
    flight.datagram_size =
        flight.packet + 1 == channel_.next_packet_ ? burst.last_size() : burst.datagram_size();
  channel_.endpoint().send_chunks(channel_.peer(), std::move(burst));
  if (channel_.endpoint().socket().sending()) {
    for (Flight& flight : in_flight_ | std::views::drop(first)) flight.rivals_from = channel_.next_packet_;
  }
  return load_ - load_before;
}

// Servers send each other their logs and new files' copies, and little messages are mostly names.
LinkTurns::Cost Outflow::cost_of(size_t unsent) const {
  if (channel_.endpoint().favours(channel_.peer())) return LinkTurns::Cost::between_servers;
  return unsent <= kLittleToSend ? LinkTurns::Cost::little : LinkTurns::Cost::usual;
}

// Heartbeats and votes may take a few packets. They must go even while no reader sends receipts.
bool Outflow::is_urgent(size_t unsent) {
  return channel_.endpoint().favours(channel_.peer()) &&
         (unsent <= kLittleToSend ||
          (!waiting_.empty() && find(waiting_.shortest())->size() <= kLittleToSend));
}

bool Outflow::has_turn(size_t unsent) {
  LinkTurns& link = channel_.endpoint().link_turns();
  const bool has_little = unsent <= kLittleToSend;
  const bool is_urgent = this->is_urgent(unsent);
  if (link_sender_.is_linked() && !is_urgent) return false;
  if (!has_little && !link.is_retrying(link_sender_) && !channel_.endpoint().burst_turns().admits(sender_))
    return false;
  return is_urgent || channel_.may_burst(link_sender_, has_little);
}

Allowance& Outflow::allowance() {
  if (!allowance_) allowance_.emplace(channel_.endpoint().favours(channel_.peer()), channel_.invited_at_);
  return *allowance_;
}

// How much the peer lets this channel send now, if that is limited. It asks for more as needed. Replies are
// limited only for a client that has handed out a turn.
size_t Outflow::allowed(size_t unsent, Instant now) {
  const bool is_client = channel_.sends_ == PacketType::to_server;
  if ((!is_client && !allowance_) || !channel_.takes_turns() || unsent <= kLittleToSend) return SIZE_MAX;
  if (const auto wanted = allowance().ask(unsent, channel_.time_for_answer(now), now)) {
    Writer out = channel_.add_frame(1 + 2 * sizeof(uint64_t));
    write_type(out, FrameType::want).number(allowance_->granted()).number(*wanted);
  }
  size_t room = allowance_->room(now);
  if (is_urgent(unsent)) room = std::max<size_t>(room, find(waiting_.shortest())->unsent());
  if (room == 0 && (is_client || allowance_->unanswered() < kMostProbes))
    ask_timer_.start(allowance_->next_ask());
  return std::min(room, SIZE_MAX / 2);
}

void Outflow::on_grant(const Frame& grant) {
  const Instant now = channel_.last_heard();
  if (grant.type == FrameType::free) {
    if (allowance().awaits_answer(now)) rate_.resume_opening(channel_.next_packet_);
    allowance_->on_free(grant.total, now);
  } else {
    const Duration patience = 2 * std::min(grant.wait, kLongestTurn) + channel_.time_for_answer(now);
    allowance().on_turn(grant.position, patience, now);
    rate_.on_queued(now);
  }
  if (!transfers_.empty() && !pump_timer_.running()) pump_timer_.start_when_idle();
}

void Outflow::on_turn_tracer(uint32_t serial, Instant arrived) {
  if (turn_tracers_.size() == kMostTurnTracers) turn_tracers_.pop_front();
  turn_tracers_.push_back({serial, arrived, allowance().granted()});
  pump();
}

void Outflow::pump() {
  send_next_burst();
  for (; !turn_tracers_.empty(); turn_tracers_.pop_front()) {
    const TurnTracer& tracer = turn_tracers_.front();
    if (has_more() && !allowance_->has_used(tracer.turn)) return;
    channel_.send_turn_receipt(tracer.serial, channel_.now() - tracer.arrived);
  }
}

// Sends at most one burst in each turn of the loop, so that bulk never keeps other work waiting for long.
void Outflow::send_next_burst() {
  if (!has_more()) return;
  const Instant now = channel_.now();
  SharedLink& link = channel_.endpoint().link_turns().link();
  if (link.wait() >= kNotableWait && channel_.takes_turns()) rate_.on_queued(now);
  const size_t window = rate_.window() * kChunkSize;
  // A small window gets small packets, since a few large ones would be too coarse a measure of the path.
  const size_t capacity = std::clamp(window / 8, kChunkSize, path_.datagram() - kChunkOverhead);
  const size_t unsent = lost_.size() * capacity + fresh_;
  // The last packet may go twice.
  const size_t most = capacity * std::clamp<size_t>(rate_.burst(in_chunks(unsent)) * kChunkSize / capacity, 1,
                                                    kMaxBurstBytes / (capacity + kChunkOverhead) - 1);
  // Waits for some room in the window, because filling each small gap as it opens would break the stream into
  // ever shorter bursts.
  const size_t least = std::min({std::max(window / 8, capacity), most, unsent});
  const size_t allowed = this->allowed(unsent, now);
  if (allowed == 0) return;
  is_rationed_ = allowed < unsent;
  if (load_ + least > window) return rate_.on_window_full();
  if (next_burst_at_ > now + channel_.endpoint().tuning().pace_slack)
    return pump_timer_.start(next_burst_at_);
  if (!has_turn(unsent)) return;
  const size_t turn = std::max(link.turn_size(), std::min(unsent, kLittleToSend));
  const size_t room = std::min({most, window - load_, turn + 2 * capacity, std::max(allowed, capacity)});
  const size_t sent = send_burst(capacity, room / capacity);
  size_t probed = 0;
  for (const size_t size :
       path_.probes_after(sent, now, 2 * std::max(channel_.retry_time(now), rate_.shortest()))) {
    channel_.probe_size(size);
    probed += size;
  }
  if (allowed != SIZE_MAX) allowance_->on_sent(sent + probed, now);
  channel_.note_burst(link_sender_, sent + probed, cost_of(unsent));
  rate_.on_sent(in_chunks(sent), channel_.next_packet_);
  next_burst_at_ =
      std::max(next_burst_at_, now) + std::chrono::duration_cast<Duration>(rate_.spacing() * in_chunks(sent));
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
  if (timed_out_ && *timed_out_ <= ack.newest) {
    patience_ =
        std::clamp(ack.covers(*timed_out_) ? patience_ + 1 : patience_ / 2, kLeastPatience, kMostPatience);
    timed_out_.reset();
  }
  if (late_large_packet_ && late_large_packet_->packet <= ack.newest) {
    const Flight late = *std::exchange(late_large_packet_, std::nullopt);
    ack.covers(late.packet) ? path_.on_delivered(late.datagram_size) : note_loss(late.datagram_size);
  }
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
  uint16_t largest_delivered = 0;
  uint16_t largest_lost = 0;
  while (!in_flight_.empty() && in_flight_.front().packet <= ack.newest) {
    Flight flight = in_flight_.front();
    in_flight_.pop_front();
    if (ack.covers(flight.packet)) {
      if (flight.overtaken) note_reordering();
      rate_.on_delivered(flight.packet, in_chunks(flight.chunk.size));
      largest_delivered = std::max(largest_delivered, flight.datagram_size);
      load_ -= flight.chunk.size;
      deliver(flight.chunk);
      if (transfers_.empty()) undecided.clear();
      continue;
    }
    flight.overtaken = ack.covers_any(flight.packet, flight.rivals_from);
    if ((flight.overtaken && now >= reordering_until_) || flight.sent_at <= overdue ||
        ack.has_passed(flight.packet)) {
      rate_.on_lost(flight.packet, in_chunks(flight.chunk.size));
      largest_lost = std::max(largest_lost, flight.datagram_size);
      load_ -= flight.chunk.size;
      lost_.push_back(flight.chunk);
      if (flight.overtaken) given_up_.push_back(flight.packet);
    } else {
      undecided.push_back(flight);
    }
  }
  in_flight_.insert(in_flight_.begin(), undecided.begin(), undecided.end());
  path_.on_delivered(largest_delivered);
  if (largest_lost > largest_delivered) note_loss(largest_lost);
}

void Outflow::note_loss(size_t datagram_size) {
  if (!path_.on_lost(datagram_size, channel_.now())) return;
  ++channel_.endpoint().counters().path_shrinks;
  rate_.forgive();
}

void Outflow::on_fits(size_t datagram) { path_.on_fits(datagram, channel_.last_heard()); }

void Outflow::deliver(Chunk chunk) {
  last_delivery_ = channel_.last_heard();
  if (!is_awaited(chunk)) return;
  Transfer& transfer = *find(chunk.ticket);
  transfer.delivered += chunk.size;
  if (transfer.delivered == transfer.size()) withdraw(chunk.ticket.slot);
}

void Outflow::on_round_trip(Duration sample) {
  rate_.on_round_trip(sample, channel_.last_heard(), channel_.server_clock());
}

void Outflow::on_peer_heard() {
  constexpr unsigned kBackedFarOff = 6;
  if (allowance_ && allowance_->unanswered() >= kMostProbes && !ask_timer_.running())
    ask_timer_.start(allowance_->next_ask());
  if (unanswered_probes_ < kBackedFarOff) return;
  unanswered_probes_ = 0;
  watch_for_loss();
}

void Outflow::watch_for_loss() {
  if (in_flight_.empty() || unanswered_probes_ >= kMostProbes) return loss_timer_.stop();
  const Instant now = channel_.now();
  // The retry time of a quiet channel may be a guess, and too short for its path.
  Duration first = std::max(channel_.time_for_answer(now), rate_.shortest() * 5 / 4) * patience_ / 4;
  // The timer's repairs take no turns, so on a full link a crowd's needless ones would keep it overflowing.
  if (rate_.is_queued(now)) first = std::max(first, 2 * channel_.endpoint().link_turns().link().round_trip());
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
    load_ -= flight.chunk.size;
    if (!is_awaited(flight.chunk)) continue;
    ++channel_.endpoint().counters().retransmissions;
    if (unanswered_probes_ > 1) rate_.on_lost(flight.packet, in_chunks(flight.chunk.size));
    if (flight.datagram_size > kSafeDatagram) late_large_packet_ = flight;
    timed_out_ = flight.packet;
    return send_with_small_frames(flight.chunk);
  }
  pump();
}

}  // namespace wick::kernel
