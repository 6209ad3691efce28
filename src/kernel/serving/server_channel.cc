#include "kernel/serving/server_channel.h"

#include "kernel/serving/acceptor.h"
#include "kernel/serving/inbox.h"

namespace wick::kernel {
namespace {

// The request for an ask has no slot. Its ticket has this, and the ask's serial.
constexpr uint16_t kSlotOfAsks = kMaxSlots;

}  // namespace

ServerChannel::ServerChannel(Acceptor& acceptor, std::shared_ptr<Inbox> inbox, ChannelId id, Address peer,
                             Welcome welcome, const ClientClock& clock)
    : ChannelEnd(acceptor.endpoint(), id, peer, PacketType::to_client),
      acceptor_(acceptor),
      serial_(acceptor.enrol(*this)),
      inbox_(std::move(inbox)),
      client_clock_(clock),
      version_(welcome.version),
      welcome_(std::move(welcome.packet)) {
  set_keys(welcome.keys);
  ++endpoint().counters().server_channels;
}

ServerChannel::~ServerChannel() {
  for (Slot& slot : slots_) drop_assembly(slot);
  account(-kept_bytes_);
  acceptor_.strike_off(serial_);
  --endpoint().counters().server_channels;
}

bool ServerChannel::worn_out() const { return packets_exchanged() > acceptor_.limits().packets_per_key; }

// When the packet being read reached this machine.
Instant ServerChannel::arrival() {
  if (!arrival_) arrival_ = endpoint().arrival(peer(), last_heard());
  return *arrival_;
}

void ServerChannel::on_packet(const Timestamps& packet) {
  client_clock_.note(packet.clock, last_heard());
  arrival_.reset();
  requests_in_packet_ = 0;
  if (ranges_) ranges_->on_packet();
  if (!confirmed()) std::string().swap(welcome_);
}

void ServerChannel::on_frame(const Frame& frame) {
  if (frame.is_from_reader()) {
    // Without a source, or at a doubted address, only asks are answered, and with less than they take.
    if (frame.type != FrameType::ask && (!inbox_->ranges || is_address_doubted_)) return;
    if (!ranges_)
      ranges_ = std::make_unique<RangeAnswerer>(*this, std::bind_front(&ServerChannel::find_range, this));
    return ranges_->on_frame(frame);
  }
  switch (frame.type) {
    case FrameType::message:
      return on_message(frame);
    case FrameType::chunk:
    case FrameType::last_chunk:
    case FrameType::parity:
    case FrameType::last_parity:
      return on_chunk(frame);
    case FrameType::cancel:
      return on_cancel(frame.ticket);
    case FrameType::want:
      return intake().on_want(frame, is_address_doubted_);
    case FrameType::free:
    case FrameType::turn:
      return is_address_doubted_ ? void() : outflow().on_grant(frame);
    case FrameType::ping: {
      // A ping that was already in the socket when the last pong left needs no pong of its own.
      if (arrival() < last_pong_) return;
      last_pong_ = last_heard();
      Writer out = add_frame(1 + sizeof(uint64_t));
      write_type(out, FrameType::pong).number(inbox_->stamp());
      return;
    }
    case FrameType::close:
      closed_by_client_ = true;
      return;
    default:
      return;
  }
}

void ServerChannel::on_message(const Frame& frame) {
  Slot& slot = slot_of(frame.ticket);
  if (frame.ticket.sequence == slot.sequence) return repeat_answer(frame.ticket, slot);
  if (frame.ticket.sequence < slot.sequence) return;
  move_on(frame.ticket, slot);
  admit(frame.ticket, frame.data, nullptr);
}

void ServerChannel::on_chunk(const Frame& frame) {
  if (frame.ticket.sequence > slot_of(frame.ticket).sequence) {
    Slot& fresh = slot_of(frame.ticket);
    move_on(frame.ticket, fresh);
    fresh.promised = true;
    fresh.state = State::receiving;
    if (!acceptor_.reserve_assembly(frame.total)) return refuse(frame.ticket);
    fresh.assembly = std::make_unique<Assembly>(frame.total);
  }
  Slot& slot = slot_of(frame.ticket);
  if (frame.ticket.sequence != slot.sequence || !slot.assembly || !slot.assembly->add(frame)) return;
  const Bytes whole = slot.assembly->bytes();
  drop_assembly(slot);
  admit(frame.ticket, whole.view(), &whole);
}

std::optional<Result<RangeBytes>> ServerChannel::find_range(const Ask& ask) {
  if (!inbox_->ranges || inbox_->key() == nullptr || is_address_doubted_) return fail(Code::not_here);
  // An ask that casts doubt on this machine's clock casts it on the source's leases too.
  if (acceptor_.clock_check().is_settled(client_clock_.level_since())) {
    if (auto bytes = inbox_->ranges->read_at_once(endpoint().loop(), ask.query)) return *std::move(bytes);
  }
  if (inbox_->full() || !acceptor_.has_room(Ask::kFrameSize)) return fail(Code::busy);
  ++endpoint().counters().asks_handled;
  std::string query(RangeQuery::kWireSize, '\0');
  Writer out(query.data());
  ask.query.write(out);
  const Urgency urgency = (ask.flags & Ask::kAwaited) != 0 ? Urgency::running_job : Urgency::background;
  Request request{.capability = {inbox_->key()->port},
                  .operation = inbox_->ranges->operation(),
                  .message = {.body = {}, .bulk = Bytes(std::move(query))},
                  .from = peer(),
                  .clock_level_since = client_clock_.level_since(),
                  .urgency = urgency,
                  .version = version_};
  // Its wait for the link says nothing of the handlers' load.
  const Instant now = this->now();
  const Origin origin{.channel = serial_,
                      .ticket = {kSlotOfAsks, ask.serial},
                      .size = Ask::kFrameSize,
                      .arrived = now,
                      .urgency = urgency};
  acceptor_.pacer().on_arrival({urgency, origin.size, 1, requests_in_packet_++ == 0}, now);
  if (const Result<void> queued = inbox_->push(std::move(request), origin, now); !queued)
    return fail(queued.error());
  return std::nullopt;
}

void ServerChannel::on_cancel(Ticket ticket) {
  Slot& slot = slot_of(ticket);
  if (ticket.sequence >= slot.sequence) move_on(ticket, slot);
}

void ServerChannel::repeat_answer(Ticket ticket, Slot& slot) {
  ++endpoint().counters().duplicate_requests;
  // A copy that was already here when the reply left does not show that the reply was lost.
  if (slot.state == State::finished && arrival() < slot.since) return;
  if (slot.state == State::queued && arrival() < slot.since + endpoint().tuning().brief_queue) return;
  if (!slot.kept_reply.empty()) {
    add_message(ticket, slot.kept_reply.size()).bytes(slot.kept_reply);
  } else {
    slot.promised = true;
    add_ticket_frame(FrameType::working, ticket);
  }
}

// The acknowledgement shows the client which packet was lost. A client with few calls at once has already
// found that out by its timer.
void ServerChannel::on_gap() {
  if (slots_.size() >= kManyCalls) acknowledge_soon();
}

void ServerChannel::admit(Ticket ticket, std::string_view bytes, const Bytes* owner) {
  Slot& slot = slots_[ticket.slot];
  slot.state = State::queued;
  slot.since = arrival();
  const Instant now = last_heard();
  Request request{.from = peer(), .clock_level_since = client_clock_.level_since(), .version = version_};
  const Result<RequestTerms> terms = decode_request(bytes, owner, request);
  if (!terms) return reply(ticket, fail(terms.error()), {}, now);
  slot.urgency = request.urgency = acceptor_.class_of(request);
  const Origin origin{.channel = serial_,
                      .ticket = ticket,
                      .size = bytes.size(),
                      .arrived = arrival(),
                      .deadline = terms->patience ? arrival() + *terms->patience : kNever,
                      .urgency = slot.urgency,
                      .favoured = endpoint().favours(peer())};

  Pacer& pacer = acceptor_.pacer();
  const bool first_in_packet = requests_in_packet_++ == 0;
  if (!origin.favoured) pacer.on_arrival({origin.urgency, origin.size, terms->demand, first_in_packet}, now);
  // A full port also asks for a gap. A plain `busy` slows only its own call, and refusing a crowd's calls
  // again and again would take the whole core.
  if (inbox_->full()) return refuse(ticket, endpoint().tuning().gap_when_full);
  const bool hopeless =
      !origin.favoured && now + 2 * pacer.time_to_serve(inbox_->ahead_of(origin.urgency)) > origin.deadline;
  if (hopeless || !acceptor_.has_room(origin.size)) return refuse(ticket);
  const Result<void> queued = inbox_->push(std::move(request), origin, now);
  if (!queued) reply(ticket, fail(queued.error()), {}, now);
}

void ServerChannel::refuse(Ticket ticket, Duration least_gap) {
  ++endpoint().counters().busy_replies;
  reply(ticket, fail(Code::busy), {}, last_heard(), least_gap);
}

void ServerChannel::hand_on(Ticket ticket) {
  if (ticket.slot != kSlotOfAsks) slots_[ticket.slot].last_started = ticket.sequence;
}

bool ServerChannel::start(Ticket ticket) {
  if (ticket.slot == kSlotOfAsks) return true;
  Slot& slot = slots_[ticket.slot];
  if (slot.sequence != ticket.sequence || slot.state != State::queued) return false;
  slot.state = State::running;
  slot.last_started = ticket.sequence;
  return true;
}

bool ServerChannel::awaits(Ticket ticket) const {
  if (ticket.slot == kSlotOfAsks) return true;
  const Slot& slot = slots_[ticket.slot];
  return slot.sequence == ticket.sequence && slot.state == State::running;
}

bool ServerChannel::is_sending_for(const Inbox& inbox) const {
  return serves(inbox) && has_undelivered() && now() < last_heard() + endpoint().tuning().gone_after;
}

void ServerChannel::reply(Ticket ticket, const Result<Message>& result, TimeAtServer stay, Instant now,
                          Duration least_gap) {
  if (ticket.slot == kSlotOfAsks) return ranges_->finish(ticket.sequence, result);
  Slot& slot = slots_[ticket.slot];
  if (slot.sequence != ticket.sequence || slot.state == State::finished) return;
  slot.state = State::finished;
  slot.since = now;
  // A goodbye may overtake this refusal, and must then say the same.
  if (!result && result.error().code == Code::not_here) slot.last_started = ticket.sequence - 1;
  drop_assembly(slot);
  Pacer& pacer = acceptor_.pacer();
  const bool paced = !endpoint().favours(peer());
  if (paced && result) pacer.on_reply(slot.urgency, result->body.size() + result->bulk.size(), now);
  const Duration gap = paced ? std::max(least_gap, pacer.gap(slot.urgency, now)) : 0ns;
  if (gap > 0ns) ++endpoint().counters().gaps_asked;
  const Encoded encoded(result, inbox_->stamp(), stay, gap);
  if (slot.promised || encoded.size() > kMaxWholeMessage) {
    slot.promised = true;
    if (encoded.size() > Outflow::kLittleToSend || has_undelivered()) say_if_queued(ticket);
    return outflow().send(ticket, encoded, slot.urgency);
  }
  const size_t capacity = slot.kept_reply.capacity();
  slot.kept_reply.resize(encoded.size());
  account(static_cast<int64_t>(slot.kept_reply.capacity() - capacity));
  Writer out(slot.kept_reply.data());
  encoded.write(out);
  add_message(ticket, encoded.size()).bytes(slot.kept_reply);
}

// The client would otherwise take the reply's wait for a loss, and then for silence.
void ServerChannel::say_if_queued(Ticket ticket) {
  const Duration wait = endpoint().link_turns().link().wait();
  if (wait < kNotableWait || version_ < kFirstVersionWithTurns) return;
  add_ticket_frame(FrameType::working, ticket);
  Writer out = add_frame(kQueuedSize);
  write_queued(out, wait);
}

void ServerChannel::refuse_incomplete() {
  for (size_t i = 0; i < slots_.size(); ++i) {
    if (slots_[i].assembly) refuse({static_cast<uint16_t>(i), slots_[i].sequence});
  }
}

void ServerChannel::say_goodbye() {
  constexpr size_t kSlotsPerFrame = (kMaxFrames - kCloseHeaderSize) / sizeof(uint32_t);
  std::vector<uint32_t> started;
  started.reserve(slots_.size());
  for (const Slot& slot : slots_) started.push_back(slot.last_started);
  // The goodbye is sent twice, because nobody will be left to repair its loss.
  for (int copy = 0; copy < 2; ++copy) {
    for (size_t first = 0; first == 0 || first < started.size(); first += kSlotsPerFrame) {
      const size_t count = std::min(kSlotsPerFrame, started.size() - first);
      add_close(started.size(), first, std::span(started).subspan(first, count));
    }
    flush();
  }
}

ServerChannel::Slot& ServerChannel::slot_of(Ticket ticket) {
  if (ticket.slot >= slots_.size()) {
    account(static_cast<int64_t>((ticket.slot + 1 - slots_.size()) * sizeof(Slot)));
    slots_.resize(ticket.slot + 1);
  }
  return slots_[ticket.slot];
}

void ServerChannel::move_on(Ticket ticket, Slot& slot) {
  if (slot.promised) withdraw(ticket.slot);
  drop_assembly(slot);
  slot.kept_reply.clear();
  slot.sequence = ticket.sequence;
  slot.state = State::finished;
  slot.promised = false;
}

void ServerChannel::drop_assembly(Slot& slot) {
  if (!slot.assembly) return;
  acceptor_.usage().assembling -= slot.assembly->size();
  slot.assembly.reset();
}

void ServerChannel::account(int64_t bytes) {
  kept_bytes_ += bytes;
  acceptor_.usage().replies += bytes;
  endpoint().counters().kept_reply_bytes += bytes;
}

}  // namespace wick::kernel
