// What the running jobs of each shot have read, in a leader's memory. A job is told of a leaf once enough
// others have read it. See journal/live-profiles.md.
#pragma once

#include <array>
#include <list>
#include <map>

#include "protocol/profile.pb.h"
#include "wick/error.h"
#include "wick/loop.h"

namespace wick {

class LiveBoards {
 public:
  static constexpr int kMostPartsInACall = 1024;

  explicit LiveBoards(Loop& loop) : loop_(loop) {}

  Result<proto::LiveParts> trade(const proto::LiveReads& reads);
  void clear();

 private:
  struct Part {
    uint64_t file;
    uint64_t chunk;
    uint64_t leaves;
  };
  struct Board {
    std::string key;
    uint64_t id = 0;
    Instant made;
    uint32_t jobs = 0;
    std::map<std::pair<uint64_t, uint64_t>, std::array<uint8_t, 64>> readers = {};  // Of each leaf.
    std::vector<Part> popular = {};

    size_t size() const { return 1 + readers.size() + popular.size(); }
  };
  using Boards = std::list<Board>;

  Board& board_for(const std::string& key);
  static void count(Board& board, const Part& read);
  void erase(Boards::iterator board);

  Loop& loop_;
  Boards boards_;  // The most recently used first.
  std::map<std::string_view, Boards::iterator> by_key_;
  size_t size_ = 0;
  Instant next_turn_;
};

}  // namespace wick
