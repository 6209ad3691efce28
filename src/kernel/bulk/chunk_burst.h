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

  // Keeps the bytes alive for `add` to refer to.
  void hold(const Bytes& bulk);
  // The packet is `lead` and then `bulk`. Any packet but the last is padded to full size.
  void add(uint64_t number, std::string_view lead, std::string_view bulk, size_t copies);

  size_t packets() const { return count_; }
  size_t size() const;
  // Needs `size` bytes of room.
  void write(uint8_t* out) const;

 private:
  struct Packet {
    uint64_t number = 0;
    size_t lead_size = 0;
    std::string_view bulk;
    size_t copies = 0;
  };

  std::shared_ptr<const Cipher> sealer_;
  std::vector<Bytes> held_;
  std::string leads_;
  std::vector<Packet> packets_;
  size_t count_ = 0;
};

}  // namespace wick::kernel
