#include "client/locate/leader_watch.h"

#include "protocol/locate.wick.h"

namespace wick {
namespace {

// The question passes from server to server while none knows of a leader.
constexpr Duration kPatience = 10s;
constexpr Duration kQuestionGap = 50ms;
// When this many groups have no leader, more will follow, and they are gathered into one question.
constexpr size_t kManyGroups = 3;
// While calls wait for a silent leader, another server names it more often than this.
constexpr Duration kSilenceLapses = 2s;

}  // namespace

LeaderWatch::LeaderWatch(Kernel& kernel, Locator& locator, const Port& cluster_port, Shortcut shortcut)
    : kernel_(kernel),
      loop_(kernel.loop()),
      locator_(locator),
      cluster_port_(cluster_port),
      shortcut_(std::move(shortcut)),
      queries_(loop_.counter("locate_queries_total")),
      next_question_(loop_,
                     [this] {
                       question_.cancel();
                       question_.spawn([this] { ask(); });
                     }),
      question_(loop_) {}

void LeaderWatch::doubt(GroupId group, const Port& port, Address doubted, Resolver::Failure how) {
  const Instant now = loop_.now();
  if (now < next_doubt_[group] || !doubts_.try_emplace(group, Doubt{port, doubted, how, now}).second) return;
  next_doubt_[group] = now + kQuestionGap;
  if (!next_question_.running())
    next_question_.start(doubts_.size() < kManyGroups ? now : last_asked_ + kQuestionGap);
}

bool LeaderWatch::is_silent(GroupId group) const {
  return silent_at_.contains(group) && loop_.now() < silent_at_.at(group) + kSilenceLapses;
}

GroupId LeaderWatch::await_silent() {
  found_silent_.wait();
  return last_silent_;
}

void LeaderWatch::ask() {
  proto::LeaderQuery query;
  for (const auto& [group, doubt] : std::map(doubts_)) {
    if (const std::optional<Address> server = shortcut_(group, doubt.address)) {
      settle(group, server);
      continue;
    }
    proto::LeaderQuery::Doubt& asked = *query.add_doubts();
    asked.set_group(group);
    asked.set_address(doubt.address.packed());
    asked.set_age_ms((loop_.now() - doubt.since) / 1ms);
  }
  if (query.doubts().empty()) return;
  *query.mutable_known() = summary_of(*locator_.known());
  ++queries_;
  last_asked_ = loop_.now();
  const auto news =
      proto::FinderStub(kernel_).find_leaders({cluster_port_}, query, {last_asked_ + kPatience});
  if (news && news->has_map()) locator_.learn(news->map());
  for (int index = 0; index < query.doubts_size(); ++index) {
    const GroupId group = query.doubts(index).group();
    if (!news || index >= news->leaders_size()) {
      settle(group, std::nullopt);
    } else if (news->leaders(index) != 0) {
      settle(group, Address::unpack(news->leaders(index)));
    }
  }
  if (!doubts_.empty()) next_question_.start(loop_.now());
}

void LeaderWatch::settle(GroupId group, std::optional<Address> leader) {
  const Doubt doubt = doubts_.extract(group).mapped();
  silent_at_.erase(group);
  if (!leader) return;
  if (doubt.how == Resolver::Failure::silence && leader == doubt.address) {
    silent_at_[last_silent_ = group] = loop_.now();
    found_silent_.notify_all();
  }
  // The leader counts as silent until it has answered the probe that this hint sends.
  next_doubt_[group] = loop_.now() + kQuestionGap;
  kernel_.hint(doubt.port, *leader);
}

}  // namespace wick
