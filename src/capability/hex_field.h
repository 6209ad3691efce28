// Reads a field of a capability's text form: lower case only, so that each capability has one spelling.
#pragma once

#include <sodium.h>

#include <cstdint>
#include <span>
#include <string_view>

namespace wick {

inline bool read_hex_field(std::string_view text, std::span<uint8_t> out) {
  return text.size() == 2 * out.size() &&
         text.find_first_not_of("0123456789abcdef") == std::string_view::npos &&
         sodium_hex2bin(out.data(), out.size(), text.data(), text.size(), nullptr, nullptr, nullptr) == 0;
}

}  // namespace wick
