// The one thing that can change in a sealed tree is that a capability in it is revoked. This watches those on
// which Linux relies, by using an inode's names or pages without asking.
//
// While a group's lease runs, a revocation waits until that trust has been withdrawn. Any other trust is
// *suspect*, until the group has judged the capability again. One that is valid then has been valid all
// along.
#pragma once

#include <bitset>
#include <functional>
#include <map>

#include "client/leases/leases.h"

namespace wick::mount {

class Revocations final : public LeasedCache {
 public:
  // `withdraw` has Linux ask before it next uses the inode. It must not block.
  Revocations(Session& session, std::function<void(uint64_t inode)> withdraw);
  ~Revocations() override;

  // For a capability that has just been accepted. False unless a lease covers that. Never blocks.
  bool trust(uint64_t inode, const Capability& capability);
  bool trusts(uint64_t inode, const Capability& capability) const {
    return trusted_.contains({capability.object, inode});
  }
  // Linux has forgotten the inode.
  void release(uint64_t inode, const Capability& capability);

  // Call it more often than `kRenewWhenLeft` for as long as anybody uses the tree. Never blocks.
  void keep_leases();
  // Blocks until every revocation from before that time has had its trust withdrawn.
  Result<void> confirm(Instant time, Instant deadline);
  // How often that was too late.
  uint64_t missed() const { return missed_; }

  void forget(uint64_t object, std::string_view name) override;
  void forget_group(GroupId group) override;

 private:
  using Key = std::pair<uint64_t, uint64_t>;  // An object, whose number starts with its group, and an inode.
  struct Suspect {
    Capability capability;
    uint64_t turn = 0;  // A verdict counts only if it was asked for after the suspicion arose.
  };

  bool is_leased(const Capability& capability) const;
  bool lease_runs(uint64_t object) const;
  void suspect(const Key& key, const Capability& capability) { suspects_[key] = {capability, ++turns_}; }
  void end_trust(const Key& key, const Capability& capability);
  Result<void> judge_suspects(Instant deadline);

  Session& session_;
  std::function<void(uint64_t)> withdraw_;
  std::map<Key, Capability> trusted_;
  std::map<Key, Suspect> suspects_;
  std::bitset<kMostGroups> groups_;
  uint64_t turns_ = 0;
  uint64_t missed_ = 0;
  Semaphore judging_;
};

}  // namespace wick::mount
