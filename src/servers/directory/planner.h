// Turns a call into steps, on the leader. A plan rests on what was read while making it, and says so in its
// steps, so that it fails with `busy` if that has changed by the time it is carried out.
#pragma once

#include <map>
#include <set>
#include <vector>

#include "protocol/snapshot.pb.h"
#include "servers/directory/coordinator.h"
#include "servers/directory/placement.h"
#include "wick/entry.h"

namespace wick::directory {

// Makes one plan for one call. The call's capability has been verified.
class Planner {
 public:
  Planner(NameGroup& names, Placement& placement, const Call& call, uint64_t claimant)
      : names_(names), placement_(placement), call_(call), claimant_(claimant) {}

  // For a batch: earlier steps may empty these directories, so only the machine can tell if they may go.
  Planner& after_changes_to(const std::set<uint64_t>& directories) {
    changed_earlier_ = &directories;
    return *this;
  }

  // For a call whose earlier plan went stale.
  Planner& again(bool again) {
    again_ = again;
    return *this;
  }

  Result<Plan> change(const proto::ChangeRequest& request);
  Result<Plan> rename(const proto::RenameRequest& request);
  Result<Plan> hard_link(const proto::RenameRequest& request);
  Result<Plan> put_back(const proto::PutBackRequest& request);
  // This one verifies the capability itself, since the directory may be another group's.
  Result<Plan> revoke_entry(const proto::RevokeEntryRequest& request);

 private:
  // The highest version in a directory that goes.
  struct Floor {
    uint64_t version = 0;
    bool is_whole = false;  // As in `Step::Remove`.
  };

  Result<void> edit(const proto::NameEdit& edit, const proto::ChangeOrigin& origin, size_t& bulk_used);
  stored::Step& add_step(const proto::NameEdit& edit);
  stored::Step::Put& add_put(const proto::NameEdit& edit, EntryKind kind);
  // For an entry that the caller has not supplied, and so may not be allowed to see.
  stored::Step::Put& add_put_of_stored(const proto::NameEdit& edit, EntryKind kind);
  Result<void> merge_directory_steps();

  // Has the last step take the claim, if the edit asks for one.
  Result<void> take_claim(const proto::NameEdit& edit, stored::Claim::Kind kind);
  Result<void> add_sequel(const proto::NameEdit& naming);
  size_t folders_beside_new_one(const stored::Directory& parent, const proto::ChangeOrigin& origin);
  Result<void> mkdir(const proto::NameEdit& edit, const proto::ChangeOrigin& origin);
  Result<void> link(const proto::NameEdit& edit);
  // For the last step.
  void claim_file();
  Result<void> claim_remote_files();
  void link_saves(const proto::ChangeRequest& request);
  // Makes the entry that this step restores a hard link again.
  Result<void> rejoin(size_t restored, const stored::Link& old);
  Result<void> admit_saves(const proto::ChangeRequest& request);
  Result<void> set_attributes(const proto::NameEdit& edit);
  Result<void> inspect_removed_directories(const proto::ChangeRequest& request);
  Result<void> unlink(const proto::NameEdit& edit);
  Result<void> restore(const proto::NameEdit& edit, const proto::ChangeOrigin& origin);
  // Adds the step that brings the removed directory back into the call's.
  void revive(const stored::Entry& home, const stored::Directory& removed);
  Result<void> put_back(const proto::NameEdit& edit, const proto::PutBackRequest& request);
  Result<void> put_home_back(const proto::NameEdit& edit, const Capability& from,
                             const stored::PastEntry& past);
  // Restores the home entry of a directory that a restricted holder has moved away.
  Result<void> take_back(const proto::NameEdit& edit, stored::Entry entry, const proto::Inspection& moved);
  Result<void> seal(const proto::NameEdit& edit);
  // Adds the step that goes with the loss of a directory's home entry.
  Result<Floor> retire(const stored::Entry& home, bool even_sealed_tree);

  // For the entry of a capability that is being linked.
  Result<GrantId> grant_to_store(GrantId linked, const stored::Entry& entry);
  Result<void> check_link_for_shows(GrantId linked, const stored::Entry& entry);
  // Those that an entry keeps when it is moved or hard-linked here from that directory.
  Result<Rights> rights_to_carry(const Capability& from);
  // Gives the steps their grants, and hands the plan over.
  Result<Plan> finish();

  Result<proto::Inspection> look(std::string_view name);
  Result<stored::Entry> existing(std::string_view name);

  NameGroup& names_;
  Placement& placement_;
  const Call& call_;
  uint64_t claimant_;
  const std::set<uint64_t>* changed_earlier_ = nullptr;
  bool again_ = false;
  std::optional<size_t> folders_below_;              // The call's directory, with those that the plan makes.
  std::map<uint64_t, proto::Inspection> inspected_;  // Directories that the batch removes.
  Plan plan_;
  std::vector<std::pair<size_t, Upload>> saves_;                 // By step.
  std::vector<std::pair<size_t, stored::Link>> restored_links_;  // By step.
  std::vector<size_t> steps_with_remote_files_;
};

}  // namespace wick::directory
