// Tells the servers when a task's outputs were written, so that none displaces a later write.
//
// Invariant: before another machine can see anything that the task did after writing an output, the output
// has an *intent*, which is a claim that gives the write its place. A task that does nothing more needs none.
#pragma once

#include <map>
#include <set>
#include <span>

#include "mount/behind/claimed_directories.h"
#include "mount/fuse/inodes.h"

namespace wick::mount {

struct Tree;

class OutputIntents {
 public:
  OutputIntents(Tree& tree, Loop& loop) : tree_(tree), early_(loop) {}

  void note_write(const Inode& file);
  void note_write(const Place& place);
  // Before a change to a name that is no output. The intents are asked for in the background.
  void before_other_change();
  // Before such a change is sent. Blocks until the servers have the intents.
  void catch_up();
  // A job with a network or a segment can tell others of a write without any such change. Blocks.
  void before_close(const Inode& file);

  // For a lock in that folder, under which the output has been changed. `post` tells the servers.
  void add_lock(const Target& output, std::span<const uint64_t> digests, uint64_t folder, bool has_looked);
  // Blocks.
  void post(const PlaceKey& output);
  void note_removal(uint64_t folder);

  // While the task has claimed an output's folder, nobody else can write there, so its intent is put off.
  bool is_put_off(const PlaceKey& output) const;
  void end_putting_off(uint64_t folder);

  // Whether others may be waiting for an output of this task, and it has none left to write in that folder.
  bool is_done_in(const InodeRef& folder) const;
  OutputWrite describe(const Inode& draft) const;
  // After the outputs have been published or dropped. Blocks.
  void end();

 private:
  struct Output {
    Output(Target name, Loop& loop) : name(std::move(name)), turn(loop, 1) {}

    Target name;
    Semaphore turn;
    std::unique_ptr<Claim> claim = nullptr;
    uint64_t writes = 0;
    std::optional<uint64_t> placed = std::nullopt;  // The count of writes that the intent stands for.
    // These count the reasons to ask the servers, and those that have been dealt with.
    uint64_t wanted = 0;
    uint64_t posted = 0;
    bool is_put_off = false;
    bool has_looked = false;
    std::optional<uint64_t> new_size = std::nullopt;  // At the last lock, if it has no old version.
    std::set<uint64_t> locks = {};
    std::set<uint64_t> crowded = {};  // The folders of the locks that there was no room for.
  };

  Output& output_at(const Target& name);
  InodeRef draft_at(const Target& name) const;
  void want(Output& output);
  void catch_up_soon();
  Result<void> ask(Output& output);

  Tree& tree_;
  std::map<PlaceKey, Output> outputs_;
  std::map<PlaceKey, Place> written_;  // Since the last other change.
  std::set<PlaceKey> due_;
  Instant next_early_ = {};
  bool has_ended_ = false;
  Threads early_;
};

}  // namespace wick::mount
