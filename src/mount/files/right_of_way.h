// A claim that keeps other machines from a name for one try of a save.
//
// The loser of a race must look the name up and read the file before it saves again. The winner need not, so
// one that saves without a pause would win every time.
#pragma once

#include "client/claims/name_claim.h"
#include "mount/files/patience.h"
#include "wick/names.h"

namespace wick::mount {

class RightOfWay {
 public:
  // Blocks. The try goes ahead without the claim if that is refused.
  RightOfWay(Client client, const Target& target)
      : loop_(client.session.loop()), claim_(client, {std::bind_front(&RightOfWay::recalled, this)}) {
    client.timeout = std::min(client.timeout, kPatienceWithClaims);
    if (!claim_name(client, claim_, target.start, target.names.front(), std::nullopt)) claim_.release_soon();
  }

  // Lets those who have asked for the name go on. Blocks.
  void end() {
    has_ended_ = true;
    ended_.notify_all();
    loop_.yield();
  }

 private:
  // The asker may hold something that this save waits for.
  static constexpr Duration kLongestHold = 1s;

  proto::RecallReply recalled(const proto::RecallRequest& /*request*/) {
    ended_.wait_for([&] { return has_ended_; }, loop_.now() + kLongestHold);
    return Claim::answer(proto::RecallReply::RELEASED);
  }

  Loop& loop_;
  bool has_ended_ = false;
  Signal ended_{loop_};
  Claim claim_;
};

}  // namespace wick::mount
