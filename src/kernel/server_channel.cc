#include "kernel/server_channel.h"

#include "kernel/acceptor.h"
#include "kernel/inbox.h"

namespace wick::kernel {
namespace {

// For this long a queued call is left to be asked after again. `working` would cost more packets than that,
// and would tell the client that the server is keeping up.
constexpr Duration kBriefQueue = 50ms;

}  // namespace

ServerChannel::ServerChannel(Acceptor& acceptor, std::shared_ptr<Inbox> inbox, ChannelId id, Address peer,
                             Welcome welcome)
    : Link(acceptor.host(), id, peer, PacketType::to_client),
      acceptor_(acceptor),
      serial_(acceptor.enrol(*this)),
      inbox_(std::move(inbox)),
      welcome_(std::move(welcome.packet)) {
  set_keys(welcome.keys);
  ++host().counters().server_channels;
}

ServerChannel::~ServerChannel() {
  for (Slot& slot : slots_) drop_assembly(slot);
  account(-kept_bytes_);
  acceptor_.strike_off(serial_);
  --host().counters().server_channels;
}

bool ServerChannel::worn_out() const { return packets_exchanged() > acceptor_.limits().packets_per_key; }

// Of the packet being read.
Instant ServerChannel::arrival() {
  if (!arrival_) arrival_ = host().arrival(peer(), last_heard());
  return *arrival_;
}

void ServerChannel::on_packet(bool /*answers*/) {
  arrival_.reset();
  if (!confirmed()) std::string().swap(welcome_);
}

void ServerChannel::on_frame(const Frame& frame) {
  switch (frame.type) {
    case FrameType::message:
      return on_message(frame);
    case FrameType::chunk:
    case FrameType::last_chunk:
      return on_chunk(frame);
    case FrameType::cancel:
      return on_cancel(frame.ticket);
    case FrameType::ping: {
      if (arrival() < last_pong_) return;  // That one's answer is this one's too.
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
    if (!acceptor_.reserve_assembly(frame.total)) return refuse(frame.ticket, Code::busy);
    fresh.assembly = std::make_unique<Assembly>(frame.total);
  }
  Slot& slot = slot_of(frame.ticket);
  if (frame.ticket.sequence != slot.sequence || !slot.assembly || !slot.assembly->add(frame)) return;
  const Bytes whole = slot.assembly->bytes();
  drop_assembly(slot);
  admit(frame.ticket, whole.view(), &whole);
}

void ServerChannel::on_cancel(Ticket ticket) {
  Slot& slot = slot_of(ticket);
  if (ticket.sequence >= slot.sequence) move_on(ticket, slot);
}

void ServerChannel::repeat_answer(Ticket ticket, Slot& slot) {
  ++host().counters().duplicate_requests;
  // A copy that was already here when the reply left does not show that the reply was lost.
  if (slot.state == State::finished && arrival() < slot.since) return;
  if (slot.state == State::queued && arrival() < slot.since + kBriefQueue) return;
  if (!slot.kept_reply.empty()) {
    add_message(ticket, slot.kept_reply.size()).bytes(slot.kept_reply);
  } else {
    slot.promised = true;
    add_ticket_frame(FrameType::working, ticket);
  }
}

// A client with few calls at once has found out by its timer already.
void ServerChannel::on_gap() {
  if (slots_.size() >= kManyCalls) acknowledge_soon();
}

void ServerChannel::admit(Ticket ticket, std::string_view bytes, const Bytes* owner) {
  slots_[ticket.slot].state = State::queued;
  slots_[ticket.slot].since = arrival();
  const bool favoured = host().favours(peer());
  // A plain `busy` slows only its own call, and refusing a crowd's again and again would take the whole core.
  if (!favoured && (inbox_->swamped(last_heard()) || inbox_->full())) return refuse(ticket, kSwamped);
  if (!acceptor_.has_room(bytes.size()) || inbox_->full()) return refuse(ticket, Code::busy);
  Request request{.from = peer()};
  Result<void> admitted = decode_request(bytes, owner, request);
  const Origin origin{serial_, ticket, bytes.size(), arrival(), favoured};
  if (admitted) admitted = inbox_->push(std::move(request), origin, last_heard());
  if (!admitted) reply(ticket, fail(admitted.error()), {}, last_heard());
}

void ServerChannel::refuse(Ticket ticket, Code why) {
  ++host().counters().busy_replies;
  reply(ticket, fail(why), {}, last_heard());
}

bool ServerChannel::start(Ticket ticket) {
  Slot& slot = slots_[ticket.slot];
  if (slot.sequence != ticket.sequence || slot.state != State::queued) return false;
  slot.state = State::running;
  slot.last_started = ticket.sequence;
  return true;
}

void ServerChannel::reply(Ticket ticket, const Result<Message>& result, Stay stay, Instant now) {
  Slot& slot = slots_[ticket.slot];
  if (slot.sequence != ticket.sequence || slot.state == State::finished) return;
  slot.state = State::finished;
  slot.since = now;
  drop_assembly(slot);
  const Encoded encoded(result, inbox_->stamp(), stay);
  if (slot.promised || encoded.size() > kMaxWholeMessage) {
    slot.promised = true;
    return outflow().send(ticket, encoded);
  }
  const size_t capacity = slot.kept_reply.capacity();
  slot.kept_reply.resize(encoded.size());
  account(static_cast<int64_t>(slot.kept_reply.capacity() - capacity));
  Writer out(slot.kept_reply.data());
  encoded.write(out);
  add_message(ticket, encoded.size()).bytes(slot.kept_reply);
}

void ServerChannel::refuse_incomplete() {
  for (size_t i = 0; i < slots_.size(); ++i) {
    if (slots_[i].assembly) refuse({static_cast<uint16_t>(i), slots_[i].sequence}, Code::busy);
  }
}

void ServerChannel::say_goodbye() {
  if (!confirmed()) return;
  constexpr size_t kSlotsPerFrame = (kMaxFrames - kCloseHeaderSize) / sizeof(uint32_t);
  std::vector<uint32_t> started;
  started.reserve(slots_.size());
  for (const Slot& slot : slots_) started.push_back(slot.last_started);
  // Twice, because nobody will be left to repair a loss.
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
  host().counters().kept_reply_bytes += bytes;
}

}  // namespace wick::kernel
