#include "servers/directory/shows/guards.h"

#include "protocol/gates.h"
#include "servers/directory/reading.h"

namespace wick::directory {
namespace {

using stored::Step;

// Its writer was told that it had been saved, before there was a guard.
bool names_closed_file(const ClaimTable& claims, const Step& step) {
  const stored::Claim* claim = step.put().has_pending() ? claims.find(step.put().pending()) : nullptr;
  return claim != nullptr && !claim->staged() && !claim->lapsed();
}

Result<void> check_caller(NameGroup& names, const Step& step, const stored::Directory& directory,
                          proto::Guard on_name) {
  if (step.has_revive() || only_observes(step) || names_closed_file(names.claims(), step)) return {};
  const bool is_reserved = directory.guard() == proto::RESERVED || on_name == proto::RESERVED;
  const bool unseats = step.has_remove() || (step.has_put() && !step.put().set_attributes());
  if (!is_reserved && !(on_name == proto::PINNED && unseats)) return {};
  // Its maker goes on without the claim, and is refused when it tries the change itself.
  if (claims_name(step) || (step.has_take() && step.name().empty()))
    return fail(Code::exists, "others are using the name");
  ++names.loop().counter("show_changes_refused_total");
  if (directory.guard() == proto::RESERVED)
    return fail(Code::denied, "the folder is reserved, so only a lead can change it");
  return fail(Code::denied, quoted_name(step.name()) +
                                (is_reserved ? " is reserved, so only a lead can change it"
                                             : " has something reserved in it, so only a lead can move it"));
}

Result<void> check_arrival(const Step::Put& put, const stored::Directory& directory) {
  if (put.set_attributes() || put.unfinished()) return {};
  const stored::Entry& entry = put.entry();
  const bool lacks_guard = entry.home() && entry.guard() != proto::RESERVED && !put.amends() &&
                           directory.guard() == proto::RESERVED;
  if (!lacks_guard && (entry.guard() == proto::UNGUARDED || directory.guard() != proto::UNGUARDED)) return {};
  if (!put.moves_in()) return held_up();
  return fail(
      Code::cross_grant,
      lacks_guard
          ? "only a reserved folder can be moved into another; reserve it first, or copy it"
          : "the folder is reserved, or has something reserved in it; release that first, or copy it");
}

}  // namespace

void heed_guards(const NameGroup& names, const Capability& capability, Step& step) {
  if (!capability.allows(kDestroy) && is_open(Gate::shows, names.group().version()))
    step.set_obeys_guards(true);
}

Result<void> check_guards(NameGroup& names, const Step& step, const stored::Directory& directory,
                          const std::optional<stored::Entry>& present) {
  if (step.obeys_guards())
    WICK_TRY(check_caller(names, step, directory, present ? present->guard() : proto::UNGUARDED));
  if (step.has_set_guard() && step.set_guard() == proto::UNGUARDED && directory.guarded_names() > 0)
    return held_up();
  return step.has_put() ? check_arrival(step.put(), directory) : Result<void>();
}

void inherit_guard(stored::Entry& entry, const std::optional<stored::Entry>& present) {
  if (present && !present->home() && !entry.home() && present->guard() == proto::RESERVED)
    entry.set_guard(proto::RESERVED);
}

void count_guards(stored::Directory& directory, const std::optional<stored::Entry>& present,
                  const stored::Entry* next) {
  const int had = present && present->guard() != proto::UNGUARDED ? 1 : 0;
  const int has = next != nullptr && next->guard() != proto::UNGUARDED ? 1 : 0;
  directory.set_guarded_names(directory.guarded_names() + has - had);
}

}  // namespace wick::directory
