// How many bytes of bulk a machine may have on their way out, over all its channels.
//
// Now and then a burst is followed by a *tracer*, which its receiver answers with a *receipt*. The way out is
// one queue, so any receipt shows that all earlier bytes have left it, whomever they were for. So a slow or
// dead receiver holds nobody up, and a link that stalls stops the sender. Once each round trip,
//
//   window = the best recent (load / round trip) x (9/8 of the empty link's round trip + a queue allowance)
//
// A round trip is the lower quartile of a round's, since the machine's own queue delays every tracer. The
// empty link's is measured in *drains*, which send half of what it can carry. Those also show the path's own
// loss, and more loss than that means a queue that is too short to show as delay.
//
// That is the *tight* window. While the link has room, a *loose* one only bounds what a sudden load can put
// in the queue: twice what the link has lately carried without delay. Lasting delay or loss makes it tight.
#pragma once

#include <array>
#include <optional>
#include <vector>

#include "kernel/wire/packet.h"
#include "wick/time.h"

namespace wick::kernel {

struct Receipt {
  ChannelId channel = 0;
  uint32_t serial = 0;
  Duration waited{};   // How long the tracer lay in its receiver's socket, and the receipt in ours.
  Duration path{};     // The channel's shortest round trip of the last seconds.
  double arrived = 1;  // The share of the burst that the tracer followed.
};

class LinkWindow {
 public:
  // The tight window starts from so many bytes, until it has measured the link.
  explicit LinkWindow(int64_t first) : window_(first) {}

  bool is_tight() const { return is_tight_; }
  void tighten();
  // The link is full, and has carried `bytes` in `time`. `path` is its round trip when it is empty.
  void on_full(int64_t bytes, Duration time, Duration path);
  void keep_under(int64_t bytes);
  void loosen();
  // For a few times a second. A loose window that is hardly used forgets what the link carried before.
  void age();

  // The bytes that may be sent now, which can be fewer than none.
  int64_t room(Instant now) const;
  Duration round_trip() const { return round_trip_; }
  int64_t size() const { return window_; }
  int64_t limit() const { return limit_; }
  // Whether the load is less than half a window too much.
  bool has_headroom() const { return load() < window_ * 3 / 2; }
  // No receipt has come for the last tries, so the next should be small.
  bool is_stalled() const { return tries_ > 1; }
  // When there will be room, even if no receipt comes.
  Instant next_room() const;
  // How long the link takes over so many bytes while it is full.
  Duration time_for(int64_t bytes) const;

  // Somebody has had to wait.
  void on_held() { held_in_round_ = true; }
  // Each gives the serial of a tracer, if one should go before the next burst, or after this one.
  std::optional<uint32_t> before_burst(ChannelId channel, Instant now);
  std::optional<uint32_t> on_sent(ChannelId channel, size_t bytes, Instant now);
  // For a sender that has just had to wait. A tracer with no burst, a *probe*, shows in its own round trip
  // whether the queue is this machine's, or only that of a slow or distant receiver.
  std::optional<uint32_t> probe(ChannelId channel, Duration path, Instant now);
  // A lone channel's bytes need no tracer, but may still be in the queue when a second begins.
  void on_untraced(size_t bytes);
  void on_receipt(const Receipt& receipt, Instant now);

 private:
  static constexpr int64_t kFirstDrain = 64 << 10;
  // A whole opening goes at once.
  static constexpr int64_t kFirstLoose = kLargestOpening + kMaxBurstBytes;
  static constexpr int64_t kLargestWindow = 32 << 20;
  static constexpr uint32_t kRemembered = 256;

  struct Tracer {
    ChannelId channel = 0;
    int64_t position = 0;  // The bytes that had been sent before it.
    int64_t load = 0;
    Instant sent_at;
    bool is_of_drain = false;
    bool is_probe = false;
    bool has_returned = false;
    double arrived = 0;  // As its receipt says.
  };
  struct Sample {
    Duration round_trip;
    int64_t load = 0;
    double arrived = 1;
    Duration path{};
  };
  // While the window is loose, receipts have kept being late or telling of heavy loss.
  struct Trouble {
    Instant since;
    Instant last;
    Duration path;
  };
  enum class Drain : uint8_t { over, sending, awaited };

  int64_t load() const { return sent_ - confirmed_; }
  Tracer& tracer(uint32_t serial) { return tracers_[serial % kRemembered]; }
  // After so long without a receipt, one more burst may go, as a *try*.
  Instant next_try() const;
  uint32_t trace(ChannelId channel, bool is_of_drain, Instant now);
  // Among those of the nearest receivers. It has the shortest of their paths.
  static Sample lower_quartile(std::vector<Sample> samples);
  // The empty link's round trip to a receiver at that distance.
  Duration empty_at(Duration path) const;
  bool is_late(Duration round_trip, Duration path) const;
  void on_probed(const Sample& sample, const Tracer& before);
  static double sum_arrived(const std::vector<Sample>& samples);
  void watch(const Sample& sample, bool is_probe, int64_t left, Instant now);
  void end_round();
  void begin_drain();
  void end_drain();
  void judge_loss(uint32_t returned);

  bool is_tight_ = false;
  int64_t window_;  // The tight one.
  // While tight, it is the window, except in a drain and while catching up with a rise.
  int64_t limit_ = kFirstLoose;
  std::optional<Trouble> trouble_;
  Instant watched_at_;
  int64_t aged_at_ = 0;  // The bytes that had been sent by then.
  int64_t sent_ = 0;
  int64_t confirmed_ = 0;
  int64_t traced_ = 0;
  int64_t untraced_to_ = 0;      // The last of a lone channel's bytes.
  std::vector<Tracer> tracers_;  // The latest, by serial. Most kernels never need them.
  uint32_t next_serial_ = 0;
  Instant last_progress_;
  unsigned tries_ = 0;  // Since the last receipt.

  int64_t round_ends_at_ = 0;
  std::vector<Sample> samples_;
  uint32_t newest_returned_ = 0;
  uint32_t round_began_with_ = 0;  // That serial, then.
  double returned_share_ = 1;      // Of the latest rounds' tracers.
  bool held_in_round_ = false;
  bool held_in_last_round_ = false;
  Duration round_trip_ = 2ms;
  Duration path_{};  // Of the receivers that it is to.
  // What the latest rounds called for. The largest counts: after a stall, a smaller window would only leave
  // the link idle.
  std::array<int64_t, 12> aims_{};
  size_t rounds_ = 0;
  bool is_starting_ = false;  // It has met no queue since it became tight.
  unsigned slow_rounds_ = 0;  // In a row.

  Drain drain_ = Drain::over;
  unsigned drain_tracers_ = 0;
  int64_t drained_at_ = 0;
  std::vector<Sample> drain_samples_;
  int rounds_until_drain_ = 0;
  bool is_second_opinion_ = false;
  std::optional<std::array<Duration, 3>> empty_round_trips_;  // Those of the latest drains.
  Duration empty_round_trip_{};
  Duration empty_path_{};  // The distance at which that was measured.

  uint32_t judged_ = 0;  // The first tracer whose fate has not been counted.
  double own_loss_ = 0;
  double drains_ = 0;
  // After an overflow the window stays under the ceiling, which rises by ever larger steps.
  int64_t ceiling_ = kLargestWindow;
  double ceiling_step_ = 0;
  Instant paced_until_;  // Meanwhile, bursts are also spread over the round.
};

}  // namespace wick::kernel
