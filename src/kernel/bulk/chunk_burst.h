// A run of packets that have been decided on and numbered, but not yet filled or sealed. That is most of the
// cost of sending, and it needs nothing from the loop, so the socket may have it done on another core.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "kernel/secure/cipher.h"
#include "kernel/wire/packet.h"
#include "wick/bytes.h"

namespace wick::kernel {

class ChunkBurst {
 public:
  explicit ChunkBurst(std::shared_ptr<const Cipher> sealer) : sealer_(std::move(sealer)) {}

  // Adds `lead` and then `bulk` to the next packet. `bulk` is not copied yet, and lies in `owner`.
  void add(std::string_view lead, std::string_view bulk, const Bytes& owner);
  void end_packet(uint64_t number, size_t copies);

  size_t packets() const { return count_; }
  // Any packet but the last is padded to the size of the largest.
  size_t datagram_size() const { return datagram_size_; }
  size_t last_size() const { return last_size_; }
  size_t size() const { return (count_ - 1) * datagram_size_ + last_size_; }
  // Needs `size` bytes of room.
  void write(uint8_t* out) const;

 private:
  struct Part {
    size_t lead_size = 0;
    std::string_view bulk;
  };
  struct Packet {
    uint64_t number = 0;
    size_t parts_end = 0;
    size_t copies = 0;
  };

  std::shared_ptr<const Cipher> sealer_;
  std::vector<Bytes> held_;
  std::string leads_;
  std::vector<Part> parts_;
  std::vector<Packet> packets_;
  size_t count_ = 0;
  size_t filled_ = 0;
  size_t datagram_size_ = 0;
  size_t last_size_ = 0;
};

}  // namespace wick::kernel
