// A group that has gone on without a server may have gone back in time, to before it gave out numbers that
// clients and other groups still hold. So its leader then skips a billion or more. A service adds the total
// to any counter or log index that must never repeat.
#pragma once

#include "replica/group.h"

namespace wick {

inline constexpr std::string_view kSkippedNumbersKey = "+";  // No machine has keys that begin with it.

// It changes only with the first entry of a leader's term.
inline uint64_t skipped_numbers(View& view) { return number_at(view, kSkippedNumbersKey); }

inline Result<uint64_t> skipped_numbers(Group& group) {
  return group.query([](View& view) -> Result<uint64_t> { return skipped_numbers(view); });
}

// A lost revocation has given out a capability that no later one may repeat. The leader puts `skipped` in the
// command, so that older commands replay as they ran.
constexpr uint64_t next_generation(uint64_t generation, uint64_t skipped) { return generation + 1 + skipped; }

// The same total for things of which there are few. Each skip raises it by a thousand or more.
constexpr uint64_t in_small_steps(uint64_t skipped) { return skipped >> 20; }

}  // namespace wick
