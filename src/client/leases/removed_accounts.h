// The accounts that a node knows to have been removed. Their numbers are never used again, so the set only
// grows, and what is learned from several groups can simply be joined.
#pragma once

#include <cstdint>
#include <set>

namespace wick {

class RemovedAccounts {
 public:
  void add(uint64_t account) {
    if (!accounts_.insert(account).second) return;
    uint64_t bits = account * 0x9e3779b97f4a7c15;
    bits = (bits ^ bits >> 31) * 0xbf58476d1ce4e5b9;
    digest_ ^= bits ^ bits >> 29;
  }

  bool contains(uint64_t account) const { return accounts_.contains(account); }
  const std::set<uint64_t>& all() const { return accounts_; }
  uint64_t digest() const { return digest_; }

 private:
  std::set<uint64_t> accounts_;
  uint64_t digest_ = 0;
};

}  // namespace wick
