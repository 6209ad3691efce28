// Whether a step may happen. Nothing here changes the state.
#include <fmt/format.h>

#include <algorithm>

#include "servers/directory/appends.h"
#include "servers/directory/claims/closed_edits.h"
#include "servers/directory/claims/intents.h"
#include "servers/directory/keys.h"
#include "servers/directory/outdated_marks.h"
#include "servers/directory/reading.h"
#include "servers/directory/shows/guards.h"
#include "servers/directory/steps.h"

namespace wick::directory {
namespace {

using stored::Step;

std::unexpected<Error> already_exists(std::string_view name) {
  return fail(Code::exists, quoted_name(name) + " exists already");
}

Result<void> check_condition(const Step& step, const std::optional<stored::Entry>& entry) {
  if (step.if_serial() != 0 && (!entry || entry->serial() != step.if_serial() || entry->links() > 1))
    return fail(Code::version_conflict, quoted_name(step.name()) + " stands for another file");
  const uint64_t version = entry ? entry->version() : 0;
  if (!step.has_if_version() || step.if_version() == version) return {};
  const uint64_t base = step.put().rewrite().base();
  if (base != 0 && entry && entry->object() == base && entry->links() <= 1) return {};
  if (step.if_version() == 0) return already_exists(step.name());
  return fail(Code::version_conflict,
              version == 0 ? fmt::format("{} does not exist any more", quoted_name(step.name()))
                           : fmt::format("{} is at version {}, not {}", quoted_name(step.name()), version,
                                         step.if_version()));
}

}  // namespace

bool Steps::reserved_by_another(const Subject& subject, uint64_t token) const {
  return subject.reservation && subject.reservation->token() != token &&
         Duration(subject.reservation->expires()) > transaction_.time();
}

bool Steps::reserved_whole_by_another(const Subject& subject, uint64_t reserver) const {
  const stored::Reservation& whole = subject.directory.reserved_whole();
  return whole.token() != reserver && Duration(whole.expires()) > transaction_.time();
}

bool Steps::has_claim(const Step& step, uint64_t id, stored::Claim::Kind kind) const {
  const stored::Claim* claim = names_.claims().find(id);
  return claim != nullptr && claim->kind() == kind && claim->object() == step.object() &&
         claim->name() == name_of_claim(step, kind);
}

// A directory or a name that another has claimed may differ from what the step was planned for.
Result<void> Steps::check_claims(const Step& step) {
  if (step.has_reparent()) return {};
  const bool changes_names = step.name().empty() ? step.has_retire() || step.has_destroy() || step.has_seal()
                                                 : !step.put().unfinished() && !is_intent(step.claim());
  for (const stored::Claim* claim : names_.claims().in_directory(step.object(), step.name())) {
    if (claim->claimant() == step.claimant() || claim->lapsed() || names_.claims().lets_name(*claim, step))
      continue;
    if (must_give_way(*claim, step)) names_.recalls().contest(claim->id());
    if (claims_name(step)) return fail(Code::exists, "others are using the name");
    if (must_give_way(*claim, step) && changes_names) return held_up();
    // It does not wait, since two jobs' batches could then wait for each other. If the directory's holder has
    // removed it meanwhile, that batch is refused.
    if (occupies(step) && claim->kind() == stored::Claim::DIRECTORY) names_.recalls().contest(claim->id());
    if (occupies(step)) continue;
    if (claim->kind() == stored::Claim::DIRECTORY ||
        ((claim->kind() == stored::Claim::NAME || is_guard(*claim)) && changes_names)) {
      names_.recalls().contest(claim->id());
      return held_up();
    }
  }
  return {};
}

Result<void> Steps::check_name_is_free(const Step& step, const Subject& subject, uint64_t token) {
  for (const stored::Claim* claim : names_.claims().in_directory(step.object(), step.name())) {
    if (reserves_against(*claim, step)) return already_exists(step.name());
  }
  if (subject.entry || reserved_by_another(subject, token)) return already_exists(step.name());
  const bool on_record = subject.reservation && subject.reservation->token() == token;
  if (!on_record && reserved_whole_by_another(subject, step.reserver())) return held_up();
  return {};
}

// It may have been saved after the recalls that made way for the step.
bool Steps::is_pending_for_another(const Step& step, uint64_t after_ticket) const {
  return std::ranges::any_of(
      names_.claims().in_directory(step.object(), step.name()), [&](const stored::Claim* claim) {
        return claim->kind() == stored::Claim::PENDING_VERSION && !claim->lapsed() &&
               claim->claimant() != step.claimant() && claim->first_ticket() > after_ticket;
      });
}

// A name that was given out under a reservation of all the directory's may since have got its own.
const stored::Claim* Steps::reservation_for(const Step& step) const {
  for (const stored::Claim* claim : names_.claims().in_directory(step.object(), step.name())) {
    const uint64_t used = step.put().uses_claim();
    if (claim->kind() == stored::Claim::RESERVATION && (claim->id() == used || claim->part_of() == used))
      return claim;
  }
  return nullptr;
}

Result<void> Steps::check_put(const Step& step, const Subject& subject) {
  const Step::Put& put = step.put();
  if (put.unfinished()) return {};
  WICK_TRY(check_not_saved(transaction_, step));
  WICK_TRY(check_intent(names_.claims(), step));
  const uint64_t token = put.reservation();
  const stored::Claim* reservation = put.uses_claim() != 0 ? reservation_for(step) : nullptr;
  // The name may be a lock that another machine has had meanwhile. A pending version has kept others out too.
  if (put.needs_claim() && reservation == nullptr &&
      (!put.has_pending() || names_.claims().find(put.pending())->lapsed()))
    return fail(Code::exists,
                "another machine may have made " + quoted_name(step.name()) + " while this one was silent");
  const bool lapsed = (token != 0 && (!subject.reservation || subject.reservation->token() != token)) ||
                      (put.uses_claim() != 0 && (reservation == nullptr || reservation->lapsed()));
  const bool exclusive = lapsed || (step.has_if_version() && step.if_version() == 0 && !put.has_rewrite());
  // That version's writer has been told that its close succeeded, and could not be told otherwise.
  const auto would_fail = [&](const stored::Claim* claim) {
    return claim->kind() == stored::Claim::PENDING_VERSION && claim->id() != step.claim().id() &&
           !claim->lapsed() && !claim->staged() && claim->pending().has_if_version();
  };
  if (put.rewrite().yields() && !put.has_pending() &&
      std::ranges::any_of(names_.claims().in_directory(step.object(), step.name()), would_fail)) {
    return fail(Code::version_conflict, "another machine is closing " + quoted_name(step.name()));
  }
  if (lapsed && !put.has_pending() && is_pending_for_another(step)) return already_exists(step.name());
  if (exclusive) WICK_TRY(check_name_is_free(step, subject, token));
  if (!subject.entry || step.has_planned() || put.set_attributes()) return {};
  if (subject.entry->home() ||
      (put.spares_directory_links() && kind_of(*subject.entry) == EntryKind::directory)) {
    return fail(Code::is_directory, quoted_name(step.name()) + " is a directory");
  }
  return {};
}

Result<void> Steps::check_name_step(const Step& step, const Subject& subject) {
  if (subject.directory.sealed() && !step.put().recounts())
    return fail(Code::denied, "the directory is sealed, so it never changes");
  if (occupies(step)) return {};
  if (is_held(subject.directory, step.name())) return held_up();
  transaction_.observe({step.object(), step.name()});
  const uint64_t version = subject.entry ? subject.entry->version() : 0;
  if (step.has_planned() && step.planned() != version) return held_up();
  if (marks_outdated(step) && format_ >= kFirstFormatWithMarks) return {};
  if (!subject.entry && (step.has_remove() || step.put().set_attributes())) return no_such_name(step.name());
  if (step.put().has_pending() && !has_claim(step, step.put().pending(), stored::Claim::PENDING_VERSION))
    return fail(Code::not_found, "the version is not pending any more");
  WICK_TRY(check_condition(step, subject.entry));
  // The holder of a new name's pending version answers for that name until it is recalled.
  if (!subject.entry && step.has_recalled_through() && is_pending_for_another(step, step.recalled_through()))
    return held_up();
  // One may have been saved since the others were named.
  if (!closed_edits_before(names_.claims(), step).empty()) return held_up();

  if (step.has_put()) return check_put(step, subject);
  if (only_observes(step)) return {};
  if (claims_name(step)) {
    const bool is_directory = subject.entry && kind_of(*subject.entry) == EntryKind::directory;
    return is_directory ? already_exists(step.name()) : Result<void>();
  }
  if (step.claim().part_of() != 0 && names_.claims().find(step.claim().part_of()) == nullptr)
    return already_exists(step.name());
  if (step.has_take())
    return is_pending_for_another(step) ? already_exists(step.name()) : check_name_is_free(step, subject, 0);
  if (step.has_remove() && subject.entry->home() && !step.has_planned()) return held_up();
  if (step.has_reserve() && step.reserve().action() == Step::Reserve::TAKE) {
    return check_name_is_free(step, subject, step.reserve().token());
  }
  return {};
}

Result<void> Steps::check_empty(const Step& step, const Subject& subject) {
  if (subject.directory.entries() > 0) return fail(Code::not_empty, "the directory is not empty");
  if (reserved_whole_by_another(subject, 0)) return held_up();
  bool reserved =
      std::ranges::any_of(names_.claims().in_directory(step.object(), {}),
                          [&](const stored::Claim* claim) { return reserves_against(*claim, step); });
  if (!reserved && subject.directory.reservations() > 0) {
    const std::string prefix = key::reservation(step.object(), {});
    transaction_.scan(prefix, prefix_end(prefix), [&](std::string_view, std::string_view value) {
      reserved = Duration(parse_record<stored::Reservation>(value).expires()) > transaction_.time();
      return !reserved;
    });
  }
  if (reserved) return fail(Code::not_empty, "a file is being created in the directory");
  return {};
}

Result<void> Steps::check(const Step& step, const Subject& subject) {
  const stored::Directory& directory = subject.directory;
  if (has_ended(transaction_, GrantId{step.grant()}) || has_ended(transaction_, GrantId{step.membership()}))
    return grant_has_ended();
  if (is_held(directory, {})) return held_up();
  WICK_TRY(check_claims(step));
  if (step.has_revive() && !directory.removed()) {
    return fail(Code::exists, "the directory has been restored already, under another name");
  }
  const bool gone = directory.removed() && !step.has_revive();
  if (gone || (step.has_generation() && step.generation() != directory.generation())) {
    transaction_.observe({step.object()});
    // A step with no capability of its own was planned for a directory that existed, so the plan is made
    // again.
    if (!step.has_generation()) return held_up();
    if (gone) return fail(Code::not_found, "the directory does not exist any more");
    return fail(Code::bad_capability, "the directory's capability has been revoked");
  }
  WICK_TRY(check_guards(names_, step, directory, subject.entry));
  if (!step.name().empty()) return check_name_step(step, subject);
  if (step.has_reserve()) {
    const bool shared =
        directory.reservations() > 0 || reserved_whole_by_another(subject, step.reserve().token());
    if (step.reserve().action() == Step::Reserve::RELEASE || !(shared || directory.sealed())) return {};
    return fail(Code::exists, "others are creating files in the directory");
  }

  if (step.has_take()) {
    // Its holder will trust its cache, so that must first have heard of every earlier change.
    if (step.claim().kind() == stored::Claim::RESERVATION) transaction_.observe({step.object()});
    const auto is_anothers = [&](const stored::Claim* claim) {
      return shares_directory(*claim, step.claimant());
    };
    const bool shared = std::ranges::any_of(names_.claims().in_directory(step.object(), {}), is_anothers);
    if (!shared && !directory.sealed() && directory.held().empty()) return {};
    return fail(Code::exists, "others are using the directory");
  }

  transaction_.observe({step.object()});
  // These steps do not wait for held names, which they do not touch. Otherwise a stream of renames could
  // put them off for ever.
  if (step.has_revoke() || step.has_reparent()) return {};
  if (!directory.held().empty() || (step.has_planned() && step.planned() != directory.version())) {
    return held_up();
  }
  if (step.has_set_time() && directory.sealed()) {
    return fail(Code::denied, "the directory is sealed, so it never changes");
  }
  // Otherwise `rm -r` would take the snapshots that are there to undo it.
  if ((step.has_destroy() || step.has_retire()) && transaction_.get(key::shelved(step.object(), {})))
    return fail(Code::not_empty, "the directory has snapshots, which `wick snapshot remove` ends");
  if (step.has_destroy() || (step.has_retire() && !(step.retire() && directory.sealed()))) {
    return check_empty(step, subject);
  }
  return {};
}

}  // namespace wick::directory
