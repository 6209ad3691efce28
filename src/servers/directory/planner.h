// Turns a call into steps, on the leader. A plan rests on what was read while making it, and says so in its
// steps, so that it fails with `busy` if that has changed by the time it is carried out.
#pragma once

#include <vector>

#include "servers/directory/coordinator.h"
#include "servers/directory/placement.h"
#include "wick/entry.h"

namespace wick::directory {

// Makes one plan for one call. The call's capability has been verified.
class Planner {
 public:
  Planner(NameGroup& names, Placement& placement, const Call& call)
      : names_(names), placement_(placement), call_(call) {}

  Result<Plan> change(const proto::ChangeRequest& request);
  Result<Plan> rename(const proto::RenameRequest& request);
  // This one verifies the capability itself, since the directory may be another group's.
  Result<Plan> revoke_entry(const proto::RevokeEntryRequest& request);

 private:
  Result<void> edit(const proto::NameEdit& edit, const proto::ChangeRequest& request, size_t& bulk_used);
  stored::Step& add_step(const proto::NameEdit& edit);
  stored::Step::Put& add_put(const proto::NameEdit& edit, EntryKind kind);

  Result<void> mkdir(const proto::NameEdit& edit);
  Result<void> link(const proto::NameEdit& edit);
  Result<void> link_foreign(const Capability& capability, stored::Entry& entry);
  // For the last step.
  void claim_file();
  Result<void> claim_remote_files();
  Result<void> set_attributes(const proto::NameEdit& edit);
  Result<void> unlink(const proto::NameEdit& edit);
  Result<void> restore(const proto::NameEdit& edit);
  Result<void> seal(const proto::NameEdit& edit);
  // Adds the step that goes with the loss of a directory's home entry. Returns its highest version.
  Result<uint64_t> retire(const stored::Entry& home, bool even_sealed_tree);

  Result<proto::Inspection> look(std::string_view name);
  Result<stored::Entry> existing(std::string_view name);

  NameGroup& names_;
  Placement& placement_;
  const Call& call_;
  Plan plan_;
  std::vector<size_t> steps_with_remote_files_;
};

}  // namespace wick::directory
