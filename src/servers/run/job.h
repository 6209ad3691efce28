// A job in the leader's memory: its record, the state of each task, and which tasks may start now.
#pragma once

#include <array>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <span>
#include <vector>

#include "client/frames.h"
#include "servers/run/records.pb.h"
#include "wick/time.h"

namespace wick::run {

using proto::Progress;

inline bool has_ended(Progress state) { return state != proto::WAITING && state != proto::RUNNING; }
inline bool is_done(Progress state) { return state == proto::SUCCEEDED || state == proto::SKIPPED; }

class Job {
 public:
  struct Task {
    Progress state = proto::WAITING;
    bool ready = false;   // Waiting, and for nothing but a slot.
    uint8_t retries = 0;  // Used since it was submitted or last retried by hand.
    uint32_t attempts = 0;
  };

  struct Parent {
    std::shared_ptr<Job> job;
    bool frame_by_frame = false;
  };

  // The record's frames must be valid.
  explicit Job(stored::Job from);

  uint64_t id() const { return record.id(); }
  bool finished() const { return record.finished_at() != 0; }
  Progress state() const;

  std::span<const Task> tasks() const { return tasks_; }
  uint32_t size() const { return static_cast<uint32_t>(tasks_.size()); }
  uint32_t count(Progress state) const { return counts_.at(state); }
  // Empty for a job without frames.
  std::span<const Chunk> chunks() const { return chunks_; }
  // The first task that did not succeed, or else the last; one that has run, if there is a choice.
  uint32_t deciding_task() const;

  // Returns the task for its other fields to be changed.
  Task& set_state(uint32_t task, Progress state);
  // The tasks that have ended since this was last called.
  std::vector<uint32_t> take_ended() { return std::exchange(ended_, {}); }

  void make_ready(uint32_t task);
  bool has_ready() const { return ready_count_ > 0; }
  // The lowest ready task that has not failed anywhere, and the lowest that has.
  std::optional<uint32_t> next_fresh() { return lowest_ready(fresh_, false); }
  std::optional<uint32_t> next_again() { return lowest_ready(again_, true); }

  void load(const stored::TaskPage& page);
  std::vector<stored::TaskPage> take_changed_pages();

  stored::Job record;
  bool record_changed = false;
  bool forgotten = false;
  bool foreground = false;
  uint64_t version = 0;  // Changes with anything that a client can see.

  std::shared_ptr<const proto::Descriptor> descriptor;  // Null while it is only in the store.
  std::unique_ptr<proto::Attempt> last_attempt;         // Saves the waiter a read.
  std::vector<Parent> parents;
  std::vector<uint64_t> children;
  std::set<uint64_t> epochs;                            // Of its running attempts.
  std::map<uint32_t, std::vector<uint64_t>> failed_on;  // Processors, by unfinished task.
  Instant retry_waiting_since = kNever;                 // For a better processor than those that are free.
  uint64_t held_processor = 0;                          // Kept idle until the next task fits there.

 private:
  std::optional<uint32_t> lowest_ready(std::vector<uint32_t>& heap, bool failed);

  std::vector<Chunk> chunks_;
  std::vector<Task> tasks_;
  std::array<uint32_t, proto::Progress_ARRAYSIZE> counts_{};
  uint32_t ready_count_ = 0;
  // Heaps, which may also hold tasks that are no longer ready.
  std::vector<uint32_t> fresh_;
  std::vector<uint32_t> again_;
  std::vector<uint32_t> ended_;
  std::vector<uint32_t> changed_pages_;
};

}  // namespace wick::run
