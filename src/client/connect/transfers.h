// An operation whose length has no bound cannot have one timeout, so there each step has it. This says which
// transfers those are.
#pragma once

#include "wick/session.h"

namespace wick {

inline constexpr uint64_t kShortTransfer = 4 << 20;

// The reverse of `Client::briefly`.
inline Client in_steps(Client client) {
  client.finish_by = kNever;
  return client;
}

inline Client for_transfer(const Client& brief, uint64_t size) {
  return size <= kShortTransfer ? brief : in_steps(brief);
}

}  // namespace wick
