#include "servers/directory/claims/closed_edits.h"

#include <algorithm>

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

bool changes_file(const stored::Step& step) {
  const stored::Step::Put& put = step.put();
  return builds_on_entry(step) || (step.has_put() && !put.set_attributes() && !put.amends() &&
                                   !put.unfinished() && !put.has_pending());
}

// The recalls also tell the holders that their versions may be named without them.
Result<std::vector<uint64_t>> closed_by_all_writers(NameGroup& names, const stored::Step& step) {
  std::vector<uint64_t> closed;
  if (step.name().empty() || !changes_file(step)) return closed;
  std::vector<stored::Claim> versions;
  for (const stored::Claim* claim : names.claims().in_directory(step.object(), step.name())) {
    if (claim->has_pending() && !claim->lapsed() && !claim->lapses() && claim->claimant() != step.claimant())
      versions.push_back(*claim);
  }
  proto::RecallRequest request;
  request.set_for_change(true);
  for (const stored::Claim& version : versions) {
    if (WICK_TRY(names.recalls().ask(version, request)).closed()) closed.push_back(version.id());
  }
  return closed;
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
  std::vector<uint64_t> ids = WICK_TRY(closed_by_all_writers(names, step));
  WICK_TRY(names.recalls().recall_all(closed_edits_before(names.claims(), step)));
  for (const uint64_t id : closed_edits_before(names.claims(), step)) {
    if (std::ranges::count(ids, id) == 0) ids.push_back(id);
  }
  if (ids.empty()) return {};
  stored::DirectoryCommand command;
  command.mutable_revoke_claims()->mutable_ids()->Assign(ids.begin(), ids.end());
  WICK_TRY(busy_if_silent(names.commit(std::move(command))));
  return {};
}

}  // namespace wick::directory
