#include "servers/common/live_boards.h"

#include <algorithm>
#include <bit>

namespace wick {
namespace {

// Each chunk or popular part counts as one, and takes at most 130 bytes.
constexpr size_t kLargestBoard = 1 << 16;
constexpr size_t kMostInAll = 2 * kLargestBoard;
constexpr size_t kMostBoards = 1024;
// The camera moves on, so a board starts again after this long.
constexpr Duration kBoardLife = 10min;
// Among many jobs two often read a leaf by chance, so one in this many must have.
constexpr uint32_t kJobsForAReader = 8;
constexpr uint8_t kIsPopular = UINT8_MAX;
// However many jobs there are, their calls are spaced so as to take about a twentieth of the leader's loop.
constexpr Duration kTurnForACall = 1ms;
constexpr Duration kTurnForAPart = 5us;
constexpr Duration kShortestPause = 40ms;
constexpr Duration kLongestPause = 10s;

}  // namespace

void LiveBoards::clear() {
  while (!boards_.empty()) erase(boards_.begin());
}

void LiveBoards::erase(Boards::iterator board) {
  size_ -= board->size();
  by_key_.erase(board->key);
  boards_.erase(board);
}

LiveBoards::Board& LiveBoards::board_for(const std::string& key) {
  if (const auto found = by_key_.find(key); found != by_key_.end()) {
    const Boards::iterator board = found->second;
    boards_.splice(boards_.begin(), boards_, board);
    if (board->size() < kLargestBoard && loop_.now() < board->made + kBoardLife) return *board;
    erase(board);
  }
  Board& board = boards_.emplace_front(key, 1 + loop_.random_below(UINT64_MAX), loop_.now());
  by_key_[board.key] = boards_.begin();
  size_ += board.size();
  return board;
}

void LiveBoards::count(Board& board, const Part& read) {
  const uint32_t enough = std::clamp<uint32_t>(board.jobs / kJobsForAReader, 2, kIsPopular - 1);
  std::array<uint8_t, 64>& readers = board.readers[{read.file, read.chunk}];
  uint64_t popular = 0;
  for (uint64_t left = read.leaves; left != 0; left &= left - 1) {
    uint8_t& count = readers[std::countr_zero(left)];
    if (count == kIsPopular) continue;
    if (++count < enough) continue;
    count = kIsPopular;
    popular |= left & -left;
  }
  if (popular != 0) board.popular.push_back({read.file, read.chunk, popular});
}

Result<proto::LiveParts> LiveBoards::trade(const proto::LiveReads& reads) {
  if (reads.parts_size() > 3 * kMostPartsInACall || reads.parts_size() % 3 != 0)
    return fail(Code::invalid, "the job's reads are too many, or malformed");
  Board& board = board_for(reads.hash());
  const bool is_new = reads.board() != board.id;
  if (is_new) ++board.jobs;
  size_ -= board.size();
  for (int at = 0; at < reads.parts_size(); at += 3)
    count(board, {reads.parts(at), reads.parts(at + 1), reads.parts(at + 2)});
  size_ += board.size();

  proto::LiveParts reply;
  size_t seen = is_new ? 0 : std::min<size_t>(reads.seen(), board.popular.size());
  for (; seen < board.popular.size() && reply.parts_size() < 3 * kMostPartsInACall; ++seen) {
    const Part& part = board.popular[seen];
    for (const uint64_t number : {part.file, part.chunk, part.leaves}) reply.add_parts(number);
  }
  reply.set_board(board.id);
  reply.set_seen(seen);
  const Instant now = loop_.now();
  const Duration turn = kTurnForACall + reads.parts_size() / 3 * kTurnForAPart;
  next_turn_ = std::clamp(next_turn_ + turn, now, now + kLongestPause);
  reply.set_pause_ms(std::max(kShortestPause, next_turn_ - now) / 1ms);
  while (size_ > kMostInAll || boards_.size() > kMostBoards) erase(std::prev(boards_.end()));
  return reply;
}

}  // namespace wick
