#include "kernel/bulk/chunk_burst.h"

#include "kernel/bulk/warm.h"

namespace wick::kernel {

void ChunkBurst::hold(const Bytes& bulk) {
  if (held_.empty() || held_.back().data() != bulk.data()) held_.push_back(bulk);
}

void ChunkBurst::add(uint64_t number, std::string_view lead, std::string_view bulk, size_t copies) {
  leads_ += lead;
  packets_.push_back({number, lead.size(), bulk, copies});
  count_ += copies;
}

size_t ChunkBurst::size() const {
  const Packet& last = packets_.back();
  const size_t last_size = last.copies > 1 ? kMaxDatagram : last.lead_size + last.bulk.size() + kTagSize;
  return (count_ - 1) * kMaxDatagram + last_size;
}

void ChunkBurst::write(uint8_t* out) const {
  std::span room(out, size());
  Reader leads(leads_);
  for (const Packet& packet : packets_) {
    const std::span bytes = room.first(std::min(room.size(), kMaxDatagram) - kTagSize);
    Writer(bytes.data())
        .bytes(leads.bytes(packet.lead_size))
        .bytes(packet.bulk)
        .zeros(bytes.size() - packet.lead_size - packet.bulk.size());
    if (&packet != &packets_.back()) warm((&packet + 1)->bulk);
    sealer_->seal(packet.number, bytes.first(kSealedHeaderSize), bytes.subspan(kSealedHeaderSize));
    for (size_t copy = 1; copy < packet.copies; ++copy) {
      std::memcpy(&room[copy * kMaxDatagram], room.data(), kMaxDatagram);
    }
    room = room.subspan(std::min(room.size(), packet.copies * kMaxDatagram));
  }
}

}  // namespace wick::kernel
