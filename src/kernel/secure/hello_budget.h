// Which hellos get a key exchange. Each costs a server as much as twenty calls, and anyone can send one.
//
// A hello needs credit with its address, with its machine and with the server as a whole. So one sender
// cannot use up what the others need, and all together get only a share of the core. The bursts allow for
// every client coming back at once after a restart. A machine that has asked for little may overdraw the
// server's account, so a few machines that keep that empty delay only themselves.
#pragma once

#include <algorithm>
#include <cstdint>
#include <unordered_map>

#include "wick/address.h"
#include "wick/time.h"

namespace wick::kernel {

class HelloBudget {
 public:
  bool spend(Address from, Instant now) {
    const bool modest = modest_.has_credit(from.ip, now);
    if (!total_.has_credit(0, modest ? now + kOverdraft : now) ||
        !by_address_.has_credit(from.packed(), now) || !by_machine_.has_credit(from.ip, now)) {
      return false;
    }
    total_.charge(0, now);
    by_address_.charge(from.packed(), now);
    by_machine_.charge(from.ip, now);
    if (modest) modest_.charge(from.ip, now);
    return true;
  }

 private:
  static constexpr Duration kOverdraft = 400ms;

  // A sender has an account only while it has spent some of its budget, so the overall budget also bounds the
  // number of accounts.
  class Accounts {
   public:
    Accounts(Duration price, int burst) : price_(price), credit_(price * burst) {}

    bool has_credit(uint64_t sender, Instant now) const {
      const auto account = repaid_at_.find(sender);
      return account == repaid_at_.end() || account->second < now + credit_;
    }

    void charge(uint64_t sender, Instant now) {
      if (now > swept_at_ + 1s) {
        std::erase_if(repaid_at_, [now](const auto& account) { return account.second <= now; });
        swept_at_ = now;
      }
      Instant& repaid_at = repaid_at_[sender];
      repaid_at = std::max(repaid_at, now) + price_;
    }

   private:
    Duration price_;
    Duration credit_;
    Instant swept_at_;
    std::unordered_map<uint64_t, Instant> repaid_at_;
  };

  Accounts total_{400us, 8192};
  Accounts by_address_{20ms, 64};
  Accounts by_machine_{1ms, 4096};
  Accounts modest_{100ms, 32};
};

}  // namespace wick::kernel
