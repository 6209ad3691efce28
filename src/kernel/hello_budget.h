// Which hellos get a key exchange. Each costs a server as much as twenty calls, and anyone can send one.
//
// A hello needs credit with its address, with its machine and with the server as a whole. So one sender
// cannot use up what the others need, and all together get only a share of the core. The bursts allow for
// every client coming back at once after a restart.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

#include "wick/address.h"
#include "wick/loop.h"

namespace wick::kernel {

class HelloBudget {
 public:
  explicit HelloBudget(Loop& loop) : salt_(loop.random_below(UINT64_MAX) | 1) {}

  bool spend(Address from, Instant now) {
    const std::array<Account, 3> accounts{{{by_address_[place_of(from.packed())], 20ms, 64},
                                           {by_machine_[place_of(from.ip)], 1ms, 4096},
                                           {total_, 400us, 8192}}};
    const auto has_credit = [now](const Account& one) { return one.repaid_at < now + one.price * one.burst; };
    if (!std::ranges::all_of(accounts, has_credit)) return false;
    for (const Account& one : accounts) one.repaid_at = std::max(one.repaid_at, now) + one.price;
    return true;
  }

 private:
  static constexpr int kPlaceBits = 10;

  struct Account {
    Instant& repaid_at;
    Duration price;
    int burst;
  };

  // Senders that fall on the same place share an account.
  size_t place_of(uint64_t sender) const {
    const uint64_t mixed = sender * salt_;
    return (mixed ^ mixed >> 32) * salt_ >> (64 - kPlaceBits);
  }

  uint64_t salt_;
  std::array<Instant, 1 << kPlaceBits> by_address_{};
  std::array<Instant, 1 << kPlaceBits> by_machine_{};
  Instant total_;
};

}  // namespace wick::kernel
