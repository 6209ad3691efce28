// The reader's side of a channel's ranges: what to ask for next, and what has been lost.
//
// Each byte that a read lacks is either *unasked*, or in one *flight*, which is an ask that may yet be
// answered. A flight ends with its last cell, or when the server says that it is settled. What it did not
// bring is then unasked again. Silence only ever sends an inquiry, so a slow server is never asked for
// anything twice.
#pragma once

#include <array>
#include <map>
#include <unordered_map>

#include "kernel/bulk/path_size.h"
#include "kernel/bulk/rate_control.h"
#include "kernel/channel_end.h"
#include "kernel/ranges/loss_judge.h"
#include "kernel/ranges/range_frames.h"
#include "kernel/ranges/span_set.h"
#include "wick/threads.h"

namespace wick::kernel {

class RangeReader {
 public:
  explicit RangeReader(ChannelEnd& channel);

  // As `Ranges::read_range`.
  Result<RangeBytes> read(const RangeRequest& request);
  // Ends all reads as `unavailable`.
  void give_up();

  void on_frame(const Frame& frame);
  void on_queued(Duration wait);
  void on_round_trip(Duration sample);
  // Whether it awaits cells, and too few for a queue of their own.
  bool is_lightly_loaded() const;
  void on_probe(size_t datagram) { path_.on_fits(datagram, channel_.now()); }

 private:
  // It is in a queue while it has unasked bytes.
  struct Read : ListHook {
    Read(Loop& loop, const RangeRequest& request, uint32_t number);

    void put(uint32_t offset, std::string_view bytes);
    // Of the head, and of the bulk.
    std::array<std::string_view, 2> parts_of(RangeSpan span) const;

    const RangeRequest& request;
    uint32_t number;
    std::shared_ptr<char[]> head;
    std::shared_ptr<char[]> bulk;
    SpanSet lacking;
    SpanSet unasked;
    size_t flights = 0;
    Instant progressed;
    std::optional<Code> outcome;  // `Code()` is success.
    Signal ended;
  };
  struct Flight {
    Read* read = nullptr;
    RangeSpan span;
    uint32_t arrived = 0;
    uint16_t datagram = 0;
    bool is_settled = false;
    bool is_in_window = true;                // Not once it is known to wait for a handler.
    Instant heard;                           // When it was asked for, or last brought a cell.
    std::optional<Instant> timed_from = {};  // When it was asked for, leaving out the server's time.
    Instant first_heard = {};
    Instant inquired_at = {};
    unsigned inquiries = 0;
    std::string parity = {};  // Empty unless it was asked for.
    SpanSet parity_lacking = {};
  };
  using Flights = std::map<uint32_t, Flight>;  // By serial.

  static constexpr double kFastLink = 1.25e9;

  void leave_window(Flight& flight);
  void pump_soon();
  void enqueue(Read& read, bool is_repair);
  void end(Read& read, Code outcome);
  List<Read>* next_queue();
  // Gives the bytes that it has asked for, from the one queue or else from both.
  size_t fill_window(List<Read>* only, size_t most_asked, Instant now);
  void pump();
  void ask(Read& read, RangeSpan span, size_t datagram, bool has_room, Instant now);
  void add_number_frame(FrameType type, uint32_t number);
  std::optional<Duration> take_echo();
  void on_cell(Reader in);
  void on_first_cell(Flight& flight);
  void on_parity(Flight& flight, uint64_t offset, std::string_view bytes);
  void rebuild(Flight& flight);
  void on_settled(Reader in);
  bool is_over(const Flight& flight) const;
  Flights::iterator land(Flights::iterator flight);
  void learn_from(uint32_t serial, const Flight& flight);
  Instant inquiry_time(const Flight& flight, Instant now) const;
  void inquire_by(Instant when);
  void inquire();

  ChannelEnd& channel_;
  RateControl rate_;
  LossJudge loss_;
  PathSize path_;

  std::unordered_map<uint32_t, Read*> reads_;  // By number.
  List<Read> awaited_;
  List<Read> guessed_;
  uint32_t last_read_ = 0;
  size_t awaited_in_a_row_ = 0;

  Flights flights_;
  uint32_t next_serial_ = 1;
  uint32_t shrunk_at_ = 0;         // The next serial when loss last made the window shrink.
  double link_speed_ = kFastLink;  // In bytes a second, by how closely an answer's cells follow each other.
  size_t load_ = 0;                // The bytes of the flights that are in the window.
  size_t guessed_load_ = 0;        // The part of that which nobody awaits.
  Instant next_ask_at_;
  Instant idle_at_;
  Instant last_cell_;
  Instant reordering_until_;
  uint64_t struck_by_ = 0;  // The last packet that has shown the loss of a whole flight.
  // A round trip that no cell has claimed, and its packet, as `packets_heard_` counts.
  std::pair<uint64_t, Duration> last_echo_;

  Instant quiet_until_;  // The server has said that its next cells may take until then.
  Instant inquiry_at_;   // While its timer runs.
  unsigned unanswered_ = 0;
  Instant silent_since_;
  Timer pump_timer_;
  Timer inquiry_timer_;
};

}  // namespace wick::kernel
