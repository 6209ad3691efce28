#include "client/locate/map_watch.h"

#include <algorithm>

#include "protocol/locate.wick.h"
#include "protocol/retry.h"

namespace wick {
namespace {

// A session starts watching only after this long, by when most commands have ended.
constexpr Duration kWatchAfter = 300ms;
constexpr std::chrono::milliseconds kWatchWait = 1min;
// Every session hears of a failover at once, and their next questions would reach the new leader with its
// backlog. Servers that restart together are likewise told of in a few answers, and not in one each.
constexpr Duration kRest = 150ms;
constexpr Duration kFirstPause = 200ms;
constexpr Duration kLongestPause = 10s;
constexpr Duration kDoubtInterval = 500ms;
// The kernel reports a lasting silence more often than this.
constexpr Duration kSilenceLapses = 600ms;

uint64_t address_version(const proto::ClusterMap& map, ServerId id) {
  const proto::ServerRecord* server = find_server(map, id);
  return server == nullptr ? 0 : server->address_version();
}

bool tells_only_of_restarts(const proto::ClusterMap& news, const proto::ClusterMap& known) {
  const auto is_in_place = [&](const proto::ServerRecord& server) {
    const proto::ServerRecord* before = find_server(known, server.id());
    return before != nullptr && before->address() == server.address();
  };
  return !news.servers().empty() && summary_of(news).states() == summary_of(known).states() &&
         std::ranges::all_of(news.servers(), is_in_place);
}

}  // namespace

Port port_of(const proto::ServerRecord& server) { return Port::from_wire(server.port()).value_or(Port()); }

std::vector<const proto::ServerRecord*> present_servers(Loop& loop, const proto::ClusterMap& map) {
  std::vector<const proto::ServerRecord*> servers;
  for (const proto::ServerRecord& server : map.servers()) {
    if (server.state() != proto::ServerRecord::GONE) insert_anywhere(loop, servers, &server);
  }
  return servers;
}

const proto::ServerRecord* find_server_at(const proto::ClusterMap& map, Address address) {
  for (const proto::ServerRecord& server : map.servers()) {
    if (server.address() == address.packed() && server.state() != proto::ServerRecord::GONE) return &server;
  }
  return nullptr;
}

MapWatch::MapWatch(Kernel& kernel, Locator& locator, std::function<void()> when_lost)
    : kernel_(kernel),
      loop_(kernel.loop()),
      locator_(locator),
      when_lost_(std::move(when_lost)),
      watches_(loop_.counter("locate_watches_total")),
      changed_(loop_),
      threads_(loop_) {
  for (Post& post : posts_) threads_.spawn([this, &post] { watch(post); });
  threads_.spawn([this] { settle_doubts(); });
}

bool MapWatch::Post::silent(Instant now) const {
  return silent_to != Instant{} && now < silent_to + kSilenceLapses;
}

bool MapWatch::is_in_touch() const {
  const auto map = locator_.known();
  return std::ranges::any_of(posts_, [&](const Post& post) {
    const proto::ServerRecord* server = find_server(*map, post.server);
    return post.following && !post.silent(loop_.now()) && server != nullptr &&
           server->address() != kernel_.address().packed();
  });
}

void MapWatch::on_silence(ServerId server) {
  const auto post = std::ranges::find(posts_, server, &Post::server);
  if (post == posts_.end()) return;
  const Instant now = loop_.now();
  if (!post->silent(now)) {
    post->silent_from = now;
    doubt();
  }
  post->silent_to = now;
  changed_.notify_all();
}

void MapWatch::doubt() {
  doubting_ = begun_;
  changed_.notify_all();
}

void MapWatch::settle_doubts() {
  while (true) {
    changed_.wait_for([&] { return doubting_; });
    doubting_ = false;
    const auto map = locator_.known();
    for (const Post& post : posts_) {
      if (const proto::ServerRecord* server = find_server(*map, post.server)) kernel_.warm(port_of(*server));
    }
    loop_.sleep_for(kDoubtInterval);
    const auto deaf = [&](const Post& post) {
      return post.silent_to - post.silent_from >= kDoubtInterval / 2 && post.silent(loop_.now());
    };
    // If both watched servers have moved, any other server knows where they are.
    if (std::ranges::all_of(posts_, deaf)) std::ignore = locator_.refresh(loop_.now() + kQueryPatience);
  }
}

void MapWatch::watch(Post& post) {
  loop_.sleep_for(kWatchAfter + Duration(loop_.random_below(kWatchAfter.count())));
  // An idle session has no use for a map yet, but its seeds would go stale without one.
  Backoff backoff(loop_, kFirstPause, kLongestPause);
  std::ignore = retry(backoff, [&] { return locator_.map(loop_.now() + kQueryPatience); }, any_error);
  begun_ = true;
  for (bool lost = locator_.known()->version() == 0;;) {
    if (lost) when_lost_();
    choose_server(post);
    // After a move there is no pause, since the next server may be about to move too.
    const Instant began = loop_.now();
    lost = post.server == 0 || !follow(post);
    // A watch that outlasted the patience with a silent server has been answered for a while.
    if (loop_.now() - began > 2 * kQueryPatience) backoff.reset();
    if (!lost) continue;
    const uint64_t changes = map_changes_;
    changed_.wait_for([&] { return map_changes_ != changes; }, loop_.now() + backoff.next());
  }
}

// It chooses the same server again only if there is no other.
void MapWatch::choose_server(Post& post) {
  const ServerId last = std::exchange(post.server, 0);
  post.silent_from = post.silent_to = {};
  if (const auto map = locator_.known(); map->group_leaders_size() <= kMostGroups)
    std::ranges::copy(map->group_leaders(), post.leaders.begin());
  for (const proto::ServerRecord* server : present_servers(loop_, *locator_.known())) {
    if (std::ranges::count(posts_, server->id(), &Post::server) == 0 &&
        (post.server == 0 || post.server == last)) {
      post.server = server->id();
    }
  }
}

bool MapWatch::has_changed(const Post& post) const {
  const auto map = locator_.known();
  return address_version(*map, post.server) != post.first_version || has_gone(*map, post.server);
}

// Watches the server until it has been silent for long, has restarted or has left the cluster. False in the
// first case.
bool MapWatch::follow(Post& post) {
  post.first_version = address_version(*locator_.known(), post.server);
  const auto changed = [&] { return has_changed(post); };
  bool failed = false;
  post.following = true;
  const Finally ended([&] { post.following = post.tells_of_leaders = false; });
  Threads asking(loop_);
  asking.spawn([&] {
    while (ask(post) && !changed()) continue;
    failed = true;
    changed_.notify_all();
  });
  changed_.wait_for(
      [&] { return failed || changed() || post.silent_to - post.silent_from >= kQueryPatience; });
  return changed();
}

bool MapWatch::ask(Post& post) {
  const auto map = locator_.known();
  const proto::ServerRecord* server = find_server(*map, post.server);
  if (server == nullptr) return false;
  proto::MapQuery query = summary_of(*map);
  query.set_wait_ms(kWatchWait.count());
  query.set_token(locator_.token());
  query.mutable_leaders()->Add(post.leaders.begin(), post.leaders.begin() + open_groups(*map));
  // A failover need end only one of the two watches.
  const Post& other = posts_[&post == posts_.data() ? 1 : 0];
  const bool other_tells = other.tells_of_leaders && !other.silent(loop_.now()) && !has_changed(other);
  post.tells_of_leaders = !other_tells;
  if (other_tells) query.set_also_at(other.server);
  ++watches_;
  const Via via{.deadline = loop_.now() + kWatchWait + kQueryPatience, .keep_alive = post.keep_alive};
  const auto news = proto::FinderStub(kernel_).get_map({port_of(*server)}, query, via);
  if (!news) return false;
  locator_.learn(*news);
  const bool failover = follow_leaders(post, *news) && news->servers().empty();
  if (failover || tells_only_of_restarts(*news, *map))
    loop_.sleep_for(kRest + Duration(loop_.random_below(kRest.count())));
  return true;
}

// Only what has changed for this server counts, so one that is behind cannot undo the other's news.
bool MapWatch::follow_leaders(Post& post, const proto::ClusterMap& news) {
  bool replaced = false;
  const auto map = locator_.known();
  for (GroupId group = 0; group < std::min<int>(news.group_leaders_size(), kMostGroups); ++group) {
    const ServerId id = news.group_leaders(group);
    if (id == 0 || post.leaders[group] == id) continue;
    replaced |= std::exchange(post.leaders[group], id) != 0;
    const proto::ServerRecord* leader = find_server(*map, id);
    const Result<Port> port =
        locator_.group_port(group, loop_.now());  // The map is known, so this does not block.
    if (leader != nullptr && port) kernel_.hint(*port, Address::unpack(leader->address()));
  }
  return replaced;
}

}  // namespace wick
