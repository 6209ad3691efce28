// The server's side of a channel's ranges. It remembers an ask only while a handler is working on it.
//
// It sends no more than is asked for, and only where the handshake has shown the reader to be.
#pragma once

#include <functional>
#include <map>
#include <vector>

#include "kernel/channel_end.h"
#include "kernel/ranges/range_frames.h"

namespace wick::kernel {

class RangeAnswerer final : public Flushable {
 public:
  // Gives the bytes, an error, or nothing if `finish` will follow.
  using Find = std::function<std::optional<Result<RangeBytes>>(const Ask&)>;

  RangeAnswerer(ChannelEnd& channel, Find find) : channel_(channel), find_(std::move(find)) {}

  void on_packet() { asked_in_packet_ = 0; }
  void on_frame(const Frame& frame);
  void finish(uint32_t serial, const Result<Message>& reply);

 private:
  struct Answer {
    Ask ask;
    RangeBytes bytes;
    uint32_t offset = 0;
  };

  void on_ask(const Ask& ask);
  bool affords(size_t bytes);
  void answer(const Ask& ask, Result<RangeBytes> bytes);
  void flush() override;
  void send_cells();
  void add_settled();

  ChannelEnd& channel_;
  Find find_;
  uint32_t newest_ = 0;
  size_t asked_in_packet_ = 0;
  std::map<uint32_t, Ask> working_;  // By serial.
  std::vector<Answer> ready_;
  size_t ready_bytes_ = 0;
  bool owes_settled_ = false;
};

}  // namespace wick::kernel
