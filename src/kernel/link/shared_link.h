// A machine's way out, or its way in, as all the loops of one kernel share it. Any of them may call at any
// time.
//
// Senders that wait for room go in the order of their *tags*, as in start-time fair queueing. A tag is the
// cost of what the sender has sent, but never much less than the tag now being served. So heavy senders get
// equal shares, and one that sends little goes first. Each loop keeps its own senders, and shows its first
// tag here.
#pragma once

#include <atomic>
#include <functional>
#include <mutex>
#include <vector>

#include "kernel/link/link_window.h"

namespace wick::kernel {

class SharedLink {
 public:
  enum class Way : uint8_t { out, in };
  using Tag = uint64_t;
  static constexpr Tag kNobody = UINT64_MAX;

  struct Turn {
    bool is_given = false;
    Instant ask_again_at = kNever;  // Unless a receipt or a call comes first.
  };

  explicit SharedLink(Way way);

  // Gives the loop's seat. `call` must make that loop ask for a turn soon, and runs on any other.
  size_t join(std::function<void()> call);
  void leave(size_t seat);

  Tag tag_in_service() const { return tag_in_service_.load(std::memory_order_relaxed); }
  // A sender that has been idle starts here, so that it may have a few turns before the next round.
  Tag least_tag() const { return tag_in_service() - kMostSaved; }
  // For the loop's first sender. `second` is the tag of the one behind it.
  Turn ask_for_turn(size_t seat, Tag first, Tag second, Instant now);
  // Whether a few packets may go out of turn.
  bool has_headroom();
  // The bytes that one turn should send.
  size_t turn_size() const { return turn_size_.load(std::memory_order_relaxed); }

  void count_waiting(int64_t change) { waiting_.fetch_add(change, std::memory_order_relaxed); }
  size_t waiting() const { return static_cast<size_t>(waiting_.load(std::memory_order_relaxed)); }
  // How long it will take until each sender that now waits has had a turn.
  Duration wait();
  Duration round_trip();

  // Counts the channel as sending. `period` is its own, and belongs to this class. Null counts none.
  bool is_crowded(uint32_t* period, Instant now);
  // Openings that have begun and have yet to arrive. A few whole ones at once make a crowd too.
  void expect(int64_t bytes, Instant now);
  void on_arrived(int64_t bytes);
  // Of all the bulk that comes in. Gives the total so far.
  int64_t count_carried(int64_t bytes) {
    return carried_.fetch_add(bytes, std::memory_order_relaxed) + bytes;
  }
  // The way in was full while it carried so little. Unless that is fast enough to take an opening in a
  // moment, even a lone sender then takes turns, until the link proves faster or has long had room.
  void on_full(int64_t carried, Duration took, Duration path, bool overflowed, Instant now);
  // Another server's round trip has taken so much longer than its path.
  void on_server_heard(Duration delay, Instant now);
  // Whether the link is slow, with no crowd.
  bool is_only_slow(Instant now);
  // For the channels that may begin to send without asking, and how much each of them may then send.
  void count_openers(int64_t change) { openers_.fetch_add(change, std::memory_order_relaxed); }
  size_t opening();

  // The next burst on the way out answers a request or an ask.
  void note_answer(Instant now);
  // As in `LinkWindow`.
  std::optional<uint32_t> probe(ChannelId channel, Duration path, Instant now);
  std::optional<uint32_t> before_burst(ChannelId channel, Instant now);
  std::optional<uint32_t> on_sent(ChannelId channel, uint32_t* period, size_t bytes, Instant now);
  void on_receipt(const Receipt& receipt, Instant now);

 private:
  static constexpr Tag kMostSaved = 512 << 10;

  struct Seat {
    std::function<void()> call;
    Tag first = kNobody;
    bool is_called = false;  // A turn is being kept for it.
  };

  // Calls the other loops that are due. True if this one is, before the room runs out.
  bool reaches(const Seat& own, Instant now);
  void count_channel(uint32_t* period, Instant now);

  bool is_bounded() const;
  void size_turns();

  const Way way_;
  std::atomic<Tag> tag_in_service_ = kMostSaved;
  std::atomic<size_t> turn_size_ = kMaxBurstBytes;
  std::atomic<int64_t> waiting_ = 0;
  std::atomic<int64_t> openers_ = 0;
  std::atomic<int64_t> carried_ = 0;

  std::mutex mutex_;
  std::vector<Seat> seats_;
  LinkWindow window_;
  int64_t usual_burst_ = 0;
  // The window is tight from when many channels send in one period, until nobody has waited for a while.
  Instant last_held_;
  uint32_t period_ = 1;
  uint32_t answers_until_ = 0;  // The first period for which answers no longer count as recent.
  Instant period_ends_;
  size_t channels_ = 0;
  size_t channels_before_ = 0;  // In the last period.
  int64_t expected_ = 0;
  Instant span_began_;           // While the link is slow, what it carries is counted in spans.
  int64_t carried_before_ = 0;   // This span.
  int64_t carried_in_span_ = 0;  // The last one.
  Instant server_was_prompt_ = Instant::min();
  Instant server_was_late_ = Instant::min();
  Instant slow_until_ = Instant::min();
};

}  // namespace wick::kernel
