// A session that lives more than a moment keeps a question open at two servers, which answer when their map
// changes. So it hears of a move at once, even the move of one of those two, and an outage causes no queries.
#include "client/locator.h"

#include <algorithm>
#include <array>

#include "protocol/locate.wick.h"
#include "wick/threads.h"

namespace wick {
namespace {

using MapPointer = std::shared_ptr<const proto::ClusterMap>;

constexpr Duration kWatchAfter = 300ms;  // Most commands have ended by then.
constexpr std::chrono::milliseconds kWatchWait = 1min;
// A restarted server has forgotten the question. One watch soon finds that out, and then the other is
// checked.
constexpr std::array<Duration, 2> kWatchKeepAlive = {1500ms, 10s};
constexpr Duration kWatchRetry = 200ms;
constexpr Duration kDoubtInterval = 500ms;
// A silent server is given up after this long, plus the wait that it was asked for.
constexpr Duration kQueryPatience = 2s;

class MapLocator final : public Locator {
 public:
  MapLocator(Kernel& kernel, ClusterAddress cluster)
      : kernel_(kernel),
        loop_(kernel.loop()),
        cluster_(std::move(cluster)),
        queries_(loop_.counter("locate_queries_total")),
        one_query_(loop_, 1),
        moved_(loop_),
        doubted_(loop_),
        threads_(loop_) {
    kernel_.set_resolver(this);
    for (ServerId& watched : watched_) threads_.spawn([this, &watched] { watch(watched); });
    threads_.spawn([this] {
      after_each_doubt([this] {
        std::ignore = refresh(loop_.now() + kQueryPatience);
        return true;
      });
    });
  }

  ~MapLocator() override { kernel_.set_resolver(nullptr); }

  Result<MapPointer> map(Instant deadline) override {
    return map_->group_ports_size() == kGroups ? map_ : refresh(deadline);
  }

  MapPointer known() const override { return map_; }

  Result<MapPointer> refresh(Instant deadline) override {
    const Instant asked = loop_.now();
    const bool first = map_->group_ports_size() != kGroups;
    const Semaphore::Held turn = one_query_.acquire(1, deadline);
    if (!turn) return no_server();
    if (map_->group_ports_size() == kGroups && (first || last_query_sent_ >= asked)) return map_;
    const Instant sent = loop_.now();
    ++queries_;
    const auto news = proto::FinderStub(kernel_).get_map({cluster_.port}, {}, {deadline});
    if (!news) return no_server(news.error().message);
    if (news->group_ports_size() != kGroups) return fail(Code::invalid, "the cluster's map is malformed");
    last_query_sent_ = sent;
    learn(*news);
    return map_;
  }

  Result<Port> group_port(GroupId group, Instant deadline) override {
    if (group >= kGroups) return fail(Code::bad_capability, "the object is in no group of this cluster");
    if (group_ports_.empty()) WICK_TRY(map(deadline));
    return group_ports_[group];
  }

  std::optional<GroupId> group_at(const Port& port) const override {
    const auto found = std::ranges::find(group_ports_, port);
    if (found == group_ports_.end()) return std::nullopt;
    return static_cast<GroupId>(found - group_ports_.begin());
  }

  void learn(const proto::ClusterMap& news) override {
    auto merged = std::make_shared<proto::ClusterMap>(*map_);
    const bool changed = merge_map(*merged, news);
    const MapPointer old = std::exchange(map_, merged);
    if (group_ports_.empty() && merged->group_ports_size() == kGroups) {
      for (const std::string& port : merged->group_ports()) {
        group_ports_.push_back(Port::from_wire(port).value_or(Port()));
      }
    }
    if (!changed) return;
    for (const proto::ServerRecord& server : merged->servers()) {
      const proto::ServerRecord* before = find_server(*old, server.id());
      if (before == nullptr || before->address_version() == server.address_version()) continue;
      kernel_.hint(port_of(server), Address::unpack(server.address()));
    }
    moved_.notify_all();
    if (watcher_) watcher_(*merged);
  }

  void on_change(std::function<void(const proto::ClusterMap&)> watcher) override {
    watcher_ = std::move(watcher);
  }

  Result<std::vector<Address>> resolve(const Port& port, bool stale, Instant deadline) override {
    if (port == cluster_.port) return any_server();
    WICK_TRY(map(deadline));
    const std::optional<GroupId> group = group_at(port);
    if (!group && server_at(port) == nullptr) return find(port, deadline);
    if (stale && !watching_ && loop_.now() > last_query_sent_ + kWatchRetry) {
      // The addresses that we have are still worth trying if this fails.
      std::ignore = refresh(std::min(deadline, loop_.now() + kWatchRetry));
    }
    if (group) return leader_first(*group);
    const proto::ServerRecord* server = server_at(port);
    if (server == nullptr || server->state() == proto::ServerRecord::GONE) {
      return fail(Code::not_found, "that server has left the cluster");
    }
    return std::vector{Address::unpack(server->address())};
  }

  void on_silence(const Port& port) override {
    if (!watching_ || (!group_at(port) && !is_watched(port))) return;
    ++doubts_;
    doubted_.notify_all();
  }

  bool follows_leader(const Port& port) const override { return group_at(port).has_value(); }

  Result<Address> find_leader(const Port& port, Address doubted) override {
    proto::LeaderQuery query;
    query.set_group(group_at(port).value_or(kGroups));
    query.set_doubted(doubted.packed());
    *query.mutable_known() = summary_of(*map_);
    ++queries_;
    const auto news = WICK_TRY(
        proto::FinderStub(kernel_).find_leader({cluster_.port}, query, {loop_.now() + kQueryPatience}));
    if (news.has_map()) learn(news.map());
    return Address::unpack(news.address());
  }

 private:
  static Port port_of(const proto::ServerRecord& server) {
    return Port::from_wire(server.port()).value_or(Port());
  }

  static std::unexpected<Error> no_server(const std::string& why = {}) {
    return fail(Code::unavailable, "no server of the cluster answers" +
                                       (why.empty() ? "" : " (" + why + ")") + "; see `wick status`");
  }

  const proto::ServerRecord* server_at(const Port& port) const {
    for (const proto::ServerRecord& server : map_->servers()) {
      if (server.port() == view_of(port.bytes)) return &server;
    }
    return nullptr;
  }

  bool is_watched(const Port& port) const {
    const proto::ServerRecord* server = server_at(port);
    return server != nullptr && std::ranges::count(watched_, server->id()) > 0;
  }

  // In random order, so that clients spread over the servers.
  std::vector<const proto::ServerRecord*> present_servers() {
    std::vector<const proto::ServerRecord*> servers;
    for (const proto::ServerRecord& server : map_->servers()) {
      if (server.state() != proto::ServerRecord::GONE) insert_anywhere(servers, &server);
    }
    return servers;
  }

  template <typename T>
  void insert_anywhere(std::vector<T>& items, T item) {
    items.insert(items.begin() + loop_.random_below(items.size() + 1), item);
  }

  std::vector<Address> any_server() {
    std::vector<Address> addresses;
    for (const Address& seed : cluster_.seeds) insert_anywhere(addresses, seed);
    for (const proto::ServerRecord* server : present_servers()) {
      std::erase(addresses, Address::unpack(server->address()));
      addresses.insert(addresses.begin(), Address::unpack(server->address()));
    }
    return addresses;
  }

  std::vector<Address> leader_first(GroupId group) {
    const ServerId leader = group < map_->group_leaders_size() ? map_->group_leaders(group) : 0;
    std::vector<Address> addresses;
    for (const proto::ServerRecord* server : present_servers()) {
      addresses.insert(server->id() == leader ? addresses.begin() : addresses.end(),
                       Address::unpack(server->address()));
    }
    return addresses;
  }

  Result<std::vector<Address>> find(const Port& port, Instant deadline) {
    proto::PortQuery query;
    query.set_port(port.wire());
    ++queries_;
    const auto found = WICK_TRY(proto::FinderStub(kernel_).find({cluster_.port}, query, {deadline}));
    return std::vector{Address::unpack(found.address())};
  }

  // A server starts from the map in its settings, so its seeds may well be the fresher. It must be steered to
  // them, or it would ask itself.
  void ask_a_seed_off_the_map() {
    std::vector<Address> seeds = cluster_.seeds;
    for (const proto::ServerRecord& server : map_->servers())
      std::erase(seeds, Address::unpack(server.address()));
    if (seeds.empty()) return;
    kernel_.hint(cluster_.port, seeds[loop_.random_below(seeds.size())]);
    std::ignore = refresh(loop_.now() + kQueryPatience);
  }

  // When a group falls silent, both watched servers may have restarted or moved too. Ends when `check` fails.
  void after_each_doubt(const std::function<bool()>& check) {
    for (uint64_t checked = doubts_;; loop_.sleep_for(kDoubtInterval)) {
      doubted_.wait_for([&] { return doubts_ != checked; });
      checked = doubts_;
      if (!check()) return;
    }
  }

  void watch(ServerId& watched) {
    loop_.sleep_for(kWatchAfter + Duration(loop_.random_below(kWatchAfter.count())));
    // An idle session has no use for a map yet, but its seeds would go stale without one.
    while (!map(loop_.now() + kQueryPatience)) loop_.sleep_for(kWatchRetry);
    watching_ = true;
    for (bool lost = map_->version() == 0;;) {
      if (lost) ask_a_seed_off_the_map();
      const ServerId failed = std::exchange(watched, 0);
      for (const proto::ServerRecord* server : present_servers()) {
        if (std::ranges::count(watched_, server->id()) == 0 && (watched == 0 || watched == failed)) {
          watched = server->id();
        }
      }
      // After a move there is no pause, since the next server may be about to move too.
      lost = watched == 0 || !follow(watched);
      if (lost) loop_.sleep_for(kWatchRetry / 2 + Duration(loop_.random_below(kWatchRetry.count())));
    }
  }

  // Until the server falls silent or restarts, which the other watch reveals long before a keep-alive would.
  // If both restart together, a keep-alive or a doubt does. True if the server is known to be back.
  bool follow(ServerId id) {
    const auto address_version = [&] {
      const proto::ServerRecord* server = find_server(*map_, id);
      return server == nullptr ? 0 : server->address_version();
    };
    const uint64_t first_version = address_version();
    bool silent = false;
    Threads asking(loop_);
    const auto give_up = [&] {
      silent = true;
      moved_.notify_all();
    };
    asking.spawn([&] {
      // The first question is a quick one, so that a dead server is not watched for a whole wait.
      while (ask(id, 0ms) && ask(id, kWatchWait)) continue;
      give_up();
    });
    asking.spawn([&] {
      after_each_doubt([&] { return ask(id, 0ms); });
      give_up();
    });
    moved_.wait_for([&] { return silent || address_version() != first_version; });
    return !silent;
  }

  bool ask(ServerId id, std::chrono::milliseconds wait) {
    const proto::ServerRecord* server = find_server(*map_, id);
    if (server == nullptr) return false;
    proto::MapQuery query = summary_of(*map_);
    query.set_wait_ms(wait.count());
    const Via via{.deadline = loop_.now() + wait + kQueryPatience,
                  .keep_alive = kWatchKeepAlive[id == watched_[0] ? 0 : 1]};
    const auto news = proto::FinderStub(kernel_).get_map({port_of(*server)}, query, via);
    if (news) learn(*news);
    return news.has_value();
  }

  Kernel& kernel_;
  Loop& loop_;
  ClusterAddress cluster_;
  int64_t& queries_;
  MapPointer map_ = std::make_shared<proto::ClusterMap>();
  std::vector<Port> group_ports_;
  std::function<void(const proto::ClusterMap&)> watcher_;
  Instant last_query_sent_ = Instant::min();
  bool watching_ = false;
  std::array<ServerId, 2> watched_{};
  Semaphore one_query_;
  Signal moved_;
  uint64_t doubts_ = 0;  // How often a group or a watched server has fallen silent.
  Signal doubted_;
  Threads threads_;
};

}  // namespace

std::unique_ptr<Locator> Locator::create(Kernel& kernel, const ClusterAddress& cluster) {
  return std::make_unique<MapLocator>(kernel, cluster);
}

}  // namespace wick
