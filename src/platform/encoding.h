// Hex for people, and big-endian integers for keys (where byte order is then numeric order) and headers.
#pragma once

#include <bit>
#include <concepts>
#include <cstdint>
#include <cstring>
#include <optional>
#include <span>
#include <string>
#include <string_view>

namespace wick {

// Lower case.
std::string to_hex(std::string_view bytes);
// Takes either case. Nothing if the text is not whole pairs of hex digits.
std::optional<std::string> from_hex(std::string_view text);

inline std::span<const uint8_t> as_octets(std::string_view text) {
  return {reinterpret_cast<const uint8_t*>(text.data()), text.size()};
}

template <std::unsigned_integral Integer>
void put_big_endian(void* out, Integer value) {
  if constexpr (std::endian::native == std::endian::little) value = std::byteswap(value);
  std::memcpy(out, &value, sizeof value);
}

template <std::unsigned_integral Integer>
Integer get_big_endian(const void* in) {
  Integer value;
  std::memcpy(&value, in, sizeof value);
  return std::endian::native == std::endian::little ? std::byteswap(value) : value;
}

template <std::unsigned_integral Integer>
void append_big_endian(std::string& out, Integer value) {
  out.resize(out.size() + sizeof value);
  put_big_endian(out.data() + out.size() - sizeof value, value);
}

template <std::unsigned_integral Integer>
std::string big_endian(Integer value) {
  std::string out;
  append_big_endian(out, value);
  return out;
}

// Removes an integer from the front of `in`. Nothing, and `in` untouched, if it is too short.
template <std::unsigned_integral Integer>
std::optional<Integer> take_big_endian(std::string_view& in) {
  if (in.size() < sizeof(Integer)) return std::nullopt;
  const auto value = get_big_endian<Integer>(in.data());
  in.remove_prefix(sizeof(Integer));
  return value;
}

// The least key after all that start with `prefix`, which must have a byte other than 0xff.
std::string prefix_end(std::string_view prefix);

}  // namespace wick
