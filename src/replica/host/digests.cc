#include "replica/host/digests.h"

#include <spdlog/spdlog.h>

namespace wick::replica {
namespace {

std::deque<Checkpoint>::const_iterator find_entry(const std::deque<Checkpoint>& all,
                                                  const Checkpoint& sought) {
  return std::ranges::find_if(all, [&](const Checkpoint& one) {
    return one.index() == sought.index() && one.term() == sought.term();
  });
}

}  // namespace

Digests::Digests(MemberContext& host, GroupId group, const Raft& raft, GroupState& state,
                 std::function<void()> on_outvoted)
    : host_(host),
      group_(group),
      raft_(raft),
      state_(state),
      on_outvoted_(std::move(on_outvoted)),
      differed_(host.loop) {}

void Digests::run() {
  while (true) {
    differed_.wait_for([&] { return must_stop(); });
    Semaphore::Held alone = state_.lock();
    // A snapshot may have replaced the state meanwhile.
    if (!must_stop()) continue;
    state_.mark_outvoted(host_.era);
    alone = {};
    ++host_.loop.counter("replica_outvoted_total");
    spdlog::error("{} waits for {}", group_name(group_), verdict());
    on_outvoted_();
    host_.store.flush();
  }
}

void Digests::on_applied() {
  const std::deque<Checkpoint>& own = state_.checkpoints();
  const auto told = find_entry(own, told_);
  for (auto next = told == own.end() ? own.begin() : told + 1; next != own.end(); ++next) {
    told_ = *next;
    for (const ServerId server : raft_.log().members().voters()) host_.peers.post(server, told_);
    for (const ServerId server : raft_.log().members().learners()) host_.peers.post(server, told_);
    compare(told_);
  }
}

void Digests::hear(ServerId from, const Checkpoint& theirs) {
  std::deque<Checkpoint>& latest = heard_[from];
  if (latest.size() == kKeptCheckpoints) latest.pop_front();
  latest.push_back(theirs);
  if (const auto own = find_entry(state_.checkpoints(), theirs); own != state_.checkpoints().end())
    compare(*own);
}

std::optional<uint64_t> Digests::digest_of(ServerId server, const Checkpoint& own) const {
  const auto latest = heard_.find(server);
  if (latest == heard_.end()) return std::nullopt;
  const auto theirs = find_entry(latest->second, own);
  return theirs == latest->second.end() ? std::nullopt : std::optional(theirs->digest());
}

void Digests::compare(const Checkpoint& own) {
  for (const auto& [server, latest] : heard_) {
    const std::optional<uint64_t> theirs = digest_of(server, own);
    if (!theirs) continue;
    ++host_.loop.counter("replica_digests_compared_total");
    if (*theirs == own.digest()) {
      if (differing_.contains(server) && differing_[server].index <= own.index()) differing_.erase(server);
      continue;
    }
    ++host_.loop.counter("replica_digests_differed_total");
    differed_.notify_all();
    if (!differing_.try_emplace(server, Difference{own.index()}).second) continue;
    spdlog::error("this server's state of {} differs from that of {} at index {}", group_name(group_),
                  host_.peers.name(server), own.index());
  }
  if (differing_.empty()) return;
  const auto& voters = raft_.log().members().voters();
  const auto agrees = [&](ServerId voter) {
    return voter == host_.self || digest_of(voter, own) == own.digest();
  };
  if (std::ranges::count_if(voters, agrees) <= voters.size() / 2) return;
  for (auto& [server, difference] : differing_) difference.overruled |= difference.index <= own.index();
}

ServerId Digests::contested_by() const {
  for (const auto& [server, difference] : differing_) {
    if (!difference.overruled && among(raft_.log().members().voters(), server)) return server;
  }
  return 0;
}

bool Digests::is_outvoted_at(const Checkpoint& own) const {
  const auto& voters = raft_.log().members().voters();
  return std::ranges::any_of(voters, [&](ServerId voter) {
    const std::optional<uint64_t> theirs = digest_of(voter, own);
    if (!theirs || *theirs == own.digest()) return false;
    const auto agrees = [&](ServerId other) { return digest_of(other, own) == theirs; };
    // A lone voter's word is no better than a learner's.
    return std::ranges::count_if(voters, agrees) > std::max(voters.size() / 2, 1);
  });
}

bool Digests::must_stop() const {
  return !state_.is_outvoted(host_.era) &&
         std::ranges::any_of(state_.checkpoints(), std::bind_front(&Digests::is_outvoted_at, this));
}

std::string Digests::verdict() const {
  if (!state_.is_outvoted(host_.era)) return "";
  return "the operator, since this server's copy differs from the others', and was left as it is; stop the "
         "server, move its data/replica away, and start it again";
}

}  // namespace wick::replica
