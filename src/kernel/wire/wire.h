// Reading and writing fixed-layout fields. Numbers are big-endian.
#pragma once

#include <concepts>
#include <cstdint>
#include <cstring>
#include <string_view>

#include "platform/encoding.h"

namespace wick::kernel {

// Reading past the end gives zeros and clears `ok`, so a decoder checks once, when it is done.
class Reader {
 public:
  explicit Reader(std::string_view bytes) : rest_(bytes) {}

  template <std::unsigned_integral Number>
  Number number() {
    const std::string_view field = bytes(sizeof(Number));
    return field.empty() ? 0 : get_big_endian<Number>(field.data());
  }

  std::string_view bytes(size_t size) {
    if (size > rest_.size()) {
      ok_ = false;
      return rest_ = {};
    }
    const std::string_view field = rest_.substr(0, size);
    rest_.remove_prefix(size);
    return field;
  }

  std::string_view rest() const { return rest_; }
  bool ok() const { return ok_; }

 private:
  std::string_view rest_;
  bool ok_ = true;
};

// The caller provides the room.
class Writer {
 public:
  explicit Writer(void* out) : next_(static_cast<char*>(out)) {}

  template <std::unsigned_integral Number>
  Writer& number(Number value) {
    put_big_endian(skip(sizeof value), value);
    return *this;
  }

  Writer& bytes(std::string_view field) {
    if (!field.empty()) std::memcpy(skip(field.size()), field.data(), field.size());
    return *this;
  }

  void zeros(size_t size) { std::memset(skip(size), 0, size); }

  // Returns the start of what was skipped.
  char* skip(size_t size) { return (next_ += size) - size; }
  char* position() const { return next_; }

 private:
  char* next_;
};

}  // namespace wick::kernel
