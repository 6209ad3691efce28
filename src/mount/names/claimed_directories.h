// The directories that a job has claimed. Nobody else can read or change one without asking first, so the job
// keeps all of its entries here, ahead of the servers, and neither the name cache nor a call is needed.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <set>

#include "client/claims/claim.h"
#include "client/names/name_cache.h"
#include "mount/names/claimed_names.h"
#include "mount/names/own_reservations.h"
#include "wick/names.h"

namespace wick::mount {

// An entry that has not been committed yet has a version from here up.
inline constexpr uint64_t kFirstOwnVersion = uint64_t{1} << 63;

inline constexpr uint32_t kFirstSpares = 32;

struct ClaimedDirectory;
using ClaimedRef = std::shared_ptr<ClaimedDirectory>;

// Capabilities for directories that do not exist yet, with which the job can make them and ask nobody.
struct Spares {
  std::weak_ptr<ClaimedDirectory> source;  // They are good only while its claim is.
  std::deque<Capability> capabilities;
  // False for a directory whose children are spread over the groups, which gets no spares.
  bool given = false;
};

struct ClaimedDirectory {
  enum class State : uint8_t {
    asked,      // It exists, and the servers have not answered yet.
    unmade,     // It or its claim waits to be committed.
    held,       // The servers have granted the claim.
    returning,  // It is being given back, so no more changes to it are left behind.
    ended,
  };

  uint64_t object() const { return capability.object; }
  const Entry* find(std::string_view name) const;

  Capability capability;
  State state = State::held;
  std::map<std::string, Entry, std::less<>> entries;
  bool trusted = true;    // The entries are known to be right.
  bool occupied = false;  // Another machine may have a new file there, which the entries lack.
  bool is_new = true;     // The job has made it.
  int64_t modified = 0;
  std::shared_ptr<Spares> spares;
  std::weak_ptr<ClaimedDirectory> made_under;  // While it is unmade, the directory whose claim covers it.
  ClaimedNameRef made_at;                      // Or else the name whose claim does.
  OwnReservations reservations;
  uint64_t last_batch = 0;  // The last batch that changes it.
  Instant last_changed;
  std::unique_ptr<Claim> claim;
};

struct WantedClaim {
  // The servers refuse a guess if the directory is of much use to others.
  enum class Basis : uint8_t { need, guess };

  Capability directory;
  Basis basis;
};

class ClaimedDirectories {
 public:
  struct Hooks {
    // Blocks until every close that has returned is in a batch, and every batch that changes the directory is
    // committed.
    std::function<void(const ClaimedDirectory&)> commit;
    // Blocks until no open file relies on the directory's claim.
    std::function<void(const Capability&)> uncover_closes;
    // Changes with each removal or `mkdir` that is left behind in a directory that is not claimed, and is 0
    // while one is.
    std::function<uint64_t()> changes_under_names;
  };

  ClaimedDirectories(const Client& client, Hooks hooks);

  // Null unless it is claimed through this very capability.
  ClaimedRef find(const Capability& directory) const;
  bool includes(uint64_t object) const { return claimed_.contains(object); }
  // As `find`, once the claim is known to stand. Blocks if it has not been used for a while.
  Result<ClaimedRef> find_confirmed(const Capability& directory, Instant deadline);
  // Null unless changes to it may be left behind now. Never blocks.
  ClaimedRef find_open(const Capability& directory) const;
  // How long Linux may believe what it is told of the directory.
  Instant fresh_until(const ClaimedDirectory& directory) const;
  std::vector<ClaimedRef> all() const;

  // False if it is claimed already, or was refused or recalled lately.
  bool may_claim(const Capability& directory) const;
  // No other change of this mount's may be on its way. Blocks. A refusal is no error.
  void claim(const WantedClaim& wanted);
  // Makes a directory at the servers, and claims it in the same commit. Blocks.
  Result<Entry> make_at_servers(const Target& target, uint32_t mode);
  // Makes one with a spare number; null if there is none. The caller has it committed, and then calls `made`.
  ClaimedRef make_behind(const ClaimedDirectory& parent);
  // The same under a claim on its name, which must have spare numbers.
  ClaimedRef make_behind(const ClaimedNameRef& name);
  void made(const ClaimedRef& directory, Instant asked);

  // These three tell of a change that went to the servers, if its directory is claimed. No entry is a
  // removal.
  void changed(const Capability& directory, const std::string& name, const Entry* entry);
  void set_time(uint64_t directory, int64_t modified);
  // Its outcome is unknown, so the entries here cannot be trusted.
  void doubt(uint64_t directory);

  // `exists` if the name is in use. It becomes a reservation at the servers if the directory is given back.
  Result<std::unique_ptr<Reservation>> reserve(const ClaimedRef& directory, const std::string& name);

  // Commits what is behind, and lets the claim go. Blocks.
  void give_back(const ClaimedRef& directory);
  void give_back_soon(const ClaimedRef& directory);
  // For a directory that has been removed, or whose job is over.
  void end(const ClaimedRef& directory);

 private:
  ClaimedRef prepare();
  void note_refusal(uint64_t directory);
  bool has_spare(const ClaimedDirectory& parent) const;
  void add(const ClaimedRef& directory, const google::protobuf::RepeatedPtrField<std::string>& spares);
  void forget(const ClaimedRef& directory);
  void give_back_idle();

  Client client_;
  Loop& loop_;
  Hooks hooks_;
  std::map<uint64_t, ClaimedRef> claimed_;  // By object.
  std::map<uint64_t, Instant> refused_until_;
  uint32_t spares_wanted_;
  Signal changed_;
  Threads threads_;
  Threads idle_watch_;
};

}  // namespace wick::mount
