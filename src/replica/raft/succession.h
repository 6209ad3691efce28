// The order in which a group's voters campaign. Clients know it too, and keep a channel to the likely winner.
#pragma once

#include <utility>

#include "protocol/cluster.h"

namespace wick::replica {

// The lowest goes first. Each group has its own order, so that a dead server's groups spread over the others.
inline std::pair<bool, uint32_t> place_in_succession(GroupId group, ServerId voter, ServerId preferred) {
  return {voter != preferred, (voter * 0x9e3779b1U + group * 0x85ebca6bU) * 0xc2b2ae35U >> 16};
}

}  // namespace wick::replica
