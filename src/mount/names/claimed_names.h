// The single names that a job has claimed, in directories that it shares with others. Nobody else can read or
// change one without asking first, so a file can be closed under it and committed later.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>

#include "client/claims/claim.h"
#include "mount/names/own_reservations.h"
#include "wick/names.h"

namespace wick::mount {

struct ClaimedName {
  enum class State : uint8_t {
    asked,      // The servers have not answered yet.
    held,       // They have granted it.
    returning,  // It is being given back, so no more closes may rely on it.
    ended,
  };

  Capability directory;
  std::string name;
  State state = State::asked;
  uint64_t last_batch = 0;  // The last batch that rests on it.
  Instant last_used = {};
  bool is_unused_guess = false;  // It was asked for ahead of the job, which has not come to the name yet.
  bool has_directory = false;    // The job has made one under it, and has not changed the name since.
  std::optional<Entry> entry = std::nullopt;  // In those two cases, what the name stands for.
  uint32_t spares_wanted = 0;
  google::protobuf::RepeatedPtrField<std::string> spares = {};
  OwnReservations reservations = {};
  std::unique_ptr<Claim> claim = nullptr;
};
using ClaimedNameRef = std::shared_ptr<ClaimedName>;

class ClaimedNames {
 public:
  // `settle` blocks until nothing that the job has done relies on the claim any more.
  ClaimedNames(const Client& client, std::function<void(const ClaimedName&)> settle);

  // In any state but `ended`; null if there is none.
  ClaimedNameRef find(const Capability& directory, const std::string& name) const;
  // Null unless a change to the name may be left behind now. Never blocks.
  ClaimedNameRef find_open(const Capability& directory, const std::string& name) const;
  std::vector<ClaimedNameRef> all() const;

  // Blocks until the name is claimed. False if another machine is using it, or if it is not at that version.
  bool take(const Capability& directory, const std::string& name, std::optional<uint64_t> if_version);

  // Starts to claim a name that will probably be written, if it still stands for this. False if it is
  // not tried. Never blocks.
  bool guess(const Capability& directory, const std::string& name, std::optional<Entry> entry);
  // The same for a name at which a directory will probably be made.
  void guess_directory(const Capability& directory, const std::string& name, uint32_t spares);
  // Blocks while a guess at the name is being asked for.
  void await_guess(const Capability& directory, const std::string& name);
  // Null unless the job has made a directory under the name's claim. Blocks if that may have been revoked.
  ClaimedNameRef find_made(const Capability& directory, const std::string& name);
  // Null unless the name has an unused guess, whose entry may be shown. No cache may hold a claimed name.
  ClaimedNameRef find_guess(const Capability& directory, const std::string& name) const;
  // Uses such a guess for an exclusive create. Null if there is none, or the name exists. Blocks.
  std::unique_ptr<Reservation> reserve(const Capability& directory, const std::string& name);
  // For a change that is left behind the job. No guess at the name can be trusted afterwards.
  void note_change(const Capability& directory, const std::string& name);
  bool has_guess_been_recalled() const { return guess_recalled_; }

  // Commits what rests on the name's claim, if it has one, and lets that go. Blocks.
  void give_back(const Capability& directory, const std::string& name);
  // The same in the background. No close relies on the claim from now on.
  void give_back_soon(const Capability& directory, const std::string& name);
  // For a claim on which nothing rests.
  void end(const ClaimedNameRef& name);

 private:
  ClaimedNameRef begin(const Capability& directory, const std::string& name,
                       std::optional<uint64_t> if_version);
  Result<void> ask_for(ClaimedName& name, std::optional<uint64_t> if_version);
  void keep(const ClaimedNameRef& name, std::optional<uint64_t> if_version);
  void begin_return(ClaimedName& name);
  void recall(ClaimedName& name);

  Client client_;
  Loop& loop_;
  std::function<void(const ClaimedName&)> settle_;
  std::map<std::pair<uint64_t, std::string>, ClaimedNameRef> claimed_;  // By directory and name.
  std::set<std::pair<uint64_t, std::string>> changed_names_;  // Once it is full, nothing more is guessed.
  bool guess_recalled_ = false;
  Signal changed_;
  Threads keepers_;
};

}  // namespace wick::mount
