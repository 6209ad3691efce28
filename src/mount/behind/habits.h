// Follows what the last job of this kind wrote: it claims those names shortly before this one needs them, and
// knows which change will probably be the last.
//
// These are guesses. A wrong one costs only a claim that is given back.
#pragma once

#include "mount/behind/path_patterns.h"
#include "mount/names/claimed_directories.h"
#include "mount/names/claimed_names.h"
#include "mount/prefetch/profile_store.h"

namespace wick::mount {

// None of its calls blocks.
class Habits {
 public:
  using Write = proto::Habits::Write;

  Habits(const Client& client, const ClaimedDirectories& directories, ClaimedNames& names)
      : client_(client), loop_(client.session.loop()), directories_(directories), names_(names) {}

  // A declared output has claims of its own, so no guess is made at a name that one has.
  void begin(const CommandLine& command, ProfileStore& store,
             std::function<bool(const std::string&)> is_declared);
  // For a name that needs a claim of its own.
  void note_write(std::string_view path, Write::Kind kind);
  // For a name that it has removed or renamed.
  void note_gone(std::string_view path);
  // Linux looks a name up before it creates it, so the claim on a random one can be asked for beside that
  // lookup.
  bool expects_temporary() const { return !temporaries_.empty(); }
  void note_lookup(const Capability& directory, std::string_view path);
  // For a look at a directory's time that has had to ask the servers, which its own guesses may have caused.
  void note_slow_look(uint64_t directory);
  // True if the last job made no more than this one now has.
  bool count_change() { return ++changes_ == last_.changes(); }
  bool is_nearly_done() const {
    return changes_ < last_.changes() && last_.changes() - changes_ <= kFewChanges;
  }
  bool knows_last_change() const { return last_.changes() != 0; }
  // For the job's end. Only a job that has succeeded teaches the next.
  void end(bool succeeded);

 private:
  static constexpr uint32_t kFewChanges = 3;

  void claim_ahead(const proto::Habits::Write& write);
  Result<Capability> find_directory(std::string_view path) const;

  const Client& client_;
  Loop& loop_;
  const ClaimedDirectories& directories_;
  ClaimedNames& names_;
  ProfileStore* store_ = nullptr;
  std::function<bool(const std::string&)> is_declared_;
  std::string key_;
  std::string directory_;
  std::optional<PathPatterns> patterns_;
  Instant began_;
  proto::Habits last_;
  proto::Habits own_;
  std::vector<std::string> temporaries_;  // Paths like those that the job has yet to make.
  uint32_t changes_ = 0;
  uint32_t slow_looks_ = 0;
  bool has_hindered_itself_ = false;
  Threads threads_{loop_};
};

}  // namespace wick::mount
