#include "kernel/bulk/chunk_burst.h"

#include "kernel/bulk/warm.h"

namespace wick::kernel {

void ChunkBurst::add(std::string_view lead, std::string_view bulk, const Bytes& owner) {
  if (!bulk.empty() && (held_.empty() || held_.back().data() != owner.data())) held_.push_back(owner);
  leads_ += lead;
  parts_.push_back({lead.size(), bulk});
  filled_ += lead.size() + bulk.size();
}

void ChunkBurst::end_packet(uint64_t number, size_t copies) {
  packets_.push_back({number, parts_.size(), copies});
  count_ += copies;
  last_size_ = std::exchange(filled_, 0) + kTagSize;
  datagram_size_ = std::max(datagram_size_, last_size_);
  if (copies > 1) last_size_ = datagram_size_;
}

void ChunkBurst::write(uint8_t* out) const {
  std::span room(out, size());
  Reader leads(leads_);
  size_t part = 0;
  for (const Packet& packet : packets_) {
    const std::span bytes = room.first(std::min(room.size(), datagram_size_) - kTagSize);
    Writer filling(bytes.data());
    for (; part < packet.parts_end; ++part)
      filling.bytes(leads.bytes(parts_[part].lead_size)).bytes(parts_[part].bulk);
    filling.zeros(view_of(bytes).end() - filling.position());
    if (part < parts_.size()) warm(parts_[part].bulk);
    sealer_->seal(packet.number, bytes.first(kSealedHeaderSize), bytes.subspan(kSealedHeaderSize));
    for (size_t copy = 1; copy < packet.copies; ++copy) {
      std::memcpy(&room[copy * datagram_size_], room.data(), datagram_size_);
    }
    room = room.subspan(std::min(room.size(), packet.copies * datagram_size_));
  }
}

}  // namespace wick::kernel
