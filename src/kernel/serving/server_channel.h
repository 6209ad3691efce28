// The server's end of a channel, where calls become at-most-once.
//
// A slot's sequence only rises, and a request is let in only when it raises it. Every answer, `busy` too, is
// recorded in the slot first, so a late copy of a refused request is refused again and never runs.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "kernel/bulk/assembly.h"
#include "kernel/channel_end.h"
#include "kernel/ranges/range_answerer.h"
#include "kernel/secure/handshake.h"

namespace wick::kernel {

class Acceptor;
class Inbox;

class ServerChannel final : public ChannelEnd {
 public:
  ServerChannel(Acceptor& acceptor, std::shared_ptr<Inbox> inbox, ChannelId id, Address peer, Welcome welcome,
                const ClientClock& clock);
  ~ServerChannel() override;

  ProtocolVersion version() const override { return version_; }
  // Until the client has proved that it has the keys, it is a stranger, and may need the welcome again.
  bool confirmed() const { return welcome_.empty(); }
  const std::string& welcome() const { return welcome_; }
  // The welcome has gone elsewhere too, so having the keys no longer shows that the client is at its address.
  void doubt_address() { is_address_doubted_ = true; }
  bool closed_by_client() const { return closed_by_client_; }
  int64_t kept_bytes() const { return kept_bytes_; }
  // Its keys have sealed as much as is safe.
  bool worn_out() const;

  // Marks a queued call as started. False if the client has given it up, and then it must not run.
  bool start(Ticket ticket);
  // Whether the client still wants the reply to a call that has started.
  bool awaits(Ticket ticket) const;
  bool serves(const Inbox& inbox) const { return inbox_.get() == &inbox; }
  bool is_sending_for(const Inbox& inbox) const;
  // For a queued call that another loop may start at any time.
  void hand_on(Ticket ticket);
  // Does nothing if the client has moved on.
  void reply(Ticket ticket, const Result<Message>& result, TimeAtServer stay, Instant now,
             Duration least_gap = {});
  // Frees the memory of half-received requests by refusing them.
  void refuse_incomplete();
  // Tells the client which calls never started. The channel must be destroyed next.
  void say_goodbye();

 private:
  enum class State : uint8_t { finished, receiving, queued, running };

  struct Slot {
    uint32_t sequence = 0;
    uint32_t last_started = 0;
    State state = State::finished;
    Urgency urgency = Urgency::background;
    bool promised = false;  // The client has stopped asking, so the reply goes as chunks, which are repaired.
    Instant since;          // When it was queued, or answered.
    std::string kept_reply;
    std::unique_ptr<Assembly> assembly;
  };

  void on_packet(const Timestamps& packet) override;
  void on_frame(const Frame& frame) override;
  void on_gap() override;
  void on_outflow_resized(int64_t bytes) override { account(bytes); }

  void on_message(const Frame& frame);
  void on_chunk(const Frame& frame);
  std::optional<Result<RangeBytes>> find_range(const Ask& ask);
  void on_cancel(Ticket ticket);
  void say_if_queued(Ticket ticket);
  void repeat_answer(Ticket ticket, Slot& slot);
  void admit(Ticket ticket, std::string_view bytes, const Bytes* owner);
  void refuse(Ticket ticket, Duration least_gap = {});

  Instant arrival();
  Slot& slot_of(Ticket ticket);
  void move_on(Ticket ticket, Slot& slot);
  void drop_assembly(Slot& slot);
  void account(int64_t bytes);

  Acceptor& acceptor_;
  uint64_t serial_;
  std::shared_ptr<Inbox> inbox_;
  ClientClock client_clock_;
  ProtocolVersion version_;
  std::vector<Slot> slots_;
  std::optional<Instant> arrival_;
  int requests_in_packet_ = 0;
  Instant last_pong_;
  int64_t kept_bytes_ = 0;
  bool closed_by_client_ = false;
  bool is_address_doubted_ = false;
  std::string welcome_;
  std::unique_ptr<RangeAnswerer> ranges_;  // It is made on first use.
};

}  // namespace wick::kernel
