// Claims on the names of a task's outputs, which tell it that nobody else has looked at them under a lock.
//
// Any look by another recalls such a claim, which is kept only if the locks are free. One that is *held*
// makes that look wait, and the outputs' commit carries it. So no look comes between the task's last checks
// and that commit, even if this machine freezes.
#pragma once

#include <map>
#include <memory>

#include "client/claims/claim.h"
#include "mount/drafts/output_looks.h"

namespace wick::mount {

// Whether a claim on a name has failed because its folder is gone, or closed to the task.
inline bool cannot_be_changed(const Error& error) {
  return error.code == Code::not_found || error.code == Code::bad_capability || error.code == Code::denied;
}

class OutputClaims {
 public:
  OutputClaims(Tree& tree, Loop& loop) : tree_(tree), changed_(loop) {}

  bool empty() const { return names_.empty(); }
  bool has(const PlaceKey& name) const { return names_.contains(name); }
  // Claims a name that has not been claimed before. Blocks, but not for long.
  void add(const Target& name);
  // Since when nobody else has looked at the name. The largest moment if that is not known.
  Moment unseen_since(const PlaceKey& name) const;

  // Claims the name, again if need be, and holds it. Blocks.
  Result<void> hold(const Target& name);
  // The same for all that have been added.
  Result<void> hold_all();
  // Has the task's changes carry the held claims. False if one has been lost.
  bool rest_on_held();
  void let_go();
  void end();

 private:
  struct Name {
    Target target;
    std::unique_ptr<Claim> claim = nullptr;
    bool stands = false;
    bool is_held = false;
    Moment granted_at = UINT64_MAX;
  };

  Result<void> claim(Name& name, Duration timeout);

  Tree& tree_;
  Signal changed_;
  std::map<PlaceKey, Name> names_;
  Instant hold_ends_ = kNever;
  bool is_committing_ = false;
  // Until then, a look waits only so long, since the task's checks may be waiting for the one who looks.
  Duration trial_hold_ = 50ms;
};

}  // namespace wick::mount
