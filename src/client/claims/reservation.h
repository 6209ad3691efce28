// A reservation is a claim on a name, which makes others' exclusive creates of that name fail.
#pragma once

#include <functional>

#include "wick/names.h"

namespace wick {

// As `Names::reserve`, for a directory and one name. With `on_recall`, others' lookups of the name also wait
// while that runs, on a thread of its own. So the holder may treat the name as made before it is committed.
// `part_of` is as in `ClaimTerms`.
Result<std::unique_ptr<Reservation>> reserve_name(const Client& client, const Target& target,
                                                  std::function<void()> on_recall, uint64_t part_of = 0);

}  // namespace wick
