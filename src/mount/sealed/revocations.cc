#include "mount/sealed/revocations.h"

#include "client/leases/permits.h"
#include "client/names/name_cache.h"

namespace wick::mount {

Revocations::Revocations(Session& session, std::function<void(uint64_t)> withdraw)
    : session_(session), withdraw_(std::move(withdraw)), judging_(session.loop(), 1) {
  session_.leases().add_cache(*this);
}

Revocations::~Revocations() { session_.leases().remove_cache(*this); }

bool Revocations::is_leased(const Capability& capability) const {
  return session_.permits().known(capability) || session_.name_cache().cached(capability) != nullptr;
}

bool Revocations::lease_runs(uint64_t object) const {
  return session_.leases().ends(group_of(object)) > session_.loop().now();
}

bool Revocations::trust(uint64_t inode, const Capability& capability) {
  if (!is_leased(capability)) return false;
  trusted_.try_emplace({capability.object, inode}, capability);
  groups_.set(group_of(capability.object));
  return true;
}

void Revocations::end_trust(const Key& key, const Capability& capability) {
  if (trusted_.erase(key) > 0 && !lease_runs(key.first)) suspect(key, capability);
}

void Revocations::release(uint64_t inode, const Capability& capability) {
  end_trust({capability.object, inode}, capability);
}

void Revocations::forget(uint64_t object, std::string_view name) {
  if (!name.empty()) return;
  for (const auto& [key, capability] :
       std::vector(trusted_.lower_bound({object, 0}), trusted_.lower_bound({object + 1, 0}))) {
    withdraw_(key.second);
    end_trust(key, capability);
  }
}

void Revocations::forget_group(GroupId group) {
  for (auto at = trusted_.lower_bound({object_number(group, ObjectKind(), 0), 0});
       at != trusted_.end() && group_of(at->first.first) == group; ++at)
    suspect(at->first, at->second);
}

void Revocations::keep_leases() {
  for (GroupId group = 0; group < kMostGroups; ++group) {
    if (groups_[group]) session_.leases().use(group);
  }
}

Result<void> Revocations::confirm(Instant time, Instant deadline) {
  Leases& leases = session_.leases();
  time = std::min(time, session_.loop().now());
  for (keep_leases();;) {
    for (GroupId group = 0; group < kMostGroups; ++group) {
      if (groups_[group] && leases.ends(group) <= time) WICK_TRY(leases.catch_up(group, deadline));
    }
    if (suspects_.empty()) return {};
    WICK_TRY(judge_suspects(deadline));
  }
}

Result<void> Revocations::judge_suspects(Instant deadline) {
  const Semaphore::Held turn = judging_.acquire(1, deadline);
  if (!turn || session_.loop().now() >= deadline)
    return fail(Code::timeout, "the servers did not answer in time");
  const std::map<Key, Suspect> judged = suspects_;
  std::vector<Capability> capabilities;
  capabilities.reserve(judged.size());
  for (const auto& [key, each] : judged) capabilities.push_back(each.capability);
  const std::shared_ptr<void> expected = session_.leases().expect_use();
  session_.permits().prefetch(capabilities);
  for (const auto& [key, each] : judged) {
    const ObjectKind kind = kind_of(key.first);
    const Result<void> valid = session_.permits().check(each.capability, kind, kRead, deadline);
    const bool has_gone = !valid && valid.error().code == Code::not_found;
    if (!valid && !has_gone && valid.error().code != Code::bad_capability) return valid;
    // Whoever is in a directory that has been removed may stay there.
    if (!valid && !(has_gone && kind == ObjectKind::directory)) ++missed_;
    const bool is_withdrawn = (!valid || !is_leased(each.capability)) && trusted_.erase(key) > 0;
    if (is_withdrawn) withdraw_(key.second);
    if (!valid || (!is_withdrawn && suspects_.at(key).turn == each.turn)) suspects_.erase(key);
  }
  return {};
}

}  // namespace wick::mount
