#include "kernel/wire/packet.h"

#include <algorithm>

#include "kernel/wire/envelope.h"

namespace wick::kernel {
namespace {

bool read_ticket(Reader& reader, Ticket& ticket) {
  ticket.slot = reader.number<uint16_t>();
  ticket.sequence = reader.number<uint32_t>();
  return ticket.slot < kMaxSlots && ticket.sequence != 0;
}

void read_data(Reader& reader, Frame& frame) { frame.data = reader.bytes(reader.number<uint16_t>()); }

bool read_chunk(Reader& reader, Frame& frame) {
  frame.total = reader.number<uint32_t>();
  frame.offset = reader.number<uint32_t>();
  read_data(reader, frame);
  return frame.total <= kMaxEncodedSize && !frame.data.empty() &&
         frame.offset + frame.data.size() <= frame.total;
}

bool read_parity(Reader& reader, Frame& frame) {
  frame.total = reader.number<uint32_t>();
  frame.index = reader.number<uint16_t>();
  frame.offset = reader.number<uint16_t>();
  read_data(reader, frame);
  const Grid grid = frame.grid();
  return grid.total <= kMaxSizeWithParity && grid.stride >= kChunkSize && grid.stride < grid.total &&
         grid.first > 0 && grid.first <= grid.stride && frame.index < grid.rows() * grid.stripes();
}

bool read_fields(Reader& reader, Frame& frame) {
  switch (frame.type) {
    case FrameType::message:
      if (!read_ticket(reader, frame.ticket)) return false;
      read_data(reader, frame);
      return true;
    case FrameType::chunk:
    case FrameType::last_chunk:
      return read_ticket(reader, frame.ticket) && read_chunk(reader, frame);
    case FrameType::parity:
    case FrameType::last_parity:
      return read_ticket(reader, frame.ticket) && read_parity(reader, frame);
    case FrameType::fits:
      frame.total = reader.number<uint16_t>();
      return frame.total <= kMaxDatagram;
    case FrameType::ack:
      frame.ack.newest = reader.number<uint64_t>();
      for (uint64_t& word : frame.ack.words) word = reader.number<uint64_t>();
      return true;
    case FrameType::working:
    case FrameType::cancel:
      return read_ticket(reader, frame.ticket);
    case FrameType::ping:
      return true;
    case FrameType::pong:
      frame.stamp = reader.number<uint64_t>();
      return true;
    case FrameType::close:
      frame.total = reader.number<uint16_t>();
      frame.ticket = {reader.number<uint16_t>(), 0};
      read_data(reader, frame);
      return frame.data.size() % sizeof(uint32_t) == 0;
    case FrameType::ask:
    case FrameType::inquiry:
    case FrameType::try_size:
    case FrameType::cell:
    case FrameType::settled:
    case FrameType::refused:
    case FrameType::forgo:
      read_data(reader, frame);
      return true;
    case FrameType::want:
      frame.granted = reader.number<uint64_t>();
      frame.position = reader.number<uint64_t>();
      return true;
    case FrameType::turn:
      frame.position = reader.number<uint64_t>();
      frame.wait = reader.number<uint32_t>() * 1us;
      return true;
    case FrameType::free:
      frame.total = reader.number<uint32_t>();
      return true;
    case FrameType::tracer:
    case FrameType::turn_tracer:
      frame.total = reader.number<uint32_t>();
      frame.index = reader.number<uint8_t>();
      return true;
    case FrameType::receipt:
    case FrameType::turn_receipt:
      frame.total = reader.number<uint32_t>();
      frame.index = reader.number<uint8_t>();
      [[fallthrough]];
    case FrameType::queued:
      frame.wait = reader.number<uint32_t>() * 1us;
      return true;
  }
  return false;
}

}  // namespace

std::optional<Prefix> read_prefix(std::string_view datagram) {
  if (datagram.size() < kHintSize) return std::nullopt;
  Reader reader(datagram);
  return Prefix{PacketType{reader.number<uint8_t>()}, reader.number<ChannelId>()};
}

Writer write_prefix(void* out, PacketType type, ChannelId channel) {
  return Writer(out).number(std::to_underlying(type)).number(channel);
}

bool read_frame(Reader& reader, Frame& frame) {
  frame.type = FrameType{reader.number<uint8_t>()};
  return read_fields(reader, frame) && reader.ok();
}

}  // namespace wick::kernel
