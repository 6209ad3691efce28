// Two restores of one backup each skip a random count of numbers, and may still come to give out the same
// ones. So a new object's generation depends on that count, and no capability of one history opens an object
// of the other.
#pragma once

#include "protocol/gates.h"
#include "replica/skipped_numbers.h"

namespace wick {

// A skip has 30 random bits.
constexpr uint64_t first_generation(uint64_t skipped) { return (skipped % (uint64_t{1} << 30)) << 32; }
// A revocation adds to the lower half.
constexpr bool is_first_generation(uint64_t generation) { return static_cast<uint32_t>(generation) == 0; }

inline uint64_t first_generation(Transaction& transaction) {
  return is_open(Gate::first_generations, transaction.version())
             ? first_generation(skipped_numbers(transaction))
             : 0;
}

}  // namespace wick
