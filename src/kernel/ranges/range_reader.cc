#include "kernel/ranges/range_reader.h"

#include <algorithm>

#include "kernel/ranges/fold.h"

namespace wick::kernel {
namespace {

// Guesses get one ask in this many while reads are awaited, since a job may be waiting for one by now.
constexpr size_t kGuessesTurn = 8;
// An answer comes at the link's full speed, and may hold it for this long.
constexpr double kBurstSeconds = 250e-6;
// The link's speed falls by at most this factor with each answer.
constexpr double kSpeedMemory = 0.8;
// A packet's asks come to about this much at most.
constexpr size_t kMostInPacket = 512 << 10;
// An honest server's cells leave fewer holes than this.
constexpr size_t kMostHoles = 1024;
// With no more than this in flight, loss is the path's own.
constexpr size_t kLittleLoad = 16 * kChunkSize;
// On a path that loses nothing, a late answer has most likely waited for a core.
constexpr Duration kLeastPatienceWithoutLoss = 3ms;
// Parity is worth a packet for this many cells. Among more, a second loss is too likely.
constexpr size_t kFewestCellsWithParity = 6;
constexpr size_t kMostCellsWithParity = 64;
// So many inquiries go at the first gap, since on a bad path most are lost.
constexpr unsigned kQuickInquiries = 4;
constexpr unsigned kInquiriesToASilentServer = 10;
// As for chunks.
constexpr int kReorderingMemory = 4;

double in_chunks(size_t bytes) { return static_cast<double>(bytes) / kChunkSize; }

Bytes bytes_of(const std::shared_ptr<char[]>& buffer, size_t size) { return {buffer, {buffer.get(), size}}; }

}  // namespace

RangeReader::Read::Read(Loop& loop, const RangeRequest& request, uint32_t number)
    : request(request),
      number(number),
      lacking(request.head_size + request.bulk_size),
      unasked(lacking),
      progressed(loop.now()),
      ended(loop) {
  if (request.head_size > 0) head = std::make_shared_for_overwrite<char[]>(request.head_size);
  bulk = std::make_unique_for_overwrite<char[]>(request.bulk_size);
}

void RangeReader::Read::put(uint32_t offset, std::string_view bytes) {
  const size_t head_size = request.head_size;
  const size_t in_head = offset < head_size ? bytes.copy(&head[offset], head_size - offset) : 0;
  if (in_head < bytes.size()) bytes.copy(&bulk[offset + in_head - head_size], bytes.size(), in_head);
}

std::array<std::string_view, 2> RangeReader::Read::parts_of(RangeSpan span) const {
  const uint32_t head_size = request.head_size;
  return {{{head.get() + std::min(span.begin, head_size), head.get() + std::min(span.end, head_size)},
           {bulk.get() + (std::max(span.begin, head_size) - head_size),
            bulk.get() + (std::max(span.end, head_size) - head_size)}}};
}

RangeReader::RangeReader(ChannelEnd& channel)
    : channel_(channel),
      path_(channel.endpoint().tuning()),
      pump_timer_(channel.endpoint().loop(), [this] { pump(); }),
      inquiry_timer_(channel.endpoint().loop(), [this] { inquire(); }) {}

Result<RangeBytes> RangeReader::read(const RangeRequest& request) {
  WICK_CHECK(request.bulk_size > 0 && request.head_size + request.bulk_size <= kMostRangeBytes);
  Read read(channel_.endpoint().loop(), request, ++last_read_);
  const Instant started = read.progressed;
  if (reads_.empty()) {
    if (started >= idle_at_) rate_.on_idle();
    rate_.on_busy(started);
  }
  reads_[read.number] = &read;
  const Finally left([&] {
    if (!read.outcome) end(read, Code::timeout);
  });
  enqueue(read, false);

  const Duration allowed = request.deadline - started;
  for (Instant deadline = request.deadline;
       !read.ended.wait_for([&] { return read.outcome.has_value(); }, deadline);) {
    // A read that waits for room in the window or on the link is getting nearer with each cell of the others.
    const bool waits_for_others = read.is_linked() || rate_.is_queued(channel_.now());
    const Instant progressed = waits_for_others ? std::max(read.progressed, last_cell_) : read.progressed;
    if (request.stretch_until <= deadline || progressed + allowed <= deadline)
      return fail(Code::timeout, "the server at " + channel_.peer().text() + " did not answer in time");
    deadline = std::min(progressed + allowed, request.stretch_until);
  }
  if (*read.outcome != Code()) return fail(*read.outcome);
  return RangeBytes{bytes_of(read.head, request.head_size), bytes_of(read.bulk, request.bulk_size)};
}

void RangeReader::pump_soon() {
  if (next_queue() != nullptr && !pump_timer_.running()) pump_timer_.start_when_idle();
}

void RangeReader::leave_window(Flight& flight) {
  if (std::exchange(flight.is_in_window, false)) {
    load_ -= flight.span.size();
    if (!flight.read->request.is_awaited) guessed_load_ -= flight.span.size();
  }
  pump_soon();
}

void RangeReader::enqueue(Read& read, bool is_repair) {
  read.unlink();
  List<Read>& queue = read.request.is_awaited ? awaited_ : guessed_;
  is_repair ? queue.push_front(read) : queue.push_back(read);
  pump_soon();
}

void RangeReader::end(Read& read, Code outcome) {
  for (auto flight = flights_.begin(); read.flights > 0;) {
    if (flight->second.read != &read) {
      ++flight;
      continue;
    }
    if (outcome != Code::unavailable && rate_.is_queued(channel_.now()))
      add_number_frame(FrameType::forgo, flight->first);
    leave_window(flight->second);
    --read.flights;
    flight = flights_.erase(flight);
  }
  read.unlink();
  reads_.erase(read.number);
  read.outcome = outcome;
  read.ended.notify_one();
  if (flights_.empty()) inquiry_timer_.stop();
}

void RangeReader::give_up() {
  for (List<Read>* queue : {&awaited_, &guessed_}) {
    while (!queue->empty()) end(queue->front(), Code::unavailable);
  }
  while (!flights_.empty()) end(*flights_.begin()->second.read, Code::unavailable);
  WICK_CHECK(reads_.empty() && load_ == 0);
}

// Asking

List<RangeReader::Read>* RangeReader::next_queue() {
  if (!guessed_.empty() && (awaited_.empty() || awaited_in_a_row_ + 1 >= kGuessesTurn)) return &guessed_;
  return awaited_.empty() ? nullptr : &awaited_;
}

size_t RangeReader::fill_window(List<Read>* only, size_t most_asked, Instant now) {
  const Tuning& tuning = channel_.endpoint().tuning();
  const size_t window = rate_.window() * kChunkSize;
  // A small window gets small packets, since a few large ones would be too coarse a measure of the path.
  const size_t datagram = std::clamp(window / 8, kSafeDatagram, path_.datagram());
  const size_t burst = std::max(static_cast<size_t>(link_speed_ * kBurstSeconds), 3 * datagram);
  size_t asked = 0;
  for (List<Read>* queue; (queue = only != nullptr ? only : next_queue()) != nullptr && !queue->empty();) {
    Read& read = queue->front();
    RangeSpan span = read.unasked.front();
    const size_t load = only == nullptr ? load_ : only == &guessed_ ? guessed_load_ : load_ - guessed_load_;
    const size_t room = window - std::min(window, load);
    const size_t most = std::min(room, burst);
    // Filling each small gap as it opens would break the answers into ever shorter bursts.
    if (room < std::min<size_t>({span.size(), burst, std::max(window / 4, kChunkSize)}) ||
        flights_.size() >= (only == &guessed_ ? kMostOpenAsks / 2 : kMostOpenAsks)) {
      rate_.on_window_full();
      break;
    }
    if (next_ask_at_ > now + tuning.pace_slack || asked >= most_asked) {
      pump_timer_.start(std::max(now, next_ask_at_));
      break;
    }
    if (span.size() > most) {
      const size_t cell = datagram - kCellOverhead;
      span.end = span.begin + std::min<size_t>(span.size(), std::max(most / cell, 1UZ) * cell);
    }
    awaited_in_a_row_ = queue == &awaited_ ? awaited_in_a_row_ + 1 : 0;
    ask(read, span, datagram, only == nullptr && 2 * (load_ + span.size()) <= window, now);
    asked += span.size();
  }
  return asked;
}

void RangeReader::pump() {
  const Instant now = channel_.now();
  // A server whose link is full serves guesses slowly, so they then have a window apart from awaited reads.
  const bool is_queued = rate_.is_queued(now);
  size_t asked = fill_window(is_queued ? &awaited_ : nullptr, kMostInPacket, now);
  if (is_queued && asked < kMostInPacket) asked += fill_window(&guessed_, kMostInPacket - asked, now);
  if (asked == 0) return;
  idle_at_ = next_ask_at_ + channel_.endpoint().tuning().bulk_idle_after;
  const Duration patience = 2 * std::max(channel_.retry_time(now), rate_.shortest());
  for (const size_t size : path_.probes_after(asked, now, patience))
    add_number_frame(FrameType::try_size, static_cast<uint32_t>(size));
  channel_.flush();
  inquire_by(inquiry_time(flights_.rbegin()->second, now));
}

void RangeReader::ask(Read& read, RangeSpan span, size_t datagram, bool has_room, Instant now) {
  if (flights_.empty()) {
    unanswered_ = 0;
    silent_since_ = now;
  }
  const auto cell = static_cast<uint32_t>(datagram - kCellOverhead);
  const bool is_lossy = channel_.endpoint().loss.lossy();
  // Parity saves a round trip, but only lengthens the queue of a link that is full.
  const bool wants_parity = is_lossy && has_room && read.request.is_awaited &&
                            span.size() >= kFewestCellsWithParity * cell &&
                            span.size() <= kMostCellsWithParity * cell;
  const uint8_t flags = (read.request.is_awaited ? Ask::kAwaited : 0) | (is_lossy ? Ask::kLossy : 0) |
                        (wants_parity ? Ask::kWithParity : 0);
  const Ask ask{
      next_serial_++, read.number, static_cast<uint16_t>(datagram), flags, {read.request.subject, span}};
  ask.write(channel_.add_frame(Ask::kFrameSize));
  ++channel_.endpoint().counters().asks;
  load_ += span.size();
  if (!read.request.is_awaited) guessed_load_ += span.size();
  flights_.emplace_hint(
      flights_.end(), ask.serial,
      Flight{.read = &read,
             .span = span,
             .datagram = static_cast<uint16_t>(std::min(datagram, span.size() + kCellOverhead)),
             .heard = now,
             .parity = std::string(wants_parity ? cell : 0, '\0'),
             .parity_lacking = SpanSet(cell)});
  ++read.flights;
  read.progressed = now;
  read.unasked.remove(span);
  if (read.unasked.empty()) read.unlink();
  rate_.on_sent(in_chunks(span.size()), next_serial_);
  next_ask_at_ = std::max(next_ask_at_, now) +
                 std::chrono::duration_cast<Duration>(rate_.spacing() * in_chunks(span.size()));
}

void RangeReader::add_number_frame(FrameType type, uint32_t number) {
  Writer out = channel_.add_frame(kNumberFrameSize);
  write_range_lead(out, type, kNumberFrameSize).number(number);
}

// Taking answers

void RangeReader::on_frame(const Frame& frame) {
  unanswered_ = 0;
  silent_since_ = channel_.last_heard();
  Reader in(frame.data);
  if (frame.type == FrameType::cell) return on_cell(in);
  if (frame.type == FrameType::settled) return on_settled(in);
  if (const auto read = reads_.find(in.number<uint32_t>()); read != reads_.end())
    end(*read->second, Code::denied);
}

void RangeReader::on_queued(Duration wait) {
  const Instant now = silent_since_ = channel_.last_heard();
  unanswered_ = 0;
  rate_.on_queued(now);
  quiet_until_ = now + 2 * wait;
  std::vector<Read*> impatient;
  for (const auto& [serial, flight] : flights_) {
    if (wait > flight.read->request.most_wait && !std::ranges::count(impatient, flight.read))
      impatient.push_back(flight.read);
  }
  for (Read* read : impatient) end(*read, Code::busy);
  if (!flights_.empty()) inquire_by(inquiry_time(flights_.rbegin()->second, now));
  pump_soon();
}

void RangeReader::on_round_trip(Duration sample) { last_echo_ = {channel_.packets_heard_, sample}; }

bool RangeReader::is_lightly_loaded() const { return load_ > 0 && load_ <= kMaxBurstBytes; }

std::optional<Duration> RangeReader::take_echo() {
  if (std::exchange(last_echo_.first, 0) != channel_.packets_heard_) return std::nullopt;
  return last_echo_.second;
}

void RangeReader::on_cell(Reader in) {
  const auto flight = flights_.find(in.number<uint32_t>());
  const auto found = reads_.find(in.number<uint32_t>());
  const uint64_t offset = in.number<uint32_t>();
  const std::string_view bytes = in.rest();
  if (found == reads_.end() || bytes.empty()) return;
  Read& read = *found->second;
  Flight* own = flight != flights_.end() && flight->second.read == &read ? &flight->second : nullptr;
  if (own != nullptr && own->first_heard == Instant()) on_first_cell(*own);
  if (offset >= kParityOffset)
    return own != nullptr ? on_parity(*own, offset - kParityOffset, bytes) : void();
  if (offset + bytes.size() > read.request.head_size + read.request.bulk_size ||
      read.lacking.count() > kMostHoles)
    return end(read, Code::denied);
  const RangeSpan span{static_cast<uint32_t>(offset), static_cast<uint32_t>(offset + bytes.size())};
  if (!read.lacking.remove(span)) return;
  read.unasked.remove(span);
  if (read.unasked.empty()) read.unlink();
  read.put(span.begin, bytes);
  const Instant now = last_cell_ = read.progressed = channel_.last_heard();
  channel_.earn_spare_copies(now);

  if (own == nullptr || own->is_settled)
    reordering_until_ = now + kReorderingMemory * channel_.retry_time(now);
  if (own != nullptr) {
    own->arrived += span.size();
    own->heard = now;
    own->is_settled |= span.end == own->span.end;
    if (own->arrived >= own->span.size() || is_over(*own)) land(flight);
  }
  if (read.lacking.empty() && !read.outcome) end(read, Code());
}

void RangeReader::on_first_cell(Flight& flight) {
  flight.first_heard = flight.heard = channel_.last_heard();
  if (const std::optional<Duration> echo = take_echo()) flight.timed_from = flight.heard - *echo;
}

void RangeReader::on_parity(Flight& flight, uint64_t offset, std::string_view bytes) {
  if (offset + bytes.size() > flight.parity.size() || flight.parity_lacking.count() > 2) return;
  bytes.copy(&flight.parity[offset], bytes.size());
  flight.parity_lacking.remove({static_cast<uint32_t>(offset), static_cast<uint32_t>(offset + bytes.size())});
}

// Fills the flight's hole, if it has only one, and that is no longer than its parity.
void RangeReader::rebuild(Flight& flight) {
  Read& read = *flight.read;
  const auto stride = static_cast<uint32_t>(flight.parity.size());
  SpanSet holes;
  holes.add_from(read.lacking, flight.span);
  if (holes.count() != 1 || holes.front().size() > stride) return;
  const RangeSpan hole = holes.front();
  const uint32_t place = (hole.begin - flight.span.begin) % stride;
  const uint32_t before_fold = std::min(hole.size(), stride - place);
  if (flight.parity_lacking.meets({place, place + before_fold}) ||
      flight.parity_lacking.meets({0, hole.size() - before_fold}))
    return;
  for (const RangeSpan known :
       {RangeSpan{flight.span.begin, hole.begin}, RangeSpan{hole.end, flight.span.end}}) {
    const auto [of_head, of_bulk] = read.parts_of(known);
    fold_into(flight.parity, known.begin - flight.span.begin, of_head);
    fold_into(flight.parity, known.begin - flight.span.begin + of_head.size(), of_bulk);
  }
  const std::string_view rebuilt = flight.parity;
  read.put(hole.begin, rebuilt.substr(place, before_fold));
  read.put(hole.begin + before_fold, rebuilt.substr(0, hole.size() - before_fold));
  read.lacking.remove(hole);
  flight.arrived += hole.size();
}

void RangeReader::on_settled(Reader in) {
  if (const auto echo = take_echo())
    rate_.on_round_trip(*echo, channel_.last_heard(), channel_.server_clock());
  const auto newest = in.number<uint32_t>();
  auto working = in.number<uint32_t>();
  for (auto flight = flights_.begin(); flight != flights_.end() && flight->first <= newest;) {
    while (working != 0 && working < flight->first) working = in.number<uint32_t>();
    // One that waits for the link stays in the window, which is all that bounds the server's backlog.
    if (flight->first == working && channel_.last_heard() >= quiet_until_) leave_window(flight->second);
    flight->second.is_settled |= flight->first != working;
    flight = is_over(flight->second) ? land(flight) : std::next(flight);
  }
}

// While the path reorders, the rest of a settled flight may only have been overtaken.
bool RangeReader::is_over(const Flight& flight) const {
  const Instant now = channel_.last_heard();
  return flight.is_settled && (now >= reordering_until_ || now >= flight.heard + channel_.retry_time(now));
}

RangeReader::Flights::iterator RangeReader::land(Flights::iterator flight) {
  auto [serial, landed] = std::move(*flight);
  flights_.erase(flight);
  Read& read = *landed.read;
  --read.flights;
  learn_from(serial, landed);
  leave_window(landed);
  if (landed.arrived < landed.span.size() && !landed.parity.empty()) rebuild(landed);
  read.unasked.add_from(read.lacking, landed.span);
  if (landed.arrived < landed.span.size()) ++channel_.endpoint().counters().asks_repaired;
  if (!read.unasked.empty() && (landed.arrived < landed.span.size() || !read.is_linked()))
    enqueue(read, true);
  if (flights_.empty()) inquiry_timer_.stop();
  if (read.lacking.empty()) end(read, Code());
  return flights_.upper_bound(serial);
}

void RangeReader::learn_from(uint32_t serial, const Flight& flight) {
  const Instant now = channel_.last_heard();
  // A round trip ends with the last cell. Otherwise long bursts would delay only other readers' samples.
  if (flight.timed_from) rate_.on_round_trip(flight.heard - *flight.timed_from, now, channel_.server_clock());
  if (flight.arrived > 2 * flight.datagram) {
    const std::chrono::duration<double> took = std::max<Duration>(flight.heard - flight.first_heard, 1us);
    link_speed_ =
        std::clamp((flight.arrived - flight.datagram) / took.count(), kSpeedMemory * link_speed_, kFastLink);
  }
  if (flight.arrived > 0) {
    path_.on_delivered(flight.datagram);
  } else if (std::exchange(struck_by_, channel_.packets_heard_) != channel_.packets_heard_) {
    // One lost packet of asks loses many flights, which must not pass for a path that has narrowed.
    if (path_.on_lost(flight.datagram, now)) ++channel_.endpoint().counters().path_shrinks;
  }
  const double factor =
      loss_.judge(channel_.packets_heard_, channel_.arrived_.newest(), load_ <= kLittleLoad);
  // What was asked for before the window last shrank says nothing of the present one.
  if (factor < 1 && serial >= shrunk_at_) {
    rate_.shrink(factor);
    shrunk_at_ = next_serial_;
  }
  rate_.on_delivered(serial, in_chunks(flight.span.size()));
  rate_.on_ack(serial, next_serial_, now);
}

// Silence

Instant RangeReader::inquiry_time(const Flight& flight, Instant now) const {
  Duration first = std::max(channel_.time_for_answer(now), rate_.shortest() * 5 / 4);
  if (!channel_.endpoint().loss.lossy()) first = std::max(first, kLeastPatienceWithoutLoss);
  const Duration longest = std::max(first, channel_.endpoint().tuning().longest_chunk_probe_gap);
  return std::max({flight.heard, flight.inquired_at, quiet_until_}) +
         doubled(first, std::max(flight.inquiries, kQuickInquiries) - kQuickInquiries, longest);
}

void RangeReader::inquire_by(Instant when) {
  if (!inquiry_timer_.running() || when < inquiry_at_) inquiry_timer_.start(inquiry_at_ = when);
}

void RangeReader::inquire() {
  const Instant now = channel_.now();
  const auto is_overdue = [&](const auto& each) { return inquiry_time(each.second, now) <= now; };
  if (std::ranges::any_of(flights_, is_overdue)) {
    const Duration patience = channel_.endpoint().tuning().suspect_after;
    if (++unanswered_ > kInquiriesToASilentServer && now > silent_since_ + patience) return give_up();
    ++channel_.endpoint().counters().inquiries;
    add_number_frame(FrameType::inquiry, next_serial_ - 1);
    for (auto& each : flights_) {
      if (is_overdue(each)) ++each.second.inquiries;
      each.second.inquired_at = now;
    }
  }
  for (const auto& [serial, flight] : flights_) inquire_by(inquiry_time(flight, now));
}

}  // namespace wick::kernel
