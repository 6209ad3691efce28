#include "replica/storage/log_writer.h"

#include <algorithm>
#include <utility>

namespace wick::replica {

GroupSet groups_where(std::span<const std::unique_ptr<Member>> members, bool (Raft::*holds)() const) {
  GroupSet groups;
  for (const auto& member : members) groups[member->id()] = (member->raft().*holds)();
  return groups;
}

LogWriter::LogWriter(MemberContext& host, Reserve& reserve, WriteAheadLog log, Witness& witness,
                     const std::vector<std::unique_ptr<Member>>& members)
    : host_(host),
      cluster_(host.keys.first_cluster_port().wire()),
      reserve_(reserve),
      log_(std::move(log)),
      witness_(witness),
      members_(members),
      work_(host.loop),
      turn_changed_(host.loop),
      syncs_(host.loop.counter("replica_log_syncs_total")),
      writer_(host.loop),
      flusher_(host.loop) {}

void LogWriter::start() {
  start_flushing();
  writer_.spawn([this] {
    while (true) {
      work_.wait_for([&] { return has_work(); });
      write_frame();
    }
  });
}

void LogWriter::start_flushing() {
  flusher_.spawn([this] { unless_damaged([&] { flush_after_turns(); }); });
}

void LogWriter::stop() {
  writer_.cancel();
  flusher_.cancel();
}

// Until then the progress stands still. An old disk must not overtake the evidence against it, and a start on
// a wrong disk must not make the right one look old.
bool LogWriter::may_promise() const {
  return std::ranges::any_of(
      in_use(), [](const auto& member) { return member->raft().phase() > Raft::Phase::announcing; });
}

bool LogWriter::has_work() const {
  if (closed_) return false;
  return (witness_.is_behind() && may_promise()) || witness_.batons().wants_frame() ||
         std::ranges::any_of(in_use(), [](const auto& member) { return member->raft().needs_save(); });
}

void LogWriter::wake() {
  if (!writing_ && has_work()) work_.notify_all();
}

Duration LogWriter::tick(Duration running) {
  if (writing_) writing_for_ += running;
  return writing_for_;
}

void LogWriter::write_frame() {
  writing_ = true;
  // The log's size has a bound even if the store cannot be flushed.
  if (log_.used() > 4 * host_.limits.log_file_bytes) turn_changed_.wait_for([&] { return may_turn_; });
  const bool turn = may_turn_ && log_.used() >= host_.limits.log_file_bytes;
  Frame frame;
  frame.set_cluster(cluster_);
  frame.set_server(host_.self);
  std::vector<Member*> saving;
  for (const auto& member : in_use()) {
    if (!turn && !member->raft().needs_save()) continue;
    member->raft().begin_save(*frame.add_records(), turn ? std::optional(member->applied()) : std::nullopt);
    saving.push_back(member.get());
  }
  witness_.batons().seek_only_for(groups_where(in_use(), &Raft::may_take_baton));
  witness_.begin_frame(frame, may_promise(), groups_where(in_use(), &Raft::has_baton));
  const uint64_t progress = frame.progress();
  const Bytes payload(std::exchange(frame, {}).SerializeAsString());
  for (Result<void> written; !(written = log_.append(payload, turn));) reserve_.wait_out(written.error());
  // A frame that was on its way when the baton left must promise nothing, and be the last.
  work_.wait_for([&] { return !closed_; });
  witness_.end_frame(progress);
  ++syncs_;
  writing_ = false;
  writing_for_ = {};
  for (Member* member : saving) {
    member->raft().end_save();
    member->advance();
  }
  if (!turn) return;
  ++host_.loop.counter("replica_log_turns_total");
  may_turn_ = false;
  turn_changed_.notify_all();
}

void LogWriter::flush_after_turns() {
  // After a start the store may be behind what the last turn took to be applied.
  for (const auto& member : in_use()) {
    const uint64_t committed = member->raft().commit();
    while (member->applied() < std::min(committed, member->raft().commit())) host_.loop.sleep_for(kHeartbeat);
  }
  while (true) {
    turn_changed_.wait_for([&] { return !may_turn_; });
    host_.store.flush();
    may_turn_ = true;
    turn_changed_.notify_all();
  }
}

}  // namespace wick::replica
