// The frames of the path for ranges. Each has its type, the size of the rest (2), and the fields below.
#pragma once

#include "kernel/ranges/ranges.h"
#include "kernel/wire/packet.h"

namespace wick::kernel {

inline constexpr size_t kRangeFrameLead = 3;
// So many asks may be unanswered on a channel.
inline constexpr size_t kMostOpenAsks = 256;

inline Writer& write_range_lead(Writer& out, FrameType type, size_t frame_size) {
  return write_type(out, type).number(static_cast<uint16_t>(frame_size - kRangeFrameLead));
}

struct Ask {
  static constexpr size_t kFrameSize = kRangeFrameLead + 11 + RangeQuery::kWireSize;
  static constexpr uint8_t kAwaited = 1;
  static constexpr uint8_t kLossy = 2;  // The answer should be followed by a packet that shows its loss.
  static constexpr uint8_t kWithParity = 4;

  uint32_t serial = 0;  // It rises with each ask of a channel.
  uint32_t read = 0;    // The reader's own number for the answer.
  uint16_t datagram = 0;
  uint8_t flags = 0;
  RangeQuery query;

  static std::optional<Ask> parse(Reader in) {
    Ask ask{in.number<uint32_t>(), in.number<uint32_t>(), in.number<uint16_t>(), in.number<uint8_t>(), {}};
    const std::optional<RangeQuery> query = RangeQuery::read(in);
    if (!query || ask.serial == 0 || ask.datagram < kSafeDatagram || ask.datagram > kMaxDatagram)
      return std::nullopt;
    ask.query = *query;
    return ask;
  }
  void write(Writer out) const {
    write_range_lead(out, FrameType::ask, kFrameSize).number(serial).number(read).number(datagram);
    query.write(out.number(flags));
  }
};

// cell: serial (4), read (4), offset (4), bytes.
inline constexpr size_t kCellHeaderSize = kRangeFrameLead + 12;
// Parity comes before its answer, as cells from this offset on. See kernel/ranges/fold.h.
inline constexpr uint32_t kParityOffset = 1U << 31;
// settled: serial (4), and the earlier serials that are still being worked on (4 each). All the other asks up
// to that one have been answered, or never arrived.
inline constexpr size_t kSettledSize = kRangeFrameLead + 4;
static_assert(kSettledSize + kMostOpenAsks * sizeof(uint32_t) <= kMaxFrames);
// refused: read (4). inquiry: the newest serial (4), for a `settled`. try_size: a size (4), for a probe.
// forgo: the serial (4) of an ask that is no longer wanted.
inline constexpr size_t kNumberFrameSize = kRangeFrameLead + 4;

inline constexpr size_t kCellOverhead = kFramesOffset + kCellHeaderSize + kSettledSize + kTagSize;

}  // namespace wick::kernel
