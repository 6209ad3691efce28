// Where a socket is. An address only routes packets: ports say who is there.
#pragma once

#include <compare>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace wick {

struct Address {
  uint32_t ip = 0;  // IPv4, in host byte order.
  uint16_t udp_port = 0;

  // Reads `A.B.C.D:PORT`.
  static std::optional<Address> parse(std::string_view text);
  std::string text() const;
  std::string ip_text() const { return text().substr(0, text().find(':')); }

  // The form used in messages and as a hash key.
  uint64_t packed() const { return uint64_t{ip} << 16 | udp_port; }
  static Address unpack(uint64_t bits) {
    return {static_cast<uint32_t>(bits >> 16), static_cast<uint16_t>(bits)};
  }

  auto operator<=>(const Address&) const = default;
};

}  // namespace wick
