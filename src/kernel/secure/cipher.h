// AES-256-GCM with Noise's nonces: four zero bytes, then a counter that must never repeat under one key.
//
// All the libraries give the same bytes. Each is faster than the next, and runs on fewer CPUs.
#pragma once

#include <cstdint>
#include <memory>
#include <span>

#include "wick/capability.h"

namespace wick::kernel {

class Cipher {
 public:
  enum class Library : uint8_t { ipsec_mb, ipsec_mb_avx2, sodium, openssl };

  // Uses the first library from `best` on that this build and this CPU have.
  static std::unique_ptr<Cipher> create(const Secret& key, Library best = Library::ipsec_mb);
  virtual ~Cipher() = default;

  // Both work in place on `text`, which the tag follows. Several system threads may call them at once.
  virtual void seal(uint64_t counter, std::span<const uint8_t> associated, std::span<uint8_t> text) const = 0;
  [[nodiscard]] virtual bool open(uint64_t counter, std::span<const uint8_t> associated,
                                  std::span<uint8_t> text) const = 0;
};

}  // namespace wick::kernel
