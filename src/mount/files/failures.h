// What follows when a draft cannot be published: it is spoiled and goes into the history, and its job fails.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>

#include "mount/files/history_keeper.h"
#include "protocol/outage.h"

namespace wick::mount {

class Failures {
 public:
  Failures(const Client& client, LastResorts resorts, bool for_job);

  // Makes the draft `unfinished` or `failed`, and gives its name back. Returns the error for its writer.
  // Blocks.
  Error spoil(Inode& inode, DraftState state, Error cause);
  // Starts saving a spoiled draft that nobody writes any more. Never blocks.
  void keep(const Inode& inode);
  // A program that has not heard of a failed save would take the stored version for its work, and move that
  // over a good file. So a file keeps the error until it has other bytes.
  bool has_unsaved(const Entry& file) const { return unsaved_.contains(file.serial); }
  Result<void> check_is_saved(const Entry& stored);
  // The same for every file below a folder, which may be moved into place as a whole. One that was never
  // saved is missing, and cannot be removed, so it fails only the first check. `stored_at` blocks.
  using StoredAt = std::function<Result<std::optional<Entry>>(const Place&)>;
  Result<void> check_all_are_saved(const Inode& folder, const StoredAt& stored_at);
  void note_saved(const Inode& inode);
  // Fails the job for a cause that has spoiled no draft yet.
  void note(const Error& cause);
  // For a call that was refused for want of servers. Its program may have taken that for an answer.
  void note_outage(const std::string& path, const Error& cause);
  // For a file that a death has made wait for the job's outcome, which the report mentions.
  void note_held(Inode& inode);
  // For a change that a job was told had been made. Nothing that the job did afterwards may be seen, so its
  // changes are refused and its output is withheld from now on. Never blocks.
  void lose_change(const Error& cause);

  const std::optional<Error>& first() const { return first_; }
  bool met_outage() const { return met_outage_ || (first_ && is_outage(*first_)); }
  // Asked for each piece of a job's output, once the changes before it have ended.
  bool lets_output_pass();
  // As in `HistoryKeeper`.
  std::string report();

 private:
  enum class Output : uint8_t { passes, barred, withheld };
  struct Unsaved {
    Capability stored;
    Error error;
    Place place;
  };
  // A new file that was never saved.
  struct Missing {
    Error error;
    Place place;
  };

  Client client_;
  HistoryKeeper history_;
  bool for_job_;
  bool met_outage_ = false;
  std::optional<Error> first_;
  std::vector<InodeRef> held_;           // The first few.
  std::map<uint64_t, Unsaved> unsaved_;  // By serial.
  std::map<PlaceKey, Missing> missing_;  // By place, since a retry makes another file there.
  Output output_ = Output::passes;
};

}  // namespace wick::mount
