// A group's claims. They are part of its replicated state, and every member also keeps them in memory, since
// each lookup has to ask whether there is one.
#pragma once

#include <map>
#include <set>
#include <string_view>
#include <tuple>
#include <vector>

#include "replica/group.h"
#include "servers/directory/records.pb.h"

namespace wick::directory {

class ClaimTable {
 public:
  using Claims = std::vector<const stored::Claim*>;

  // The results last until the caller blocks.
  const stored::Claim* find(uint64_t id) const;
  // Those on the directory itself and on this name in it; with no name, on any of its names.
  Claims in_directory(uint64_t directory, std::string_view name) const;
  const stored::Claim* on_directory(uint64_t directory) const;
  Claims on_lock(stored::Claim::Kind kind, uint64_t file) const;
  Claims of_claimant(uint64_t claimant) const { return of(by_claimant_, claimant); }
  // Those of them that have a `Silence`.
  Claims unanswered_by(uint64_t claimant) const { return of(unanswered_, claimant); }
  const std::map<uint64_t, stored::Claim>& all() const { return claims_; }

  // Whether a holder may know better than the servers what the name stands for, so that it cannot be cached.
  bool hides(uint64_t directory, std::string_view name) const;

  // Whether the claim is a guard that does not hold up the step, which names a pending version. That was
  // saved before the guard was granted, and the guard's own commit waits for it to be named.
  bool lets_name(const stored::Claim& claim, const stored::Step& step) const;

  // These change the state within a command, which `end_command` keeps or undoes. `put` sets the ticket of a
  // claim that has none, and refuses a new claim if there are too many.
  Result<void> put(Transaction& transaction, stored::Claim claim);
  void erase(Transaction& transaction, uint64_t id);
  void end_command(bool succeeded);
  void reload(View& view);

 private:
  // Locks are apart from directories, since a file's serial may equal a directory's number.
  using Subject = std::tuple<bool, uint64_t, std::string, uint64_t>;

  using ByClaimant = std::set<std::pair<uint64_t, uint64_t>>;

  Claims of(const ByClaimant& index, uint64_t claimant) const;
  static Subject subject_of(const stored::Claim& claim);
  std::optional<stored::Claim> replace(uint64_t id, std::optional<stored::Claim> claim);
  void gather(bool lock, uint64_t object, std::optional<std::string_view> name, Claims& found) const;

  std::map<uint64_t, stored::Claim> claims_;
  std::set<Subject> by_subject_;
  ByClaimant by_claimant_;
  ByClaimant unanswered_;
  std::vector<std::pair<uint64_t, std::optional<stored::Claim>>> undo_;
};

inline bool is_lock(const stored::Claim& claim) {
  return claim.kind() == stored::Claim::FCNTL_LOCK || claim.kind() == stored::Claim::FLOCK_LOCK;
}

inline bool is_guard(const stored::Claim& claim) { return claim.kind() == stored::Claim::GUARD; }
inline bool is_watch(const stored::Claim& claim) { return claim.kind() == stored::Claim::WATCH; }
inline bool is_intent(const stored::Claim& claim) { return claim.kind() == stored::Claim::INTENT; }

// Whether changes in any group may rest on it.
inline bool is_fenced_everywhere(const stored::Claim& claim) { return is_lock(claim) || is_guard(claim); }

// Whether lookups must recall the claim. They need not for a plain reservation, which they do not see.
inline bool hides_names(const stored::Claim& claim) {
  return claim.kind() == stored::Claim::DIRECTORY || claim.kind() == stored::Claim::NAME ||
         (claim.kind() == stored::Claim::PENDING_VERSION && !claim.lapsed()) || claim.hides() ||
         is_guard(claim);
}

// Whether no cache may answer for its names. A reader must hear of an intent's locks, in case it holds one.
inline bool forbids_caching(const stored::Claim& claim) {
  return hides_names(claim) || !claim.locks().empty();
}

// Whether granting the claim sets its directory's time, as creating the file would on a local disk. A reader
// of that time then need not recall it.
inline bool sets_time_when_granted(const stored::Claim& claim) {
  return (claim.kind() == stored::Claim::NAME && !claim.is_guess()) || claim.hides();
}

inline bool claims_name(const stored::Step& step) {
  return step.has_take() && step.claim().kind() == stored::Claim::NAME;
}

// Whether it takes a claim for which the name may exist or be reserved.
inline bool only_observes(const stored::Step& step) {
  return step.has_take() && (is_guard(step.claim()) || is_watch(step.claim()) || is_intent(step.claim())) &&
         !(step.has_if_version() && step.if_version() == 0);
}

// Occupancies are filed under a name that no entry can have, so that no lookup has to pass over them.
inline constexpr std::string_view kOccupancyName = "/";

inline bool is_occupancy(const stored::Claim& claim) { return claim.kind() == stored::Claim::OCCUPANCY; }
inline bool occupies(const stored::Step& step) { return step.has_take() && is_occupancy(step.claim()); }
// The name under which a claim of this kind is filed, if the step takes it.
inline std::string_view name_of_claim(const stored::Step& step, stored::Claim::Kind kind) {
  return kind == stored::Claim::OCCUPANCY ? kOccupancyName : step.name();
}

// Whether it keeps this claimant from claiming the whole directory.
inline bool shares_directory(const stored::Claim& claim, uint64_t claimant) {
  return !claim.lapsed() && !is_occupancy(claim) && (claim.claimant() != claimant || claim.name().empty());
}

// Whether it reserves all of a directory's free names. Its holder may have given any of them to a new file.
inline bool reserves_all(const stored::Claim& claim) {
  return claim.kind() == stored::Claim::RESERVATION && claim.name().empty();
}

// Whether such a claim must end first, because the step has to know which names are reserved.
inline bool must_give_way(const stored::Claim& claim, const stored::Step& step) {
  if (!reserves_all(claim) || claim.claimant() == step.claimant()) return false;
  if (step.has_take()) return !occupies(step);
  const stored::Step::Put& put = step.put();
  return step.has_retire() || step.has_destroy() || (put.uses_claim() != 0 && !put.has_pending()) ||
         (step.has_if_version() && step.if_version() == 0 && !put.has_rewrite());
}

// Whether it stands for a new file, which keeps the step from making its name, or removing its directory. A
// claimant knows the names that it has reserved, and may ask for a reservation while its own change is on its
// way.
inline bool reserves_against(const stored::Claim& claim, const stored::Step& step) {
  return (claim.kind() == stored::Claim::RESERVATION || is_occupancy(claim)) && !reserves_all(claim) &&
         !claim.lapsed() && claim.id() != step.put().uses_claim() &&
         (step.has_take() || claim.claimant() != step.claimant());
}

inline void use_reservation(stored::Step::Put& put, uint64_t id) {
  put.set_uses_claim(id);
  put.set_needs_claim(id != 0);
}

// The record for what a call asks for.
Result<stored::Claim> new_claim(const Call& call, const proto::ClaimTerms& terms, uint64_t claimant,
                                stored::Claim::Kind kind);

}  // namespace wick::directory
