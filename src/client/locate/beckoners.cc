#include "client/locate/beckoners.h"

#include <algorithm>

#include "client/locate/map_watch.h"
#include "protocol/locate.wick.h"
#include "protocol/points.h"

namespace wick {
namespace {

constexpr size_t kMostBeckoners = 64;
// A server that cannot answer yet goes on beckoning, and must not hold up the others.
constexpr Duration kPatienceWithBeckoner = 500ms;
// There are two calls, so that one pause of this process does not pass for the servers' silence.
constexpr int kRollCalls = 2;
constexpr Duration kRollCallTime = 350ms;

}  // namespace

Beckoners::Beckoners(Kernel& kernel, Locator& locator, const Port& cluster_port, Follow follow)
    : kernel_(kernel),
      locator_(locator),
      cluster_port_(cluster_port),
      follow_(std::move(follow)),
      threads_(kernel.loop()) {}

void Beckoners::add(Address beckoner) {
  if (is_listed(beckoner) || waiting_.size() >= kMostBeckoners || std::ranges::count(waiting_, beckoner) > 0)
    return;
  waiting_.push_back(beckoner);
  threads_.spawn([this, beckoner] {
    heed(beckoner);
    std::erase(waiting_, beckoner);
  });
}

// The roll is called after it has beckoned, so a server that answers runs at the same time as it does.
void Beckoners::heed(Address beckoner) {
  if (is_listed(beckoner) || is_known_copy(beckoner)) return;
  std::set<ServerId> present;
  for (int count = 0; count < kRollCalls; ++count) {
    present.merge(join_next_roll());
    if (is_listed(beckoner)) return;
  }
  if (!present.empty()) return direct(beckoner, present);
  if (!has_history(beckoner)) return;
  const Semaphore::Held turn = following_.acquire();
  if (!is_listed(beckoner)) follow_(beckoner, rumours(), kernel_.loop().now() + kPatienceWithBeckoner);
}

// All the beckoners that wait share it.
std::set<ServerId> Beckoners::join_next_roll() {
  const uint64_t begun = rolls_begun_;
  const Semaphore::Held turn = calling_roll_.acquire();
  if (rolls_begun_ == begun) {
    ++rolls_begun_;
    last_present_ = call_the_roll();
  }
  return last_present_;
}

// Servers that have all moved know nothing of each other, so each is told of those that were found before it.
proto::MapQuery Beckoners::rumours() const {
  proto::MapQuery query;
  *query.mutable_rumours() = locator_.known()->servers();
  return query;
}

bool Beckoners::is_listed(Address address) const {
  return find_server_at(*locator_.known(), address) != nullptr;
}

// A server that is merely behind is told of the others all the same, and beckons again once it has caught up.
bool Beckoners::has_history(Address beckoner) {
  proto::MapQuery query = rumours();
  for (GroupId group = 0; group < kMostGroups; ++group) {
    if (const std::optional<Point>& point = locator_.points().all()[group])
      *query.add_points() = to_proto(group, *point);
  }
  return query.points().empty() || ask_aside(cluster_port_, beckoner, query, kPatienceWithBeckoner);
}

// A copy is not followed even when the cluster is down. But a server may really move to its address later.
bool Beckoners::is_known_copy(Address beckoner) {
  if (!copies_.contains(beckoner.packed())) return false;
  const Result<proto::ServerRecord> server = identify(beckoner);
  if (server && server->address_version() != copies_.at(beckoner.packed())) copies_.erase(beckoner.packed());
  return copies_.contains(beckoner.packed());
}

// Gives the servers that answer where the map has them, and learns what they know.
std::set<ServerId> Beckoners::call_the_roll() {
  const auto map = locator_.known();
  std::set<ServerId> present;
  Threads calls(kernel_.loop());
  for (const proto::ServerRecord* server : present_servers(kernel_.loop(), *map)) {
    calls.spawn([this, server, &present] {
      const auto news = ask_aside(port_of(*server), Address::unpack(server->address()), {}, kRollCallTime);
      if (!news) return;
      present.insert(server->id());
      locator_.learn(*news);
    });
  }
  calls.join();
  return present;
}

// A server that has no roster cannot say who it is, and needs the rumours to get one.
void Beckoners::direct(Address beckoner, const std::set<ServerId>& present) {
  const Result<proto::ServerRecord> server = identify(beckoner);
  if (!server || !present.contains(server->id())) {
    std::ignore = ask_aside(cluster_port_, beckoner, rumours(), kPatienceWithBeckoner);
  } else if (copies_.size() < kMostBeckoners) {
    copies_[beckoner.packed()] = server->address_version();
  }
}

Result<proto::ServerRecord> Beckoners::identify(Address beckoner) {
  const proto::ClusterMap map = WICK_TRY(ask_aside(cluster_port_, beckoner, {}, kPatienceWithBeckoner));
  const proto::ServerRecord* self = find_server_at(map, beckoner);
  if (self == nullptr) return fail(Code::not_found);
  return *self;
}

// The session's own kernel might ask at another address, and would send later calls to this one.
Result<proto::ClusterMap> Beckoners::ask_aside(const Port& port, Address address,
                                               const proto::MapQuery& query, Duration patience) {
  const auto aside = WICK_TRY(Kernel::open(kernel_.loop(), {kernel_.address().ip}));
  aside->hint(port, address);
  return proto::FinderStub(*aside).get_map({port}, query, {kernel_.loop().now() + patience});
}

}  // namespace wick
