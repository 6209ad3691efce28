// The client's end of a channel: it opens the channel, carries attempts, and judges the server's health.
//
// A small request is sent again until the server answers it, with the reply or with `working`. After that the
// server repairs the reply, and one slow ping for the whole channel is all that long calls cost. Silence is
// counted only while an answer is due and this process is running.
#pragma once

#include <memory>
#include <optional>
#include <unordered_map>
#include <vector>

#include "kernel/assembly.h"
#include "kernel/handshake.h"
#include "kernel/link.h"
#include "kernel/throttle.h"
#include "wick/threads.h"

namespace wick::kernel {

class ClientChannel;

// What the client ends of one kernel share.
struct ClientState {
  Host& host;
  uint64_t packets_per_key;
  std::unordered_map<ChannelId, ClientChannel*> channels = {};
  RetryBudget budget = {};
  ServiceTimes service_times = {};
};

// One copy of a call on one channel. It runs there at most once. Destroying it abandons the copy.
class Attempt : public ListHook {
 public:
  // The request's body and bulk must outlive the attempt. `ended` is notified when there is a result.
  Attempt(std::shared_ptr<ClientChannel> channel, Operation operation, const Encoded& request,
          const CallOptions& options, Signal& ended, Instant now);
  Attempt(const Attempt&) = delete;
  Attempt& operator=(const Attempt&) = delete;
  ~Attempt();

  ClientChannel& channel() const { return *channel_; }
  // Only once there is a result.
  std::shared_ptr<ClientChannel> release_channel() { return std::move(channel_); }
  // The reply; or, if the channel was lost first, `not_here` when the copy cannot have run and
  // `outcome_unknown` when it can.
  std::optional<Result<Message>>& result() { return result_; }
  // Stops waiting, with a result as if the channel had been lost.
  void abandon();

 private:
  friend class ClientChannel;

  bool launched() const { return launched_at_ != kNever; }

  std::shared_ptr<ClientChannel> channel_;
  Operation operation_;
  Encoded request_;
  Instant deadline_;
  std::optional<Duration> keep_alive_;
  Signal& ended_;
  Ticket ticket_;
  unsigned retries_ = 0;
  uint64_t packet_ = 0;           // That the request last went in.
  Instant launched_at_ = kNever;  // Until then it is held, and has no ticket.
  Instant sent_at_;
  Instant retry_at_;
  std::unique_ptr<Assembly> assembly_;
  std::optional<Result<Message>> result_;
};

class ClientChannel final : public Link {
 public:
  // `on_change` runs when the answers below may have changed. It must not destroy the channel.
  ClientChannel(ClientState& state, std::unique_ptr<Greeting> greeting, Address peer, Task on_change);
  ~ClientChannel() override;

  bool open() const { return !greeting_ && !closed_; }
  // An answer is long overdue, or a hint says that none will come.
  bool suspect() const { return suspect_; }
  // New calls need a new channel. Calls already on this one may yet get their replies.
  bool spent(Instant now) const;
  Duration silence() const { return silence_; }
  std::optional<uint8_t> other_version() const { return other_version_; }
  uint64_t stamp() const { return stamp_; }
  bool has_attempts() const { return attempts_ > 0; }

  // Asks the server for a sign of life, and keeps asking for a while.
  void poke();

  bool on_welcome(std::string_view datagram);
  bool on_cookie(std::string_view datagram);
  void on_hint(PacketType type, uint8_t version);

 private:
  friend class Attempt;

  struct Slot {
    uint32_t sequence = 0;
    Attempt* attempt = nullptr;
  };

  // In client_channel.cc: attempts.
  void take_slot(Attempt& attempt);
  void finish(Attempt& attempt, Result<Message> result);
  void finish_unanswered(Attempt& attempt);
  void on_frame(const Frame& frame) override;
  void on_reply(Attempt& attempt, std::string_view bytes, const Bytes* owner);
  void on_close(const Frame& frame);
  bool has_free_slot() const { return !free_slots_.empty() || slots_.size() < kMaxSlots; }

  // In client_sending.cc: when requests go.
  void begin(Attempt& attempt, Instant now);
  bool has_held() const { return !held_.empty() || !hurried_.empty(); }
  bool has_room() const;
  Instant opens_at() const;
  void release_soon();
  void release(Instant now);
  void launch(Attempt& attempt, Instant now);
  void stop_asking(Attempt& attempt);
  void transmit(Attempt& attempt, Instant now);
  Duration backed_off(Duration first, unsigned doublings) const;
  void resend_overdue(Instant now);
  void on_answer(Instant now);
  void retry(Attempt& attempt, Instant now);
  bool may_retry_unbudgeted(const Attempt& attempt, Instant now);

  // In client_health.cc: the timer, and the judgement of silence.
  void on_packet(bool answers) override;
  void on_gap() override;
  void on_ack(const Ack& ack) override;
  void expect_answer(Instant due);
  void wake_by(Instant when);
  void on_timer();
  void count_silence(Instant until, Instant now);
  void probe(Instant now);
  Duration probe_gap(Instant now) const;
  Instant keep_alive_at() const;
  void become_suspect();
  void close();

  ClientState& state_;
  std::unique_ptr<Greeting> greeting_;
  Task on_change_;
  uint64_t stamp_ = kNotDurable;
  Duration queueing_{};  // How long the last call waited at the server for a thread.
  Duration idle_life_ = Duration::max();

  std::vector<Slot> slots_;
  std::vector<uint16_t> free_slots_;
  List<Attempt> held_;
  List<Attempt> hurried_;  // Also held, but too near their deadlines to go ahead of the others.
  List<Attempt> unanswered_;
  size_t in_flight_ = 0;  // The length of `unanswered_`.
  size_t attempts_ = 0;
  uint64_t attempts_begun_ = 0;
  size_t eager_attempts_ = 0;  // Those with the default keep-alive.
  Instant last_begun_;
  Instant hold_until_;
  Throttle throttle_;
  uint64_t answered_packet_ = 0;  // The newest that held a request which has had its reply.
  unsigned unheard_rounds_ = 0;
  Instant next_resend_;
  Instant last_unbudgeted_;
  Instant next_unbudgeted_;

  bool awaiting_answer_ = false;
  bool suspect_ = false;
  bool disowned_ = false;  // The server is said not to know this channel.
  bool closed_ = false;
  bool change_awaited_ = false;
  std::optional<uint8_t> other_version_;
  Duration silence_{};
  Instant silence_counted_to_;
  Instant next_probe_;
  Instant last_answer_;
  Instant wanted_until_;
  Instant timer_at_ = kNever;
  Timer timer_;
};

}  // namespace wick::kernel
