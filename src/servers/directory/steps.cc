// The order in which a step is checked, held and performed. The files step_*.cc have the parts.
#include "servers/directory/steps.h"

#include <algorithm>

#include "client/claims/claimant.h"
#include "protocol/claim_limits.h"
#include "protocol/gates.h"
#include "replica/skipped_numbers.h"
#include "servers/common/authors.h"
#include "servers/directory/claims/claim_commands.h"
#include "servers/directory/claims/intents.h"
#include "servers/directory/keys.h"
#include "servers/directory/link_sets.h"
#include "servers/directory/moved_files.h"
#include "servers/directory/outdated_marks.h"
#include "servers/directory/reading.h"
#include "servers/directory/sharing.h"

namespace wick::directory {
namespace {

using stored::Step;

// Every change to a directory rewrites its record, so the list of holds in it stays short.
constexpr int kMaxHolds = 64;
// All of a job's outputs must be held at once.
constexpr int kMaxHoldsOfStaged = kMostNamedTogether;
constexpr int kMaxHoldsOfStagedBeforeGate = 2048;

}  // namespace

void Steps::invalidate(const Step& step, const Subject& subject) {
  if (step.has_remove()) names_.courtesies().end(step.object(), step.name());
  // A changer keeps the result in its cache, but nobody may cache a name that another's claim hides. So the
  // whole directory is invalidated, since only that notice reaches the changer too.
  const auto is_anothers = [&](const stored::Claim* claim) {
    return forbids_caching(*claim) && claim->claimant() != step.claimant();
  };
  if (!step.name().empty() && !step.has_claim() &&
      std::ranges::any_of(names_.claims().in_directory(step.object(), step.name()), is_anothers)) {
    transaction_.invalidate({step.object()});
  }
  if (step.has_take() && step.name().empty())
    return transaction_.invalidate({.object = step.object(), .claimed_by = mark_of(step.claimant())});
  if (step.has_set_time()) return transaction_.invalidate({step.object(), std::string(kDirectoryTime)});
  transaction_.invalidate({step.object(), step.name(), subject.entry ? subject.entry->version() : 0});
  names_.listings().forget(step.object(), step.name());
  names_.recent_changes().note(transaction_.index(), step.object());
}

Steps::Subject Steps::load(const Step& step) {
  Subject subject;
  if (auto directory = find_directory(transaction_, step.object())) {
    subject.directory = std::move(*directory);
  } else {
    // No capability has this generation, so it cannot be revived either.
    subject.directory.set_removed(true);
    subject.directory.set_generation(UINT64_MAX);
  }
  if (step.name().empty()) return subject;
  subject.entry = get_record<stored::Entry>(transaction_, key::entry(step.object(), step.name()));
  if (subject.directory.reservations() > 0) {
    subject.reservation =
        get_record<stored::Reservation>(transaction_, key::reservation(step.object(), step.name()));
  }
  return subject;
}

void Steps::store(const Step& step, const Subject& subject) {
  transaction_.put(key::directory(step.object()), subject.directory.SerializeAsString());
}

Result<Step> Steps::with_last_entry(Step step) const {
  if (!last_named_) return fail(Code::exists, "a later version has taken the name");
  Step::Put& put = *step.mutable_put();
  const uint64_t reference = put.add_reference() ? put.entry().reference() : last_named_->reference();
  *put.mutable_entry() = *last_named_;
  put.mutable_entry()->set_reference(reference);
  put.clear_follows();
  return step;
}

Result<void> Steps::run(const Step& step) {
  if (step.has_create()) return create(step);
  if (step.put().follows()) return run(WICK_TRY(with_last_entry(step)));
  if (step.has_settle()) {
    WICK_TRY(hold_moves(transaction_, step.settle()));
    finish_moves(names_, transaction_, step.settle(), true);
    return {};
  }
  if (step.has_join()) {
    Step joining = step;
    WICK_TRY(hold_joining(transaction_, joining));
    finish_joining(transaction_, joining, true);
    return {};
  }
  if (wick::kind_of(step.object()) == ObjectKind::file) return revoke_file(step);
  Subject subject = load(step);
  WICK_TRY(check(step, subject));
  return perform(step, subject);
}

Result<void> Steps::hold(Step& step) {
  if (step.has_settle()) {
    ended_links_ = links_ended_by(transaction_, step.settle());
    return hold_moves(transaction_, step.settle());
  }
  if (step.has_join()) return hold_joining(transaction_, step);
  if (step.has_relink()) return hold_relinking(transaction_, step.relink());
  if (step.has_serialise()) {
    if (transaction_.get(key::kMoveLock)) return held_up();
    transaction_.put(key::kMoveLock, {});
    return {};
  }
  if (step.has_create()) {
    WICK_TRY(create(step));
    step.set_object(created_);
    step.mutable_create()->set_generation(created_generation_);
  }
  Subject subject = load(step);
  if (!step.has_create()) {
    WICK_TRY(check(step, subject));
    invalidate(step, subject);
    copy_intent(names_.claims(), step);
  }
  const bool names_version = step.put().has_pending();
  if (names_version && !step.put().unfinished() && subject.entry && subject.entry->has_link())
    *ended_links_.add_links() = subject.entry->link();
  if (names_version && !names_.claims().find(step.put().pending())->staged())
    return fail(Code::invalid, "only a staged version can be named from another group");
  const int most_staged = is_open(Gate::outputs_with_journals, transaction_.version())
                              ? kMaxHoldsOfStaged
                              : kMaxHoldsOfStagedBeforeGate;
  if (subject.directory.held_size() >= (names_version ? most_staged : kMaxHolds)) return held_up();
  subject.directory.add_held(step.name());
  // The caller may be answered before the step is finished, and may then ask for the time.
  if (!step.name().empty()) subject.directory.set_modified(transaction_.wall_time());
  // It may also change another name, which must then be listed after this one.
  if (step.has_remove() && has_kinds_of_change(format_)) {
    step.mutable_remove()->set_held_at(versions_.after(0));
    step.mutable_remove()->set_held_time(transaction_.wall_time());
  }
  store(step, subject);
  return {};
}

void Steps::finish(const Step& step, bool commit) {
  if (step.has_settle()) return finish_moves(names_, transaction_, step.settle(), commit);
  if (step.has_join()) return finish_joining(transaction_, step, commit);
  if (step.has_relink()) return finish_relinking(transaction_, step.relink(), commit);
  if (step.has_serialise()) return transaction_.erase(key::kMoveLock);
  if (step.has_create() && !commit) {
    if (has_claim(step, step.claim().id(), step.claim().kind()))
      names_.claims().erase(transaction_, step.claim().id());
    return transaction_.erase(key::directory(step.object()));
  }
  Subject subject = load(step);
  auto& held = *subject.directory.mutable_held();
  const auto hold = std::ranges::find(held, step.name());
  WICK_CHECK(hold != held.end());
  held.erase(hold);
  if (commit && !step.has_create()) {
    const int64_t time_shown = subject.directory.modified();
    WICK_CHECK(perform(step, subject).has_value());
    if (step.name().empty() || !has_kinds_of_change(format_)) return;
    // The hold has set the time, and the caller may have seen that since.
    subject.directory.set_modified(time_shown);
  }
  store(step, subject);
}

Result<void> Steps::perform(const Step& step, Subject& subject) {
  stored::Directory& directory = subject.directory;
  if (!step.has_reserve() && !(step.has_take() && !forbids_caching(step.claim()))) invalidate(step, subject);
  end_watches(names_, transaction_, step);
  const bool is_latest = take_place(names_.claims(), transaction_, step);
  switch (step.action_case()) {
    case Step::kPut:
      WICK_TRY(is_latest ? put(step, subject) : put_superseded(step, subject));
      break;
    case Step::kRemove:
      remove(step, subject);
      if (step.remove().has_moved()) WICK_TRY(record_move(transaction_, step, *subject.entry));
      break;
    case Step::kReserve:
      reserve(step, subject);
      break;
    case Step::kTake:
      WICK_TRY(take_claim(step, step.object()));
      end_lapsed_reservations(names_.claims(), transaction_, step);
      if (!sets_time_when_granted(step.claim())) return {};
      directory.set_modified(transaction_.wall_time());
      break;
    case Step::kRetire:
      entries_.retire(
          step.object(), directory,
          {Ending::removed, has_authors(format_) ? versions_.after(directory.version()) : 0, &step});
      directory.set_removed_as(step.home_version());
      break;
    case Step::kRevive:
      directory.set_removed(false);
      directory.set_parent(step.revive());
      directory.set_guard(directory.show().empty() ? step.revived_guard()
                                                   : std::max(step.revived_guard(), proto::PINNED));
      break;
    case Step::kReparent:
      directory.set_parent(step.reparent());
      break;
    case Step::kSeal:
      directory.set_sealed(true);
      break;
    case Step::kSetGuard:
      directory.set_guard(step.set_guard());
      break;
    case Step::kMakeShow:
      directory.set_show(step.make_show());
      directory.set_guard(std::max(directory.guard(), proto::PINNED));
      break;
    case Step::kSetTime:
      directory.set_modified(step.set_time());
      break;
    case Step::kRevoke:
      note_shares_to_end(transaction_, step.object(), directory.generation());
      directory.set_generation(next_generation(directory.generation(), step.skipped()));
      directory.set_revoked_by_name(step.by_name());
      if (step.has_by()) record_revocation(transaction_, step.object(), step.by(), false);
      break;
    case Step::kDestroy:
      erase_page_of_marks(transaction_, step.object(), directory);
      transaction_.erase(key::directory(step.object()));
      if (step.has_by()) record_revocation(transaction_, step.object(), step.by(), true);
      return {};
    default:
      panic("a directory step has no action");
  }
  store(step, subject);
  return {};
}

}  // namespace wick::directory
