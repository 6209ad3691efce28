#include "mount/files/append_queues.h"

namespace wick::mount {
namespace {

constexpr Duration kShortestPause = 2ms;
constexpr Duration kLongestPause = 1s;
constexpr Duration kLongestTurn = kLongestPause + 2s;
constexpr Duration kClaimCheckPause = 250ms;
// Each win takes this part off the pause, which so settles where about one try in ten is lost.
constexpr int kEasing = 12;

}  // namespace

struct AppendQueues::Queue {
  Queue(Loop& loop, AppendQueues& all, PlaceKey log) : turn(loop, 1), all(all), log(std::move(log)) {}
  ~Queue() { all.queues_.erase(log); }

  Semaphore turn;
  Duration pause = kShortestPause;
  AppendQueues& all;
  PlaceKey log;
};

AppendQueues::Turn::Turn(Loop& loop, AppendQueues& queues, const PlaceKey& log,
                         const std::function<bool()>& has_claim)
    : loop_(loop), queue_(queues.queues_[log].lock()), lapse_(loop, [this] { held_ = {}; }) {
  if (!queue_) queues.queues_[log] = queue_ = std::make_shared<Queue>(loop, queues, log);
  held_ = queue_->turn.try_acquire();
  has_waited_ = !held_;
  Threads waiting(loop);
  if (has_waited_) waiting.spawn([this] { held_ = queue_->turn.acquire(); });
  while (!has_claim() && !waiting.join(loop.now() + kClaimCheckPause)) continue;
  lapse_.start(loop.now() + kLongestTurn);
}

Duration AppendQueues::Turn::note_loss(bool has_new_version) {
  if (has_new_version) lapse_.start(loop_.now() + kLongestTurn);
  return queue_->pause = std::min(2 * queue_->pause, kLongestPause);
}

void AppendQueues::Turn::note_win() {
  queue_->pause = std::max(queue_->pause - queue_->pause / kEasing, kShortestPause);
}

}  // namespace wick::mount
