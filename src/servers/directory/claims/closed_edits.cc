#include "servers/directory/claims/closed_edits.h"

namespace wick::directory {
namespace {

// A step that simply replaces the file gives the same result either way. The naming of a pending version
// never waits, since two of them could wait for each other.
bool builds_on_entry(const stored::Step& step) {
  const stored::Step::Put& put = step.put();
  if (step.has_remove()) return true;
  if (put.set_attributes()) return put.links() > 1;
  return put.has_admitted() && step.has_if_version() && !put.unfinished() && !put.rewrite().yields();
}

}  // namespace

std::vector<uint64_t> closed_edits_before(const ClaimTable& claims, const stored::Step& step) {
  std::vector<uint64_t> ids;
  if (step.name().empty() || !builds_on_entry(step)) return ids;
  for (const stored::Claim* claim : claims.in_directory(step.object(), step.name())) {
    if (claim->pending().put().rewrite().goes_first() && !claim->lapsed() &&
        claim->claimant() != step.claimant())
      ids.push_back(claim->id());
  }
  return ids;
}

Result<void> name_closed_edits(NameGroup& names, const stored::Step& step) {
  // The recall tells the holder that its version may be named without it.
  WICK_TRY(names.recalls().recall_all(closed_edits_before(names.claims(), step)));
  const std::vector<uint64_t> ids = closed_edits_before(names.claims(), step);
  if (ids.empty()) return {};
  stored::DirectoryCommand command;
  command.mutable_revoke_claims()->mutable_ids()->Assign(ids.begin(), ids.end());
  WICK_TRY(busy_if_silent(names.commit(std::move(command))));
  return {};
}

}  // namespace wick::directory
