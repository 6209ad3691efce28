// A session whose servers lie: its kernel makes real calls, and spoils some of the replies.
#pragma once

#include <memory>

#include "fuzz/messages.h"
#include "wick/session.h"

namespace wick::fuzz {

struct Lies {
  Messages messages;
  Dice dice{0};
  // So many more replies may be spoilt. A server that lied for ever could make any listing endless.
  int left = 0;
};

std::unique_ptr<Session> open_deceived_session(Loop& loop, const ClusterAddress& cluster, Lies& lies);

}  // namespace wick::fuzz
