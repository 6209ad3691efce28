#include "kernel/link/link_turns.h"

#include <algorithm>

namespace wick::kernel {
namespace {

// After so many, the loop's other work has a turn.
constexpr int kBurstsInTurn = 4;

}  // namespace

LinkTurns::LinkTurns(Loop& loop, SharedLink::Way way)
    : loop_(loop),
      waits_(loop.counter(way == SharedLink::Way::out ? "kernel_link_waits_total"
                                                      : "kernel_intake_waits_total")),
      link_(std::make_shared<SharedLink>(way)),
      soon_(loop, [this] { serve(); }),
      silence_(loop, [this] { serve(); }) {}

LinkTurns::~LinkTurns() {
  link_->leave(seat_);
  if (self_) *self_ = nullptr;
}

void LinkTurns::join(std::shared_ptr<SharedLink> link, std::function<void(Task)> post) {
  WICK_CHECK(waiting_.empty() && !self_);
  link_ = std::move(link);
  self_ = std::make_shared<LinkTurns*>(this);
  seat_ = link_->join([self = self_, post = std::move(post)] {
    post([self] {
      if (*self != nullptr) (*self)->serve();
    });
  });
}

void LinkTurns::add(Sender& sender) {
  sender.tag_ = std::max(sender.tag_, link_->least_tag());
  waiting_.insert(sender);
  link_->count_waiting(1);
}

void LinkTurns::remove(Sender& sender) {
  waiting_.erase(waiting_.iterator_to(sender));
  link_->count_waiting(-1);
}

bool LinkTurns::admits(Sender& sender, bool has_little) {
  if (is_retrying(sender)) {
    retrying_ = nullptr;
    return true;
  }
  if (sender.is_linked()) return false;
  if (has_little && sender.tag_ <= link_->tag_in_service() && link_->has_headroom()) {
    sender.tag_ = std::max(sender.tag_, link_->least_tag());
    return true;
  }
  add(sender);
  if (&*waiting_.begin() == &sender && take_first() != nullptr) return true;
  ++waits_;
  return false;
}

void LinkTurns::defer(Sender& sender) {
  if (!sender.is_linked()) add(sender);
  if (!soon_.running()) soon_.start(loop_.now());
}

void LinkTurns::on_receipt(const Receipt& receipt) {
  link_->on_receipt(receipt, loop_.now());
  if (!soon_.running()) soon_.start_when_idle();
}

LinkTurns::Sender* LinkTurns::take_first() {
  const auto tag_at = [&](const auto& place) {
    return place == waiting_.end() ? SharedLink::kNobody : place->tag_;
  };
  const auto first = waiting_.begin();
  const SharedLink::Turn turn = link_->ask_for_turn(
      seat_, tag_at(first), tag_at(waiting_.empty() ? first : std::next(first)), loop_.now());
  if (!turn.is_given) {
    turn.ask_again_at == kNever ? silence_.stop() : silence_.start(turn.ask_again_at);
    return nullptr;
  }
  Sender& sender = *first;
  remove(sender);
  return &sender;
}

void LinkTurns::serve() {
  for (int count = 0; count < kBurstsInTurn; ++count) {
    Sender* sender = take_first();
    if (sender == nullptr) return;
    retrying_ = sender;
    sender->retry_();
    retrying_ = nullptr;
  }
  soon_.start(loop_.now());
}

}  // namespace wick::kernel
