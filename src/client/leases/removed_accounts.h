// The accounts that a node knows to have been removed, and the grants that it knows to have ended. Their
// numbers are never used again, so the set only grows, and what is learned from several groups can simply be
// joined.
#pragma once

#include <array>
#include <bit>
#include <cstdint>
#include <set>
#include <utility>

#include "protocol/cluster.h"

namespace wick {

// Marks share the set with accounts. They are from the upper half of the 40 bits, which accounts do not
// reach. This one has the servers ask the locate group about every pass of the account.
constexpr uint64_t revocation_mark(uint64_t account) { return sequence_of(~account); }
// This one does so for all later accounts. Any of those may have been made in a history that was given up.
constexpr uint64_t loss_mark(uint64_t last_account) { return (uint64_t{1} << 39) + last_account; }

// Just below that half are the marks of grants. This one ends 2^order numbers, and `first` is a multiple of
// that.
inline constexpr uint64_t kGrantCount = std::to_underlying(GrantId::ended) + 1;
inline constexpr uint64_t kGrantMarks = loss_mark(0) - 2 * kGrantCount;
constexpr uint64_t grant_mark(GrantId first, int order = 0) {
  return kGrantMarks + ((kGrantCount + std::to_underlying(first)) >> order);
}
constexpr bool is_grant_mark(uint64_t mark) { return mark > kGrantMarks && mark < loss_mark(0); }
constexpr int order_of_mark(uint64_t mark) {
  return std::countl_zero(mark - kGrantMarks) - std::countl_zero(kGrantCount);
}
// Of the blocks in which the register gives numbers out. Commands look for their marks, so they never change.
inline constexpr std::array kGrantBlockOrders = {4, 7, 10};
constexpr bool mark_ends(uint64_t mark, GrantId grant) {
  return grant != GrantId::none && is_grant_mark(mark) && mark == grant_mark(grant, order_of_mark(mark));
}

class RemovedAccounts {
 public:
  void add(uint64_t account) {
    if (!accounts_.insert(account).second) return;
    if (is_grant_mark(account)) orders_ |= uint32_t{1} << order_of_mark(account);
    uint64_t bits = account * 0x9e3779b97f4a7c15;
    bits = (bits ^ bits >> 31) * 0xbf58476d1ce4e5b9;
    digest_ ^= bits ^ bits >> 29;
  }

  bool contains(uint64_t account) const { return accounts_.contains(account); }
  bool has_ended(GrantId grant) const {
    if (grant == GrantId::none) return false;
    for (uint32_t left = orders_; left != 0; left &= left - 1) {
      if (contains(grant_mark(grant, std::countr_zero(left)))) return true;
    }
    return grant == GrantId::ended;
  }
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
  uint32_t orders_ = 0;  // A bit for each order that a grant's mark has had.
  uint64_t digest_ = 0;
};

inline std::unexpected<Error> grant_has_ended() {
  return fail(Code::bad_capability,
              "the capability was got through a share or a login that has been revoked");
}

}  // namespace wick
