#include "replica/host/warrants.h"

#include "protocol/safety_times.h"

namespace wick::replica {
namespace {

using shards::ChangeBoard;

// Any other error may be about the server, and not about the state.
bool is_an_answer(const Result<Message>& reply) { return reply || reply.error().code == Code::not_found; }

}  // namespace

Warrants::Warrants(Loop& loop)
    : loop_(loop), clock_stops_(loop, [this](const ClockStop& /*stop*/) { set_lease_end(lease_end_); }) {}

Result<Message> Warrants::serve(Call& call, uint64_t term, const Server::Proceed& proceed) {
  if (!board_) {
    board_ = std::make_shared<ChangeBoard>();
    board_->set_lease_end(lease_end_);
  }
  kernel::Warrant warrant{board_, board_->last_mark(), term};
  Footprint footprint;
  const auto noting = footprints_.emplace(&Thread::current(), &footprint).first;
  const Finally ended([&] { footprints_.erase(noting); });

  Result<Message> reply = proceed(call);
  if (call.reuse == Request::Reuse::allowed && footprint.complete && is_an_answer(reply)) {
    for (const uint64_t hash : footprint.hashes) warrant.cells.push_back(ChangeBoard::cell_of(hash));
    call.warrant = std::make_shared<const kernel::Warrant>(std::move(warrant));
  }
  return reply;
}

Footprint* Warrants::footprint() const {
  if (footprints_.empty()) return nullptr;
  const auto found = footprints_.find(&Thread::current());
  return found != footprints_.end() ? found->second : nullptr;
}

void Warrants::on_written(const Changes& changes, size_t prefix_size) {
  if (!board_) return;
  for (size_t position = 0; position < changes.size(); ++position) {
    const std::string_view key = changes.key_at(position);
    if (key.size() <= prefix_size || key[prefix_size] != kMachineSpace) continue;
    board_->mark(ChangeBoard::cell_of(changes.hash_at(position)));
    board_->mark(ChangeBoard::cell_of(Footprint::hash_of_stem(key.substr(prefix_size + 1))));
  }
}

void Warrants::on_invalidated(std::span<const Topic> topics) {
  for (const Topic& topic : topics) {
    // Every reply depends on its caller's account.
    if (kind_of(topic.object) == ObjectKind::removed_account) revoke_all();
    if (board_) board_->mark(ChangeBoard::cell_of(Footprint::hash_of_object(topic.object)));
  }
}

void Warrants::set_lease_end(Instant end) {
  if (end != Instant::min() && !ClockStops::of(loop_).ran_since(end - kLease)) end = Instant::min();
  if (std::exchange(lease_end_, end) != end && board_) board_->set_lease_end(end);
}

void Warrants::revoke_all() {
  if (board_) std::exchange(board_, nullptr)->set_lease_end(Instant::min());
}

}  // namespace wick::replica
