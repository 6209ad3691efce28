// The server's side of a channel's ranges. It remembers an ask only while that waits for a turn on the link
// or for a handler. The bytes are read when the turn has come, so a full link's backlog costs little memory.
//
// It sends no more than is asked for, and only where the handshake has shown the reader to be.
#pragma once

#include <functional>
#include <map>
#include <set>
#include <vector>

#include "kernel/channel_end.h"
#include "kernel/ranges/range_frames.h"

namespace wick::kernel {

class RangeAnswerer final : public Flushable {
 public:
  // Gives the bytes, an error, or nothing if `finish` will follow.
  using Find = std::function<std::optional<Result<RangeBytes>>(const Ask&)>;

  RangeAnswerer(ChannelEnd& channel, Find find);

  void on_packet() { asked_in_packet_ = 0; }
  void on_frame(const Frame& frame);
  void finish(uint32_t serial, const Result<Message>& reply);

 private:
  struct Answer {
    Ask ask;
    RangeBytes bytes;
    uint32_t offset = 0;
  };

  struct OpenAsk {
    Ask ask;
    std::optional<RangeBytes> bytes;  // From a handler, or what is left after a turn.
  };
  // Awaited reads and guesses take their turns apart, so that neither waits for the other's.
  struct Line {
    Line(RangeAnswerer& owner, LinkTurns::Cost cost);

    LinkTurns::Cost cost;
    std::set<uint32_t> serials;
    LinkTurns::Sender sender;
  };

  Line& line_of(const Ask& ask) { return (ask.flags & Ask::kAwaited) != 0 ? awaited_ : guesses_; }
  void on_ask(const Ask& ask);
  void forgo(uint32_t serial);
  bool affords(size_t bytes);
  void flush() override;
  void serve(Line& line);
  // Each of these five gives the bytes that it has added or sent.
  size_t take_turn(Line& line, bool has_waited);
  size_t answer(const Ask& ask, Result<RangeBytes> bytes);
  size_t answer_in_part(Line& line, OpenAsk& open, const RangeBytes& bytes, size_t size);
  size_t send_cells(std::optional<Duration> wait);
  size_t send_probes();
  // How long its asks wait for their next turn.
  Duration wait() const;
  void add_news();

  ChannelEnd& channel_;
  Find find_;
  uint32_t newest_ = 0;
  size_t asked_in_packet_ = 0;
  std::map<uint32_t, OpenAsk> open_;  // By serial. Those that are in no line are with a handler.
  Line awaited_{*this, LinkTurns::Cost::usual};
  Line guesses_{*this, LinkTurns::Cost::guess};
  std::vector<Answer> ready_;
  std::vector<size_t> probes_;  // The sizes that the reader wants tried.
  bool owes_settled_ = false;
  Instant told_until_;  // The reader expects no cell before then.
};

}  // namespace wick::kernel
