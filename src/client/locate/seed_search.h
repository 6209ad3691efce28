// A session's seeds: those that it began with, and what their sources have said since.
#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "wick/login.h"
#include "wick/threads.h"

namespace wick {

class SeedSearch {
 public:
  // `on_news` is called when a source gives other addresses than it last did, and may block.
  SeedSearch(Loop& loop, const ClusterAddress& cluster, std::function<void()> on_news);

  std::vector<Address> seeds() const;
  // Asks the sources again, each by itself so that a silent one holds up no other. Never blocks.
  void look_again();
  // Blocks until there is a seed, or until every source has failed to give one.
  Result<void> await_any(Instant deadline);

 private:
  struct Source {
    SeedSource ask;
    std::vector<Address> addresses = {};
    std::optional<Error> error = std::nullopt;
    Instant due = Instant::min();  // It is kNever while the source is being asked.
  };

  void ask(Source& source);

  Loop& loop_;
  std::vector<Address> first_;
  std::vector<Source> sources_;
  std::function<void()> on_news_;
  Signal answered_;
  Threads threads_;
};

}  // namespace wick
