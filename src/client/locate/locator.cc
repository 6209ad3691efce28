// Answers the kernel from the cluster map wherever it can. A `MapWatch` keeps that fresh, so a server's move
// costs a long-lived session no query.
#include "client/locate/locator.h"

#include <algorithm>
#include <deque>

#include "client/locate/beckoners.h"
#include "client/locate/call_classes.h"
#include "client/locate/leader_watch.h"
#include "client/locate/map_watch.h"
#include "client/locate/presented_pass.h"
#include "client/locate/seed_search.h"
#include "client/locate/server_addresses.h"
#include "kernel/server_list.h"
#include "protocol/locate.wick.h"
#include "protocol/outage.h"
#include "protocol/points.h"
#include "wick/threads.h"

namespace wick {
namespace {

using MapPointer = std::shared_ptr<const proto::ClusterMap>;

constexpr Duration kRefreshGap = 200ms;
// This is longer than an election takes. After it any server's map will do, since there may be no majority.
constexpr Duration kPatienceForFirstMap = 500ms;
// The same for a port's address. Each server that is cut off takes a tenth of this to send the caller on.
constexpr Duration kPatienceForLeader = 2s;
constexpr size_t kMostVacated = 64;
// Most commands have ended before a session first shows a point for its own sake.
constexpr Duration kShowGap = 1s;
constexpr Duration kLongestShowGap = 1min;

class MapLocator final : public Locator, public kernel::ServerList {
 public:
  MapLocator(Kernel& kernel, ClusterAddress cluster)
      : kernel_(kernel),
        loop_(kernel.loop()),
        cluster_(std::move(cluster)),
        queries_(loop_.counter("locate_queries_total")),
        one_query_(loop_, 1),
        leaders_(kernel, *this, cluster_.port, std::bind_front(&MapLocator::instead_of_vacated, this)),
        search_(loop_, cluster_, [this] { ask_a_seed_off_the_map(); }),
        watch_(kernel, *this,
               [this] {
                 look_for_seeds();
                 ask_a_seed_off_the_map();
               }),
        beckoners_(kernel, *this, cluster_.port, std::bind_front(&MapLocator::ask_at, this)) {
    kernel_.set_resolver(this);
  }

  ~MapLocator() override { kernel_.set_resolver(nullptr); }

  Result<MapPointer> map(Instant deadline) override {
    return map_->group_ports_size() == kMostGroups ? map_ : refresh(deadline);
  }

  MapPointer known() const override { return map_; }

  std::span<const Address> servers() const override { return addresses_; }

  Result<MapPointer> refresh(Instant deadline) override {
    const Instant asked = loop_.now();
    if (map_->servers().empty()) WICK_TRY(search_.await_any(deadline));
    const bool first = map_->group_ports_size() != kMostGroups;
    const Semaphore::Held turn = one_query_.acquire(1, deadline);
    if (!turn) return no_server();
    if (map_->group_ports_size() == kMostGroups && (first || last_query_sent_ >= asked)) return map_;
    proto::MapQuery wish;
    wish.set_from_one_in_touch(true);
    return first ? ask_first_for(wish, kPatienceForFirstMap, deadline) : ask({}, deadline);
  }

  Result<MapPointer> map_listing(ServerId server, Instant deadline) override {
    if (find_server(*WICK_TRY(map(deadline)), server) != nullptr) return map_;
    const Instant asked = loop_.now();
    const Semaphore::Held turn = one_query_.acquire(1, deadline);
    if (!turn) return no_server();
    const bool just_sought = last_sought_ == server && last_query_sent_ >= asked;
    if (just_sought || find_server(*map_, server) != nullptr) return map_;
    last_sought_ = server;
    proto::MapQuery wish;
    wish.set_listing(server);
    return ask_first_for(wish, kQueryPatience, deadline);
  }

  Result<Port> group_port(GroupId group, Instant deadline) override {
    if (group >= kMostGroups) return fail(Code::bad_capability, "the object is in no group of this cluster");
    if (group_ports_.empty()) WICK_TRY(map(deadline));
    return group_ports_[group];
  }

  std::optional<GroupId> group_at(const Port& port) const override {
    const auto found = std::ranges::find(group_ports_, port);
    if (found == group_ports_.end()) return std::nullopt;
    return static_cast<GroupId>(found - group_ports_.begin());
  }

  GroupId await_silent_leader() override { return leaders_.await_silent(); }
  bool has_silent_leader(GroupId group) const override { return leaders_.is_silent(group); }

  Points& points() override { return points_; }

  std::optional<Point> point_for(const Port& port) const override {
    return group_at(port).and_then([&](GroupId group) { return points_.all()[group]; });
  }

  void on_point(const Port& port, const std::optional<Point>& shown, const Point& given) override {
    if (const std::optional<GroupId> group = group_at(port)) points_.note(*group, shown, given);
  }

  void bear_witness() override {
    witnessing_.spawn([this] { keep_showing_points(); });
  }

  uint64_t token() const override { return token_; }
  void take_nodes_token() override { token_ |= kMarkOfANode; }

  void present(const Capability& pass) override { pass_ = PresentedPass(pass); }
  void present_attempt(uint64_t epoch) override { attempt_ = epoch; }
  uint64_t attempt() const override { return attempt_; }
  const Capability* pass_for(const Port& port) const override {
    return port == cluster_.port ? nullptr : pass_.for_port(port, presumed_ ? *presumed_ : *map_);
  }

  void keep_to_era(uint64_t era) override {
    era_ = era;
    if (map_->version() == 0 || map_->era() == era) return;
    // Its servers still serve as seeds, until any roster replaces them.
    auto seeds = std::make_shared<proto::ClusterMap>(*map_);
    seeds->clear_version();
    seeds->clear_era();
    map_ = seeds;
    if (watcher_) watcher_(*seeds);
  }

  void learn(const proto::ClusterMap& news) override {
    if (era_ && news.version() > 0 && news.era() != *era_) return;
    auto merged = std::make_shared<proto::ClusterMap>(*map_);
    const bool changed = merge_map(*merged, news);
    const MapPointer old = std::exchange(map_, merged);
    if ((group_ports_.empty() || presumed_) && merged->group_ports_size() == kMostGroups) {
      presumed_.reset();
      take_group_ports(*merged);
    }
    addresses_ = server_addresses(*merged);
    if (!changed) return;
    for (const proto::ServerRecord& server : merged->servers()) {
      const proto::ServerRecord* before = find_server(*old, server.id());
      if (before == nullptr || before->address_version() == server.address_version()) continue;
      if (before->address() != server.address()) vacated_.push_front(Address::unpack(before->address()));
      kernel_.hint(port_of(server), Address::unpack(server.address()));
      if (hint_others_) hint_others_(port_of(server), Address::unpack(server.address()));
    }
    for (const proto::ServerRecord& server : merged->servers())
      std::erase(vacated_, Address::unpack(server.address()));
    if (vacated_.size() > kMostVacated) vacated_.resize(kMostVacated);
    watch_.on_map_changed();
    map_changed_.notify_all();
    if (watcher_) watcher_(*merged);
  }

  void presume(const proto::ClusterMap& earlier) override {
    if (!group_ports_.empty() || earlier.group_ports_size() != kMostGroups) return;
    presumed_ = earlier;
    take_group_ports(earlier);
    for (int group = 0; group < std::min<int>(earlier.group_leaders_size(), kMostGroups); ++group) {
      if (const proto::ServerRecord* leader = find_server(earlier, earlier.group_leaders(group)))
        kernel_.hint(group_ports_[group], Address::unpack(leader->address()));
    }
  }

  void on_change(std::function<void(const proto::ClusterMap&)> watcher) override {
    watcher_ = std::move(watcher);
  }

  void on_move(std::function<void(const Port&, Address)> hint) override { hint_others_ = std::move(hint); }

  Result<std::vector<Address>> resolve(const Port& port, bool stale, Instant deadline) override {
    // The kernel asks again after a failure, and can then say what it is waiting for.
    if (map_->servers().empty()) WICK_TRY(search_.await_any(std::min(deadline, loop_.now() + kRefreshGap)));
    if (port == cluster_.port) {
      if (stale) look_for_seeds();
      return any_server();
    }
    WICK_TRY(map(deadline));
    const std::optional<GroupId> group = group_at(port);
    if (!group && server_at(port) == nullptr) return find(port, stale, deadline);
    if (stale && !watch_.begun() && loop_.now() > last_query_sent_ + kRefreshGap) {
      // The addresses that we have are still worth trying if this fails.
      std::ignore = refresh(std::min(deadline, loop_.now() + kRefreshGap));
    }
    if (group) return leader_first(*group);
    const proto::ServerRecord* server = server_at(port);
    if (server == nullptr || server->state() == proto::ServerRecord::GONE) {
      return fail(Code::not_found, "that server has left the cluster");
    }
    return std::vector{Address::unpack(server->address())};
  }

  void on_silence(const Port& port) override {
    if (group_at(port)) watch_.doubt();
    if (const proto::ServerRecord* server = server_at(port)) watch_.on_silence(server->id());
  }

  void on_beckoned(Address from, uint64_t token) override {
    if (token == token_) beckoners_.add(from);
  }

  bool steers(const Port& port) const override { return group_at(port).has_value(); }

  std::optional<Address> standby(const Port& port) const override {
    const std::optional<GroupId> group = group_at(port);
    if (!group || *group >= map_->group_successors_size()) return std::nullopt;
    const proto::ServerRecord* server = find_server(*map_, map_->group_successors(*group));
    return server != nullptr ? std::optional(Address::unpack(server->address())) : std::nullopt;
  }

  void on_failure(const Port& port, Address server, Failure how) override {
    leaders_.doubt(*group_at(port), port, server, how);
  }

  std::optional<Urgency> class_of(const Capability& capability, Operation operation,
                                  const Capability* pass) const override {
    return class_of_call(capability, operation, pass);
  }

 private:
  static std::unexpected<Error> no_server(const std::string& why = {}) {
    return fail(Code::unavailable, "no server of the cluster answers" +
                                       (why.empty() ? "" : " (" + why + ")") + "; see `wick status`");
  }

  void take_group_ports(const proto::ClusterMap& map) {
    group_ports_.clear();
    for (const std::string& port : map.group_ports())
      group_ports_.push_back(Port::from_wire(port).value_or(Port()));
  }

  // A server that has gone back has restarted, and that changes the map.
  void keep_showing_points() {
    for (Duration gap = kShowGap;;) {
      loop_.sleep_for(kShowGap);
      const uint64_t starts = summary_of(*map_).address_versions();
      const GroupId group = points_.latest().value_or(kLocateGroup);
      const CallOptions options{loop_.now() + kQueryPatience, Resend::harmless};
      const bool shown = watch_.is_in_touch() && !group_ports_.empty() &&
                         kernel_.trans({.port = group_ports_[group]}, kWitnessOperation, {}, options);
      gap = shown ? kShowGap : std::min(2 * gap, kLongestShowGap);
      map_changed_.wait_for([&] { return summary_of(*map_).address_versions() != starts; },
                            loop_.now() + (shown ? kLongestShowGap : gap));
    }
  }

  Result<MapPointer> ask(proto::MapQuery query, Instant deadline) {
    query.set_token(token_);
    const Instant sent = loop_.now();
    ++queries_;
    const auto news = proto::FinderStub(kernel_).get_map({cluster_.port}, query, {deadline});
    if (!news) return no_server(news.error().message);
    if (news->group_ports_size() != kMostGroups) return fail(Code::invalid, "the cluster's map is malformed");
    last_query_sent_ = sent;
    learn(*news);
    return map_;
  }

  // Takes any server's map only if no server meets the wish in time.
  Result<MapPointer> ask_first_for(const proto::MapQuery& wish, Duration patience, Instant deadline) {
    const Instant now = loop_.now();
    if (auto map = ask(wish, now + std::min(patience, (deadline - now) / 2))) return map;
    return ask({}, deadline);
  }

  const proto::ServerRecord* server_at(const Port& port) const {
    for (const proto::ServerRecord& server : map_->servers()) {
      if (server.port() == view_of(port.bytes)) return &server;
    }
    return nullptr;
  }

  bool is_vacated(Address address) const { return std::ranges::count(vacated_, address) > 0; }

  void ask_at(Address server, proto::MapQuery query, Instant deadline) {
    kernel_.hint(cluster_.port, server);
    std::ignore = ask(std::move(query), deadline);
  }

  void look_for_seeds() {
    if (!watch_.is_in_touch()) search_.look_again();
  }

  std::vector<Address> any_server() {
    std::vector<Address> addresses;
    for (const Address& seed : search_.seeds()) insert_anywhere(loop_, addresses, seed);
    for (const proto::ServerRecord* server : present_servers(loop_, *map_)) {
      std::erase(addresses, Address::unpack(server->address()));
      addresses.insert(addresses.begin(), Address::unpack(server->address()));
    }
    return addresses;
  }

  std::vector<Address> leader_first(GroupId group) {
    const ServerId leader = group < map_->group_leaders_size() ? map_->group_leaders(group) : 0;
    std::vector<Address> addresses;
    for (const proto::ServerRecord* server : present_servers(loop_, *map_)) {
      addresses.insert(server->id() == leader ? addresses.begin() : addresses.end(),
                       Address::unpack(server->address()));
    }
    return addresses;
  }

  std::optional<Address> instead_of_vacated(GroupId group, Address address) {
    const std::vector<Address> servers = is_vacated(address) ? leader_first(group) : std::vector<Address>();
    return servers.empty() ? std::nullopt : std::optional(servers.front());
  }

  // The address that has failed may be from a server that is cut off, and would only give it again.
  Result<std::vector<Address>> find(const Port& port, bool stale, Instant deadline) {
    if (stale) {
      auto found = ask_for_address(port, true, std::min(deadline, loop_.now() + kPatienceForLeader));
      if (found || !is_silence(found.error())) return found;
    }
    return ask_for_address(port, false, deadline);
  }

  Result<std::vector<Address>> ask_for_address(const Port& port, bool from_leader, Instant deadline) {
    proto::PortQuery query;
    query.set_port(port.wire());
    query.set_from_leader(from_leader);
    ++queries_;
    const auto found = WICK_TRY(proto::FinderStub(kernel_).find({cluster_.port}, query, {deadline}));
    return std::vector{Address::unpack(found.address())};
  }

  // A server starts from the map in its settings, so its seeds may well be the fresher. It must be steered to
  // them, or it would ask itself.
  void ask_a_seed_off_the_map() {
    std::vector<Address> seeds = search_.seeds();
    const auto is_known = [this](Address seed) {
      return find_server_at(*map_, seed) != nullptr || is_vacated(seed);
    };
    std::erase_if(seeds, is_known);
    // Once one is found this session is no longer lost, but the servers at the other seeds may still be.
    for (bool found = true; found && !seeds.empty(); found = std::erase_if(seeds, is_known) > 0) {
      kernel_.hint(cluster_.port, seeds[loop_.random_below(seeds.size())]);
      std::ignore = refresh(loop_.now() + kQueryPatience);
    }
  }

  Kernel& kernel_;
  Loop& loop_;
  ClusterAddress cluster_;
  PresentedPass pass_;
  uint64_t attempt_ = 0;
  int64_t& queries_;
  MapPointer map_ = std::make_shared<proto::ClusterMap>();
  std::vector<Address> addresses_;
  std::optional<proto::ClusterMap> presumed_;  // Until there is a map.
  std::optional<uint64_t> era_;
  std::vector<Port> group_ports_;
  std::function<void(const proto::ClusterMap&)> watcher_;
  std::function<void(const Port&, Address)> hint_others_;
  Instant last_query_sent_ = Instant::min();
  ServerId last_sought_ = 0;
  // The addresses that servers have moved away from, latest first.
  std::deque<Address> vacated_;
  // Its first two bytes are 0, so that on a server the packet goes to the first loop.
  uint64_t token_ = 2 + 2 * loop_.random_below((uint64_t{1} << 47) - 1);
  Semaphore one_query_;
  Points points_;
  Signal map_changed_{loop_};
  LeaderWatch leaders_;
  SeedSearch search_;
  MapWatch watch_;
  Beckoners beckoners_;
  Threads witnessing_{loop_};
};

}  // namespace

std::unique_ptr<Locator> Locator::create(Kernel& kernel, const ClusterAddress& cluster) {
  return std::make_unique<MapLocator>(kernel, cluster);
}

}  // namespace wick
