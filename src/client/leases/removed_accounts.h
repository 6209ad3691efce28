// The accounts that a node knows to have been removed. Their numbers are never used again, so the set only
// grows, and what is learned from several groups can simply be joined.
#pragma once

#include <cstdint>
#include <set>

#include "protocol/cluster.h"

namespace wick {

// Marks share the set with accounts. They are from the upper half of the 40 bits, which accounts do not
// reach. This one has the servers ask the locate group about every pass of the account.
constexpr uint64_t revocation_mark(uint64_t account) { return sequence_of(~account); }
// This one does so for all later accounts. Any of those may have been made in a history that was given up.
constexpr uint64_t loss_mark(uint64_t last_account) { return (uint64_t{1} << 39) + last_account; }

class RemovedAccounts {
 public:
  void add(uint64_t account) {
    if (!accounts_.insert(account).second) return;
    uint64_t bits = account * 0x9e3779b97f4a7c15;
    bits = (bits ^ bits >> 31) * 0xbf58476d1ce4e5b9;
    digest_ ^= bits ^ bits >> 29;
  }

  bool contains(uint64_t account) const { return accounts_.contains(account); }
  // Whether a mark says that only the locate group can judge the account's passes.
  bool doubts(uint64_t account) const {
    const auto first_loss = accounts_.lower_bound(loss_mark(0));
    return contains(revocation_mark(account)) ||
           (first_loss != accounts_.end() && *first_loss < loss_mark(account));
  }
  const std::set<uint64_t>& all() const { return accounts_; }
  uint64_t digest() const { return digest_; }

 private:
  std::set<uint64_t> accounts_;
  uint64_t digest_ = 0;
};

}  // namespace wick
