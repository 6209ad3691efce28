// The processors that have lately begun frames, in order, in a leader's memory. Each is given those
// that have its neighbouring frames as mates, so nobody is everybody's choice. See journal/mates.md.
#pragma once

#include <deque>

#include "protocol/profile.pb.h"
#include "wick/kernel.h"

namespace wick {

class FrameRoll {
 public:
  explicit FrameRoll(Loop& loop) : loop_(loop) {}

  // The IP address is that of the call, so that nobody can point readers at a stranger.
  Result<proto::JoinReply> join(const proto::JoinRequest& request, uint32_t ip);
  void clear() { members_.clear(); }

 private:
  struct Member {
    uint64_t shot = 0;
    Address address;
    Port port;
    std::string frame;
  };

  size_t enrol(const Member& member, bool is_new);
  bool is_before(size_t one, size_t other) const;
  std::vector<size_t> mates_in_shot(size_t own) const;
  std::vector<size_t> strangers_for(size_t own) const;

  Loop& loop_;
  std::deque<Member> members_;  // The latest last. No two have the same shot and address.
  Instant next_turn_;
};

}  // namespace wick
