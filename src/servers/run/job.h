// A job in the leader's memory: its record, its tasks, and its links to the jobs before and after it.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <span>
#include <vector>

#include "client/jobs/frames.h"
#include "servers/run/task_table.h"
#include "wick/loop.h"

namespace wick::run {

// What some tasks mean to those that depend on them. Of several verdicts, the greatest counts.
enum class Verdict : uint8_t { done, pending, failed };

class Job {
 public:
  struct Parent {
    std::shared_ptr<Job> job;
    bool frame_by_frame = false;
  };
  using Parents = std::vector<Parent>;

  // The unfinished jobs that depend on this one.
  struct Children {
    std::set<uint64_t> whole;
    std::set<uint64_t> frame_by_frame;
  };

  // What the children have yet to be told.
  struct News {
    Span tasks;            // For those that depend frame by frame.
    bool verdict = false;  // For the others: the verdict on the whole job has changed.

    bool empty() const { return tasks.empty() && !verdict; }
  };

  struct Failure {
    uint64_t processor = 0;
    uint64_t successes_before = 0;  // That processor's.
    proto::Ending::Cause cause = proto::Ending::UNKNOWN;
    bool settled = false;  // It has been held against the processor, or never will be.
  };

  // `chunks` are those of the record's frames.
  Job(stored::Job from, std::vector<Chunk> chunks);

  uint64_t id() const { return record.id(); }
  bool finished() const { return record.finished_at() != 0; }
  Progress state() const;
  Verdict verdict() const;
  Verdict verdict(Span span) const;
  bool has_failed_too_often() const {
    return record.max_failures() != 0 && tasks.count(proto::FAILED) >= record.max_failures();
  }
  // Whether it is a service that has ended quickly more than once in a row. Its present start may be sound.
  bool has_kept_ending() const { return record.service() && tasks[0].retries > 1; }
  // How many of its ready tasks its own limits let start now.
  size_t startable() const;

  // Empty for a job without frames.
  std::span<const Chunk> chunks() const { return chunks_; }
  // The tasks that share a frame with some tasks of another job. Both must have frames.
  Span matching(const Job& other, Span span) const;
  // The first task that did not succeed, or else the last; one that has run, if there is a choice.
  uint32_t deciding_task() const;

  void set_state(uint32_t task, Progress state);

  stored::Job record;
  TaskTable tasks;
  bool record_changed = false;
  uint64_t saved_in = 0;   // The number of the journal's command that has its latest change.
  uint64_t linked_in = 0;  // The number of the command that added its latest child.
  uint64_t version = 0;    // Changes with anything that a client can see.

  Parents parents;  // Only while it is unfinished.
  Children children;
  Span unreviewed;                       // Tasks that may not yet agree with the parents.
  std::optional<Verdict> whole_parents;  // The verdict of its `--after` parents, when last looked at.
  Verdict announced = Verdict::pending;  // The verdict that `news` or the children have.
  News news;
  bool propagating = false;  // The propagator has work to do for it.

  std::shared_ptr<const proto::Descriptor> descriptor;  // Null while it is only in the store.
  std::optional<size_t> descriptor_size;                // Once it has been measured.
  std::unique_ptr<proto::Attempt> last_attempt;         // It is kept to save a waiter from reading the store.
  std::map<uint32_t, uint64_t> running;                 // Epochs, by task.
  std::map<uint32_t, std::vector<Failure>> failed_on;   // By unfinished task.
  bool has_succeeded_at_once = false;                   // Some task has, at its first try under this leader.
  // Since when a retry has waited for a better processor than those that are free.
  Instant retry_waiting_since = kNever;
  Instant not_before;           // A service that keeps ending is not started again before this time.
  uint64_t held_processor = 0;  // A processor that is kept idle until the job's next task fits there.

 private:
  std::vector<Chunk> chunks_;
};

// As `parse_frames`, but a long list is read off the loop, and no text gives no chunks. May block.
Result<std::vector<Chunk>> read_frames(Loop& loop, const std::string& text, uint32_t chunk_size);
// The record's frames must be valid. May block.
std::shared_ptr<Job> make_job(Loop& loop, stored::Job record);

}  // namespace wick::run
