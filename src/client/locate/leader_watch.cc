#include "client/locate/leader_watch.h"

#include "protocol/locate.wick.h"

namespace wick {
namespace {

// The question passes from server to server while none knows of a leader.
constexpr Duration kPatience = 10s;
constexpr Duration kQuestionGap = 50ms;

}  // namespace

LeaderWatch::LeaderWatch(Kernel& kernel, Locator& locator, const Port& cluster_port, Shortcut shortcut)
    : kernel_(kernel),
      locator_(locator),
      cluster_port_(cluster_port),
      shortcut_(std::move(shortcut)),
      queries_(kernel.loop().counter("locate_queries_total")),
      threads_(kernel.loop()) {}

void LeaderWatch::doubt(GroupId group, const Port& port, Address doubted, Resolver::Failure how) {
  const Instant now = kernel_.loop().now();
  if (now < next_question_[group]) return;
  next_question_[group] = kNever;
  threads_.spawn([=, this] {
    const Result<Address> leader = ask(group, doubted);
    next_question_[group] = now + kQuestionGap;
    // A leader that is only silent is not hinted again, since that would cost it a handshake when it is
    // probably just busy.
    if (leader && (*leader != doubted || how == Resolver::Failure::refusal)) kernel_.hint(port, *leader);
  });
}

Result<Address> LeaderWatch::ask(GroupId group, Address doubted) {
  if (const std::optional<Address> server = shortcut_(group, doubted)) return *server;
  proto::LeaderQuery query;
  query.set_group(group);
  query.set_doubted(doubted.packed());
  *query.mutable_known() = summary_of(*locator_.known());
  ++queries_;
  const auto news = WICK_TRY(
      proto::FinderStub(kernel_).find_leader({cluster_port_}, query, {kernel_.loop().now() + kPatience}));
  if (news.has_map()) locator_.learn(news.map());
  return Address::unpack(news.address());
}

}  // namespace wick
