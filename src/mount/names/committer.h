// The one way by which a mount reads names, and makes the changes that wait for the servers. It keeps the
// directories that the job has claimed up to date, and answers from those.
#pragma once

#include <functional>
#include <list>
#include <memory>
#include <span>

#include "client/names/name_cache.h"
#include "mount/names/claimed_directories.h"
#include "mount/names/claimed_names.h"
#include "mount/names/servers_clock.h"
#include "wick/names.h"

namespace wick::mount {

class Committer {
 public:
  Committer(const Client& client, ClaimedDirectories& claimed, ClaimedNames& claimed_names,
            std::shared_ptr<ServersClock> clock);

  // These block, and are as in `Names`. A target is a directory and one name, or no name for its own time.
  Result<std::vector<Entry>> change(const Capability& directory, std::span<const NameChange> changes);
  Result<Entry> change(const Target& target, NameChange::Action action, const NameOptions& options = {});
  Result<Entry> rename(const Target& from, const Target& to, const NameOptions& options);
  // Gives both names' entries. The first is missing if it could not be read afterwards.
  Result<std::pair<std::optional<Entry>, Entry>> hard_link(const Target& from, uint64_t serial,
                                                           const Target& to);
  Result<std::unique_ptr<Reservation>> reserve(const Target& target,
                                               std::function<void()> on_recall = nullptr);

  // These two are as in `ClaimedDirectories`. Even with none wanted, `claim` waits for those that are being
  // taken.
  void claim(std::span<const WantedClaim> wanted);
  Result<Entry> make_claimed_directory(const Target& target, uint32_t mode);
  bool has_claimed(const Capability& directory) const { return claimed_.includes(directory.object); }
  bool has_claimed(const Target& name) {
    return has_claimed(name.start) || claimed_names_.find(name.start, name.names.front());
  }
  // No directory is claimed while the result lives, since its entries might miss a change that is on its way.
  Semaphore::Held begin_change() { return changing_.acquire(); }

  // The time to give a file that changes now.
  int64_t wall_time() const { return clock_->now(client_.session.loop()); }
  // Call it before a change that is given that time. Blocks only if the servers' clock has never been read.
  void check_clock();

  // As in `NameCache`, but after this mount's changes. The reader sets the timeout.
  Result<Leased<std::optional<Entry>>> lookup(const Client& reader, const Capability& directory,
                                              std::string_view name);
  Result<Leased<std::vector<Entry>>> list_page(const Client& reader, const Capability& directory,
                                               std::string_view after, Instant began = kNever);
  Result<Leased<int64_t>> directory_time(const Client& reader, const Capability& directory);
  std::optional<Leased<int64_t>> known_directory_time(const Capability& directory);
  // What the name stands for, if anything, for a caller that caches nothing. Blocks.
  Result<std::optional<Entry>> current(const Target& target);
  // A draft has become this entry, so no lookup that is under way may give an older one.
  void note_saved(const Capability& directory, const Entry& entry);

 private:
  struct Lookup {
    uint64_t directory = 0;
    std::string_view name;
    uint64_t saved_meanwhile = 0;  // The newest such version.
  };

  template <typename Send>
  auto send(std::initializer_list<Capability> directories, Send send) -> decltype(send());

  Client client_;
  ClaimedDirectories& claimed_;
  // The node's cache keeps the result of a change, and other jobs read it there without a recall. So a change
  // that is sent from here ends the use of its name's claim.
  ClaimedNames& claimed_names_;
  Semaphore changing_;
  std::shared_ptr<ServersClock> clock_;
  std::list<Lookup> lookups_;
};

}  // namespace wick::mount
