// The layout of datagrams, and of the frames inside sealed ones. docs/internals/kernel.md has the tables.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string_view>
#include <utility>

#include "kernel/bulk/parity.h"
#include "kernel/wire/wire.h"
#include "platform/socket.h"
#include "wick/version.h"

namespace wick::kernel {

using ChannelId = uint64_t;
using Cookie = uint64_t;

// Every datagram begins with its type and its channel. In `hello` and the hints, a version comes next.
// Hellos, welcomes and hints have the same layout in all versions from 4 on.
enum class PacketType : uint8_t {
  hello = 1,
  welcome = 2,
  to_server = 3,
  to_client = 4,
  // Hints. Anyone can forge them, so they only ever make a client probe or look elsewhere.
  other_version = 5,
  no_such_port = 6,
  no_such_channel = 7,
  // A server that is flooded with hellos sends this. The client must send its hello again, followed by the
  // cookie.
  cookie = 8,
  // A hint from a server that has moved. In place of a channel it has a token that the client gave it.
  beckon = 9,
};

// The high bits of a packet's type are for detours between servers. See kernel/detours.h.
inline constexpr uint8_t kPassOn = 0x80;    // The label names the peer that it is for.
inline constexpr uint8_t kPassedOn = 0x40;  // The label names the peer that it is from.
inline constexpr uint8_t kUnheard = 0x20;   // The sender gets nothing straight from the receiver.
inline constexpr uint8_t kTypeBits = 0x1f;
// The first two together mark a packet on a bypass. See kernel/bypasses.h.
inline constexpr uint8_t kBypass = kPassOn | kPassedOn;
inline constexpr uint8_t kSecondLeg = 0x20;
constexpr bool is_on_bypass(uint8_t type) { return (type & kBypass) == kBypass; }

inline constexpr size_t kPrefixSize = 1 + sizeof(ChannelId);
inline constexpr size_t kHintSize = kPrefixSize + 1;
inline constexpr size_t kCookiePacketSize = kPrefixSize + sizeof(Cookie);
inline constexpr size_t kHelloSize = 144;
inline constexpr size_t kTagSize = 16;
inline constexpr size_t kSealedHeaderSize = kPrefixSize + 8;
// The frames follow the header and two timestamps.
inline constexpr size_t kFramesOffset = kSealedHeaderSize + 8;
inline constexpr size_t kMaxFrames = kSafeDatagram - kFramesOffset - kTagSize;

struct Prefix {
  PacketType type{};
  ChannelId channel = 0;
};

// Nothing if the datagram is shorter than the shortest packet.
std::optional<Prefix> read_prefix(std::string_view datagram);
Writer write_prefix(void* out, PacketType type, ChannelId channel);

// Names a call within its channel. A slot holds one call at a time, and its sequence only rises.
struct Ticket {
  uint16_t slot = 0;
  uint32_t sequence = 0;

  bool operator==(const Ticket&) const = default;
};

inline constexpr size_t kMaxSlots = 16384;

// A zero, or any other byte that begins no frame, ends the packet.
enum class FrameType : uint8_t {
  message = 1,     // A whole request or reply. The client's timer repairs its loss.
  chunk = 2,       // Part of one. Its sender repairs its loss.
  last_chunk = 3,  // The same, at the end of a burst: acknowledge it at once.
  ack = 4,
  working = 5,  // The server has the request, and will send the reply as chunks.
  cancel = 6,
  ping = 7,
  pong = 8,
  close = 9,
  parity = 10,  // See kernel/bulk/parity.h.
  last_parity = 11,
  fits = 12,  // A probe of this size has arrived.
  // See kernel/ranges/range_frames.h. The first three come from the reader.
  ask = 13,
  inquiry = 14,
  try_size = 15,
  cell = 16,
  settled = 17,
  refused = 18,
  forgo = 19,  // From the reader.
  // See kernel/link/link_window.h.
  tracer = 20,
  receipt = 21,
  queued = 22,  // The server's link is full, and bulk waits this long for each turn.
  // See kernel/serving/intake.h. The first and the last come from the client.
  want = 23,
  free = 24,
  turn = 25,
  turn_tracer = 26,
  turn_receipt = 27,
};

// For the frames from `forgo` on, and for a welcome's invitation.
inline constexpr ProtocolVersion kFirstVersionWithTurns = 7;

inline constexpr size_t kTicketFrameSize = 7;
inline constexpr size_t kMessageHeaderSize = kTicketFrameSize + 2;
inline constexpr size_t kChunkHeaderSize = kTicketFrameSize + 10;
inline constexpr size_t kMaxWholeMessage = kMaxFrames - kMessageHeaderSize;
// The largest chunk that every path carries, and what a datagram has besides.
inline constexpr size_t kChunkSize = kMaxFrames - kChunkHeaderSize;
inline constexpr size_t kChunkOverhead = kSafeDatagram - kChunkSize;
inline constexpr size_t kMaxSizeWithParity = 1 << 20;
inline constexpr size_t kCloseHeaderSize = 7;
inline constexpr size_t kQueuedSize = 5;
// A client is granted no more than this beyond what it last knew of, so one that has gone wastes few turns.
inline constexpr size_t kMostWanted = 2 << 20;
// About what an idle channel sends before its first acknowledgement.
inline constexpr size_t kLargestOpening = 1 << 20;

// Probes of a path's size have numbers of their own, so that one which is too large leaves no gap.
inline constexpr uint64_t kFirstProbe = uint64_t{1} << 63;

// Which recent packets have arrived. The last word of the bitmap is the one that holds `newest`.
struct Ack {
  static constexpr size_t kWords = 5;
  static constexpr size_t kFrameSize = 1 + 8 + 8 * kWords;

  uint64_t newest = 0;
  std::array<uint64_t, kWords> words{};

  bool covers(uint64_t packet) const {
    const uint64_t age = newest / 64 - packet / 64;
    return age < kWords && (words[kWords - 1 - age] >> packet % 64 & 1) != 0;
  }
  bool covers_any(uint64_t first, uint64_t end) const {
    if (newest < end) return newest >= first;
    while (first < end && !covers(first)) ++first;
    return first < end;
  }
  // Neither this acknowledgement nor a later one can tell of the packet.
  bool has_passed(uint64_t packet) const { return packet / 64 + kWords <= newest / 64; }
};

// Each type uses some of the fields.
struct Frame {
  FrameType type{};
  Ticket ticket;  // In `close`, the slot is the first that `data` describes.
  // Chunks and parity: the size of the whole message. `close`: the number of slots. `fits`: the probe's size.
  // Tracers and receipts: the serial. `free`: the opening.
  uint32_t total = 0;
  uint32_t offset = 0;  // For parity, that of the second cell.
  // Of parity: its row times the number of stripes, plus its stripe. Of a tracer: the packets of the burst
  // that it follows. Of a receipt: the percentage of those that were missing.
  uint32_t index = 0;
  uint64_t stamp = 0;
  uint64_t granted = 0;   // In `want`: the last position that the client has been given.
  uint64_t position = 0;  // `want`: the one that it asks for. `turn`: the one that it is given.
  Duration wait{};        // Receipts: in the socket. `queued` and `turn`: for a turn.
  std::string_view data;
  Ack ack;

  bool is_parity() const { return type == FrameType::parity || type == FrameType::last_parity; }
  bool is_bulk() const { return type == FrameType::chunk || type == FrameType::last_chunk || is_parity(); }
  bool is_from_reader() const {
    return (type >= FrameType::ask && type <= FrameType::try_size) || type == FrameType::forgo;
  }
  bool is_for_reader() const { return type >= FrameType::cell && type <= FrameType::refused; }
  Grid grid() const { return {total, static_cast<uint32_t>(data.size()), offset}; }
};

// False if the frame is malformed. A chunk that passes lies within its message.
bool read_frame(Reader& reader, Frame& frame);

inline Writer& write_type(Writer& out, FrameType type) { return out.number(std::to_underlying(type)); }

inline Writer& write_ticket(Writer& out, FrameType type, Ticket ticket) {
  return write_type(out, type).number(ticket.slot).number(ticket.sequence);
}

}  // namespace wick::kernel
