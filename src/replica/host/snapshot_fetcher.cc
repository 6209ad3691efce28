#include "replica/host/snapshot_fetcher.h"

#include <spdlog/spdlog.h>

#include <utility>

#include "replica/host/snapshots.h"

namespace wick::replica {

SnapshotFetcher::SnapshotFetcher(MemberContext& context, GroupId group, Raft& raft, GroupState& state,
                                 std::function<void()> restored)
    : context_(context),
      group_(group),
      raft_(raft),
      state_(state),
      restored_(std::move(restored)),
      has_work_(context.loop) {}

void SnapshotFetcher::check() {
  if (raft_.snapshot_source() != 0) has_work_.notify_all();
}

void SnapshotFetcher::sweep_soon() {
  needs_sweep_ = true;
  has_work_.notify_all();
}

void SnapshotFetcher::run() {
  while (true) {
    has_work_.wait_for([&] { return needs_sweep_ || raft_.snapshot_source() != 0; });
    if (std::exchange(needs_sweep_, false))
      sweep(context_.loop, context_.store, group_, state_.applied().generation());
    // Only name groups take turns to copy. The other groups are small, and everything depends on them.
    const bool takes_turns = group_ >= kFirstNameGroup && raft_.snapshot_source() != 0;
    const Semaphore::Held turn = takes_turns ? context_.copies.acquire() : Semaphore::Held();
    const ServerId source = raft_.snapshot_source();
    if (source == 0) continue;
    needs_sweep_ = copying_ = true;
    const Finally ended([this] { copying_ = false; });
    if (const Result<void> installed = catch_up(source); !installed) {
      spdlog::debug("no snapshot of {}: {}", group_name(group_), installed.error().message);
      ++context_.loop.counter("replica_snapshots_failed_total");
      raft_.snapshot_failed();
    }
  }
}

// It and the number before it are unused.
uint32_t SnapshotFetcher::free_generation() const {
  uint32_t generation = 0;
  const auto is_free = [&](uint32_t number) {
    return number != 0 && number != state_.applied().generation();
  };
  while (!is_free(generation) || !is_free(generation - 1))
    generation = context_.loop.random_below(UINT32_MAX);
  return generation;
}

Result<void> SnapshotFetcher::catch_up(ServerId source) {
  // A needless copy would fill the link, and so make the member fall behind again.
  const auto is_needless = [&, before = raft_.commit()] {
    return raft_.snapshot_source() == 0 && raft_.commit() > before;
  };
  // The missed log is copied whole before it is applied, and may be far larger than the state.
  constexpr uint64_t kGroupsAtOnce = 4;
  if (!state_.blank() &&
      context_.reserve.spare_bytes() / kGroupsAtOnce >= context_.limits.archived_log_bytes) {
    const Result<void> replayed = replay(source, is_needless);
    if (replayed || replayed.error().code != Code::not_found) return replayed;
  }
  return install(source, is_needless);
}

Result<void> SnapshotFetcher::replay(ServerId source, const std::function<bool()>& is_needless) {
  const Applied start = state_.applied();
  if (start.index() < raft_.commit()) return fail(Code::busy, "the member's own log is still being applied");
  LogSpool spool(context_, group_, source, free_generation());
  WICK_TRY(spool.fetch_all(start, std::not_fn(is_needless)));
  spool.follow(start);
  const Semaphore::Held alone = state_.lock();
  const Position from{start.term(), start.index()};
  if (raft_.role() == Raft::Role::leader || raft_.committed() != from ||
      state_.applied().generation() != start.generation()) {
    return fail(Code::exists, "the member has changed meanwhile");
  }
  if (state_.is_outvoted(context_.era)) return fail(Code::denied, "the state is kept for the operator");
  finish(spool, 0, is_needless);
  ++context_.loop.counter("replica_logs_replayed_total");
  return {};
}

Result<void> SnapshotFetcher::install(ServerId source, const std::function<bool()>& is_needless) {
  const uint32_t generation = free_generation();
  LogSpool spool(context_, group_, source, generation - 1);
  const SnapshotPart last =
      WICK_TRY(copy_snapshot(context_.loop, context_.store, context_.peers, source, group_, generation,
                             raft_.committed(), is_needless, spool));
  const Applied& copied = last.applied();
  context_.version.note(copied.version());
  if (context_.version.is_too_old()) return fail(Code::invalid, context_.version.refusal());
  const Semaphore::Held alone = state_.lock();
  if (raft_.role() == Raft::Role::leader || copied.index() <= raft_.commit())
    return fail(Code::exists, "the log got there first");
  if (state_.is_outvoted(context_.era)) return fail(Code::denied, "the state is kept for the operator");
  state_.replace(copied);
  finish(spool, last.term(), is_needless);
  ++context_.loop.counter("replica_snapshots_installed_total");
  return {};
}

void SnapshotFetcher::finish(LogSpool& spool, uint64_t source_term,
                             const std::function<bool()>& is_needless) {
  spool.apply_to(state_, std::not_fn(is_needless));
  const Applied reached = state_.applied();
  Terms terms = read_terms(context_.store, group_, reached);
  // The state is flushed first, because the log is about to rely on it.
  context_.store.flush();
  raft_.restore({reached.term(), reached.index()}, reached.members(), std::move(terms),
                std::max(source_term, spool.source_term()), context_.loop.now());
  restored_();
}

}  // namespace wick::replica
