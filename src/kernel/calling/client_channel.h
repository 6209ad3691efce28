// The client's end of a channel: it opens the channel, carries exchanges, and watches the server, with one
// timer. That runs whenever a call awaits an answer, since nothing else would notice the server's silence.
//
// A small request is sent again until the server answers it, with the reply or with `working`. After that the
// server repairs the reply, and one slow ping for the whole channel is all that long calls cost. Calls to a
// server that is behind or silent are held here, where giving one up costs nothing and is a definite error.
#pragma once

#include <memory>
#include <optional>
#include <unordered_map>

#include "kernel/bypasses.h"
#include "kernel/calling/client_pacer.h"
#include "kernel/calling/exchange.h"
#include "kernel/calling/light_use.h"
#include "kernel/calling/liveness.h"
#include "kernel/calling/resend_rounds.h"
#include "kernel/calling/server_news.h"
#include "kernel/calling/slot_table.h"
#include "kernel/channel_end.h"
#include "kernel/clock/clock_check.h"
#include "kernel/ranges/range_reader.h"
#include "kernel/secure/handshake.h"

namespace wick::kernel {

// What the client ends of one kernel share.
struct ClientState {
  Endpoint& endpoint;
  Bypasses& bypasses;
  ClockCheck& clock_check;
  uint64_t packets_per_key;
  std::optional<Label> label;  // If set, all its channels have this label. Otherwise each has its port's.
  std::unordered_map<ChannelId, ClientChannel*> channels = {};
  RetryBudget budget = {};
  ServiceTimes service_times = {};
  CommonDelay common_delay = {};
  ServerNews server_news{endpoint.tuning()};
  LightUse light_use = {};
};

class ClientChannel final : public ChannelEnd {
 public:
  // `on_change` runs when the answers below may have changed. It must not destroy the channel.
  ClientChannel(ClientState& state, std::unique_ptr<ClientHandshake> handshake, Address peer,
                std::optional<Address> via, Task on_change);
  ~ClientChannel() override;

  // The server that it goes through, if it is on a bypass.
  std::optional<Address> via() const { return via_; }
  bool open() const { return !handshake_ && !closed(); }
  bool suspect() const { return liveness_.suspect(); }
  // New calls need a new channel. Calls already on this one may yet get their replies.
  bool spent(Instant now) const;
  Duration silence() const { return liveness_.silence(); }
  std::optional<uint8_t> other_version() const { return server_.other_version; }
  uint64_t stamp() const { return server_.stamp; }
  ProtocolVersion version() const override { return server_.version; }
  LinkQueue link_queue() const { return link_queue_; }
  // As in `Ranges`.
  Instant takes_turns_until() const { return takes_turns_until_; }
  bool has_exchanges() const { return exchanges_.count > 0; }

  // Asks the server for a sign of life, and keeps asking for a while.
  void poke();
  // The same, when no call is waiting for the answer.
  void poke_gently();
  // A crowd is about to reach the server, so for a while nothing is repeated sooner than this.
  void expect_crowd(Duration patience, Instant now) { crowd_ = {patience, now + 2 * patience}; }
  // Pokes a silent server that another has named. If it was given up a while ago it is probably back, so the
  // probes start quickly again.
  void expect_return();
  // Probes now, and then as often as at first.
  void expect_at_once();
  // A server soon forgets a channel that has only sent a hello, so one that is opened for later must say
  // more.
  void confirm_when_open() { probes_.confirm_when_open = true; }
  // The gap between probes grows to this while they go unanswered.
  void set_longest_probe_gap(Duration gap) { probes_.longest_gap = gap; }

  bool on_welcome(std::string_view datagram);
  bool on_cookie(std::string_view datagram);
  void on_hint(PacketType type, uint8_t version);

  const ServerClock& server_clock() const { return server_.clock; }
  // Made on first use, since most channels read no ranges.
  RangeReader& ranges();

 private:
  friend class Exchange;
  using Stage = Exchange::Stage;
  using Life = Liveness::State;

  // What the server has told of itself.
  struct ServerFacts {
    uint64_t stamp = kNotDurable;
    Duration idle_life = Duration::max();
    ProtocolVersion version = 0;
    std::optional<uint8_t> other_version;
    TimeAtServer last_time_at_server;
    uint64_t answered_packet = 0;  // The newest packet that held a request which has had its reply.
    Instant last_chunk;            // When part of a large reply last arrived.
    Instant last_chunks_call;      // When the exchange that it answers began.
    ServerClock clock;
  };

  struct ExchangeCounts {
    size_t count = 0;
    size_t held = 0;
    size_t eager = 0;  // Those with the default keep-alive.
    Instant last_begun;
  };

  struct Probes {
    Duration longest_gap{};
    Instant next;
    Instant expected_since;
    Instant wanted_until;  // Until then `poke` wants probes, even if there are no exchanges.
    bool answer_wanted = false;
    bool hurried = false;
    bool confirm_when_open = false;
  };

  struct Crowd {
    Duration patience{};
    Instant until;
  };

  bool closed() const { return liveness_.state() == Life::gone; }
  const Tuning& tuning() const { return endpoint().tuning(); }

  void begin(Exchange& exchange, Instant called, Instant now);
  bool has_room_for(const Exchange& exchange) const;
  void release_soon();
  void release(Instant now);
  void launch(Exchange& exchange, Instant now);
  void transmit(Exchange& exchange, Instant now);
  Duration patience(Instant now) const;
  Duration time_until_lost(Instant now) const;
  Duration time_for_reply(const Exchange& exchange, Instant now) const;
  void resend_overdue(Instant now);
  void retry(Exchange& exchange, Instant now);

  void on_packet(const Timestamps& packet) override;
  void note_round_trip(Duration took);
  void on_frame(const Frame& frame) override;
  void on_gap() override;
  void on_round_trip(Duration sample) override;
  void on_probe(size_t datagram) override;
  void on_ack(const Ack& ack) override;
  void on_reply(Exchange& exchange, std::string_view bytes, const Bytes* owner);
  Duration time_for_answer(Instant now) const override;
  void on_queued(Duration wait);
  void on_close(const Frame& frame);
  void move_to(Exchange& exchange, Stage stage);
  void abandon(Exchange& exchange);
  Instant last_progress_of(const Exchange& exchange) const;
  void finish(Exchange& exchange, Result<Message> result);
  void finish_unanswered(Exchange& exchange);

  void on_sign_of_life();
  void expect_answer(Instant due);
  void resume_watch(Instant now);
  void check_timer() const;
  void wake_by(Instant when);
  void on_timer();
  void probe(Instant now);
  Duration probe_gap(Instant now) const;
  Instant keep_alive_at() const;
  void close();

  ClientState& state_;
  std::optional<Address> via_;
  std::unique_ptr<ClientHandshake> handshake_;  // It is null once the welcome has arrived.
  Instant opened_at_ = kNever;
  Task on_change_;
  ServerFacts server_;
  Liveness liveness_;
  Probes probes_;
  Crowd crowd_;

  ExchangeCounts exchanges_;
  SlotTable slots_;
  ClientPacer pacer_;
  List<Exchange> asking_;
  ResendRounds rounds_;
  LinkQueue link_queue_;
  Instant takes_turns_until_ = Instant::min();
  std::unique_ptr<RangeReader> ranges_;

  Instant timer_at_ = kNever;
  Timer timer_;
};

}  // namespace wick::kernel
