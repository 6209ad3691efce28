#include "replica/host/witness.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "protocol/safety_times.h"

namespace wick {

void Witnessed::merge(const Witnessed& other) {
  for (const auto& [server, count] : other.progress) progress[server] = std::max(progress[server], count);
}

namespace replica {
namespace {

// A server that is away may have heard of more than those that have answered, but not of this much more.
constexpr uint64_t kJump = uint64_t{1} << 36;
constexpr Duration kTimeToMeetTwin = 10s;
constexpr Duration kSavePause = 1s;

}  // namespace

Witness::Witness(Loop& loop, ServerId self, WitnessRecord record)
    : loop_(loop),
      self_(self),
      record_(std::move(record)),
      known_(record_.found),
      saved_(known_),
      learned_(loop) {}

bool Witness::begin_at(const Frame& last) {
  progress_ = synced_progress_ = last.progress();
  behind_ = record_.is_copy && !batons_.vouch_for(last);
  return behind_ || falls_behind();
}

bool Witness::falls_behind() { return known_.progress[self_] > progress_ && !std::exchange(behind_, true); }

bool Witness::hear(const Envelope& envelope) {
  for (int i = 0; i + 1 < envelope.progress_size(); i += 2) {
    uint64_t& known = known_.progress[static_cast<ServerId>(envelope.progress(i))];
    if (envelope.progress(i + 1) <= known) continue;
    known = envelope.progress(i + 1);
    learned_.notify_one();
  }
  return falls_behind();
}

void Witness::tell(Envelope& envelope, bool of_all_servers) const {
  for (const auto& [server, progress] : known_.progress) {
    if (server != self_ && !of_all_servers) continue;
    envelope.add_progress(server);
    envelope.add_progress(progress);
  }
}

// It is never more than the next run on this disk will begin with, so that cannot take this one for a rival.
Presence Witness::presence(Address address) const {
  Presence presence;
  presence.set_place(record_.place);
  presence.set_address(address.packed());
  presence.set_progress(std::min(settled_progress(), synced_progress_));
  return presence;
}

// The jump is saved with the members' distrust, or after it. So the evidence is not lost, and a disk that has
// since recovered is not taken for old again.
void Witness::begin_frame(Frame& frame, bool counts, GroupSet with_baton) {
  if (counts && std::exchange(behind_, false)) {
    before_jump_ = settled_progress();
    settled_at_ = loop_.now() + kTimeToMeetTwin;
    progress_ = known_.progress[self_] + kJump;
  }
  frame.set_progress(counts ? ++progress_ : progress_);
  if (batons_.begin_frame(frame, with_baton)) note();
}

void Witness::end_frame(uint64_t progress) {
  synced_progress_ = progress;
  known_.merge({{{self_, progress}}});
  batons_.end_frame();
  note();
  learned_.notify_one();
}

void Witness::note() const {
  if (record_.note) record_.note(known_, batons_.wire());
}

void Witness::keep_saving() {
  while (true) {
    learned_.wait_for([&] { return known_ != saved_; });
    save();
    loop_.sleep_for(kSavePause);
  }
}

// The stamp changes all the time, so that a restore which skips unchanged files takes it too. A copy keeps
// its old one until its jump is on disk.
void Witness::keep_stamping() {
  const uint64_t first = synced_progress_;
  const bool was_behind = behind_;
  for (bool failing = false; record_.stamp; loop_.sleep_for(kSavePause)) {
    while (was_behind && synced_progress_ == first) loop_.sleep_for(kHeartbeat);
    const Result<void> stamped = record_.stamp();
    if (!std::exchange(failing, !stamped) && !stamped) spdlog::warn("{}", stamped.error().message);
  }
}

// A failure stops nothing, since recovery bears one old disk without any evidence.
void Witness::save() {
  Witnessed saving = known_;
  const Result<void> saved = record_.save ? record_.save(saving) : Result<void>();
  if (saved) saved_ = std::move(saving);
  if (!std::exchange(failing_, !saved) && !saved) spdlog::warn("{}", saved.error().message);
}

}  // namespace replica
}  // namespace wick
