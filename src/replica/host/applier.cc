#include "replica/host/applier.h"

namespace wick::replica {
namespace {

// A batch is kept small, because readers and the rest of the loop wait while it is applied.
constexpr size_t kBatchEntries = 128;
constexpr size_t kBatchBytes = 1 << 20;

}  // namespace

Applier::Applier(Loop& loop, const Raft& raft, GroupState& state, Warrants& warrants,
                 SnapshotFetcher& snapshots, OnApplied on_applied)
    : loop_(loop),
      raft_(raft),
      state_(state),
      warrants_(warrants),
      snapshots_(snapshots),
      on_applied_(std::move(on_applied)),
      applicable_(loop) {}

void Applier::run() {
  const auto dropped = [&] { return raft_.log().blank() && !state_.blank(); };
  while (true) {
    applicable_.wait_for([&] { return can_apply() || dropped(); });
    Semaphore::Held alone = state_.lock();
    if (dropped()) {
      ++loop_.counter("replica_groups_dropped_total");
      state_.replace({});
      snapshots_.sweep_soon();
    } else if (can_apply()) {
      apply_batch();
    }
    alone = {};
    if (can_apply()) loop_.yield();
  }
}

void Applier::wake() {
  if (can_apply() || raft_.log().blank() != state_.blank()) applicable_.notify_all();
}

void Applier::apply_batch() {
  // Copied, because the log may change while the machines wait for the disk.
  std::vector<LogEntry> entries;
  const uint64_t index = applied();
  entries.reserve(std::min(raft_.commit() - index, kBatchEntries));
  for (size_t bytes = 0;
       index + entries.size() < raft_.commit() && entries.size() < kBatchEntries && bytes < kBatchBytes;) {
    bytes += entries.emplace_back(raft_.log().at(index + entries.size() + 1)).data().size();
  }
  on_applied_(index + 1, state_.apply(entries, warrants_));
}

}  // namespace wick::replica
