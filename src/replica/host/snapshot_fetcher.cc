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
    if (const Result<void> installed = install(source); !installed) {
      spdlog::debug("no snapshot of {}: {}", group_name(group_), installed.error().message);
      ++context_.loop.counter("replica_snapshots_failed_total");
      raft_.snapshot_failed();
    }
  }
}

Result<void> SnapshotFetcher::install(ServerId source) {
  uint32_t generation = 0;
  const auto is_free = [&](uint32_t number) {
    return number != 0 && number != state_.applied().generation();
  };
  while (!is_free(generation) || !is_free(generation - 1))
    generation = context_.loop.random_below(UINT32_MAX);
  LogSpool spool(context_, group_, source, generation - 1);
  // A needless copy would fill the link, and so make the member fall behind again.
  const auto is_needless = [&, before = raft_.commit()] {
    return raft_.snapshot_source() == 0 && raft_.commit() > before;
  };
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
  spool.apply_to(state_, [&] { return !is_needless(); });
  const Applied reached = state_.applied();
  Terms terms = read_terms(context_.store, group_, reached);
  // The snapshot is flushed first, because the log is about to rely on it.
  context_.store.flush();
  raft_.restore({reached.term(), reached.index()}, reached.members(), std::move(terms),
                std::max(last.term(), spool.source_term()), context_.loop.now());
  ++context_.loop.counter("replica_snapshots_installed_total");
  restored_();
  return {};
}

}  // namespace wick::replica
