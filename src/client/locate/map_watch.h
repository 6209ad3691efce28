// Keeps a session's cluster map fresh. A session that lives more than a moment keeps a question open at two
// servers, which answer when their map has news. So it hears of a move at once, even the move of one of those
// two. Whether they are still there is left to the kernel's pings, which cost the locate service nothing.
//
// A group's new leader is news too. Otherwise a session would find the old one silent once for each of its
// groups, whenever it next called there, and a call that was waiting there would learn of it only by a ping.
#pragma once

#include <array>
#include <functional>
#include <vector>

#include "client/locate/locator.h"
#include "wick/threads.h"

namespace wick {

// A server that is silent for this long is given up.
inline constexpr Duration kQueryPatience = 2s;

Port port_of(const proto::ServerRecord& server);

template <typename T>
void insert_anywhere(Loop& loop, std::vector<T>& items, T item) {
  items.insert(items.begin() + loop.random_below(items.size() + 1), item);
}

// In random order, so that clients spread over the servers.
std::vector<const proto::ServerRecord*> present_servers(Loop& loop, const proto::ClusterMap& map);

// Null if there is none. One that has gone keeps its last address, which may be another's by now, and does
// not count.
const proto::ServerRecord* find_server_at(const proto::ClusterMap& map, Address address);

class MapWatch {
 public:
  // `when_lost` looks for servers that the map does not lead to, and may block.
  MapWatch(Kernel& kernel, Locator& locator, std::function<void()> when_lost);

  bool begun() const { return begun_; }
  // Whether a server other than this node is being watched and answers, and so will tell of any move.
  bool is_in_touch() const;

  void on_map_changed() {
    ++map_changes_;
    changed_.notify_all();
  }
  // Told again and again, for as long as the silence lasts.
  void on_silence(ServerId server);
  // The watched servers may have restarted, and so forgotten their questions.
  void doubt();

 private:
  struct Post {
    ServerId server = 0;
    Duration keep_alive{};
    bool following = false;
    bool tells_of_leaders = false;  // Its present question asks for them, whatever becomes of the other's.
    uint64_t first_version = 0;     // Of the server's address, when this post began to follow it.
    Instant silent_from{};
    Instant silent_to{};
    std::array<ServerId, kMostGroups> leaders{};  // As this server last named them.

    bool silent(Instant now) const;
  };

  void watch(Post& post);
  void choose_server(Post& post);
  bool has_changed(const Post& post) const;
  bool follow(Post& post);
  bool ask(Post& post);
  // True if any has replaced another.
  bool follow_leaders(Post& post, const proto::ClusterMap& news);
  void settle_doubts();

  Kernel& kernel_;
  Loop& loop_;
  Locator& locator_;
  std::function<void()> when_lost_;
  int64_t& watches_;
  // The first pings often, so it soon finds out that its server has restarted or gone. The second is checked
  // then.
  std::array<Post, 2> posts_{Post{.keep_alive = 1500ms}, Post{.keep_alive = 10s}};
  uint64_t map_changes_ = 0;
  bool begun_ = false;
  bool doubting_ = false;
  Signal changed_;
  Threads threads_;
};

}  // namespace wick
