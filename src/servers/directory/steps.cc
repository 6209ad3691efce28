// What each step does to the state, once it has been checked.
#include "servers/directory/steps.h"

#include <algorithm>

#include "client/claims/claimant.h"
#include "protocol/claim_limits.h"
#include "protocol/gates.h"
#include "replica/skipped_numbers.h"
#include "servers/common/first_generation.h"
#include "servers/directory/appends.h"
#include "servers/directory/claims/claim_commands.h"
#include "servers/directory/claims/intents.h"
#include "servers/directory/floors.h"
#include "servers/directory/handovers.h"
#include "servers/directory/keys.h"
#include "servers/directory/link_sets.h"
#include "servers/directory/moved_files.h"
#include "servers/directory/outdated_marks.h"
#include "servers/directory/reading.h"
#include "servers/directory/removals.h"

namespace wick::directory {
namespace {

using stored::Step;

// Every change to a directory rewrites its record, so the list of holds in it stays short.
constexpr int kMaxHolds = 64;
// All of a job's outputs must be held at once.
constexpr int kMaxHoldsOfStaged = kMostNamedTogether;
constexpr int kMaxHoldsOfStagedBeforeGate = 2048;
// Backups rely on the time of a change, so a client may not set one that is further than this from the
// server's.
constexpr Duration kFurthestOwnTime = 1min;
// For replaying commands of format 2, in log time.
constexpr Duration kReservationLease = 6s;
constexpr Duration kWholeDirectoryLease = 900ms;

uint32_t default_mode(EntryKind kind) {
  if (kind == EntryKind::symlink) return 0777;
  return kind == EntryKind::directory ? 0755 : 0644;
}

// Under a claim on its name, a file may be committed long after it was made. The directory must not then look
// newer than what its job has written since.
int64_t time_after_put(const ClaimTable::Claims& on_name, int64_t before, int64_t changed, int64_t now) {
  const auto claim = std::ranges::find(on_name, stored::Claim::NAME, &stored::Claim::kind);
  if (claim == on_name.end()) return now;
  if (sets_time_when_granted(**claim)) return before;
  return before > now ? now : std::max(std::min(changed, now), before + 1);
}

}  // namespace

void record_history(Transaction& transaction, uint32_t format, uint64_t directory, std::string_view name,
                    stored::Entry entry, Ending ending) {
  const std::string key = key::history(directory, name, entry.version());
  stored::PastEntry past;
  *past.mutable_entry() = std::move(entry);
  // Whoever goes back to a version that has been replaced has chosen it.
  if (ending != Ending::removed || format < kFirstFormatWithMarks) past.mutable_entry()->clear_outdated();
  past.set_log_time(transaction.time().count());
  if (format >= kFirstFormatWithRemovals) past.set_log_index(transaction.index());
  past.set_wall_time(transaction.wall_time());
  past.set_removed(ending != Ending::replaced && ending != Ending::unfinished);
  past.set_unfinished(ending == Ending::unfinished);
  past.set_narrowed(ending == Ending::narrowed);
  past.set_forgotten(ending == Ending::forgotten);
  transaction.put(key, past.SerializeAsString());
}

void retire_directory(Transaction& transaction, uint32_t format, uint64_t object,
                      stored::Directory& directory, Ending ending) {
  directory.set_removed(true);
  directory.set_version(directory.version() + 1);
  stored::Entry marker;
  marker.set_version(directory.version());
  record_history(transaction, format, object, {}, marker, ending);
}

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
    WICK_CHECK(perform(step, subject).has_value());
  } else {
    store(step, subject);
  }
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
      retire_directory(transaction_, format_, step.object(), directory, Ending::removed);
      directory.set_removed_as(step.home_version());
      break;
    case Step::kRevive:
      directory.set_removed(false);
      directory.set_parent(step.revive());
      break;
    case Step::kReparent:
      directory.set_parent(step.reparent());
      break;
    case Step::kSeal:
      directory.set_sealed(true);
      break;
    case Step::kSetTime:
      directory.set_modified(step.set_time());
      break;
    case Step::kRevoke:
      directory.set_generation(next_generation(directory.generation(), step.skipped()));
      directory.set_revoked_by_name(step.by_name());
      break;
    case Step::kDestroy:
      erase_page_of_marks(transaction_, step.object(), directory);
      transaction_.erase(key::directory(step.object()));
      return {};
    default:
      panic("a directory step has no action");
  }
  store(step, subject);
  return {};
}

Result<stored::Entry> Steps::new_entry(const Step::Put& put, const Subject& subject) {
  stored::Entry entry = put.set_attributes() ? *subject.entry : put.entry();
  if (entry.home() && entry.object() == 0) {
    entry.set_object(created_);
    entry.set_generation(created_generation_);
  }
  if (put.has_pending()) {
    const stored::Entry& saved = names_.claims().find(put.pending())->pending().put().entry();
    entry.set_object(saved.object());
    entry.set_generation(saved.generation());
    entry.set_size(saved.size());
    entry.set_content(saved.content());
    names_.claims().erase(transaction_, put.pending());
  }
  if (put.has_admitted() || put.add_reference()) {
    Catalogue& catalogue = names_.catalogue();
    File file = WICK_TRY(put.has_admitted()
                             ? catalogue.create(transaction_, names_.id(), put.admitted(), {names_.id(), 0})
                             : catalogue.add_reference(transaction_, capability_of(names_.keys(), entry),
                                                       reference_of(entry)));
    entry.set_object(file.capability.object);
    if (put.has_admitted()) entry.set_generation(first_generation(transaction_));
    entry.set_size(file.size);
    entry.set_content(std::move(file.content));
  }

  if (put.has_claimed_at()) {
    WICK_TRY(names_.catalogue().owe_reference(transaction_, names_.id(), entry.object(), reference_of(entry),
                                              put.claimed_at()));
  }
  // An entry that has had a version has attributes, and keeps them.
  if (entry.version() == 0) {
    const bool same_kind = subject.entry && subject.entry->kind() == entry.kind();
    entry.set_mode(same_kind ? subject.entry->mode() : default_mode(kind_of(entry)));
  } else if (!entry.has_modified()) {
    entry.set_modified(entry.changed());
  }
  if (put.has_mode()) entry.set_mode(put.mode());
  if (put.has_rewrite()) {
    const bool is_file =
        subject.entry && kind_of(*subject.entry) == EntryKind::file && kind_of(entry) == EntryKind::file;
    if (is_file && put.rewrite().keeps_mode() && subject.entry->serial() == entry.serial())
      entry.set_mode(subject.entry->mode());
    entry.set_serial(is_file && subject.entry->links() <= 1 ? subject.entry->serial()
                                                            : put.rewrite().new_serial());
  }
  if (put.has_modified()) entry.set_modified(put.modified());
  if (put.has_modified() && put.set_attributes()) entry.clear_outdated();
  if (put.has_links()) entry.set_links(put.links());
  if (put.has_link()) *entry.mutable_link() = put.link();
  const int64_t now = transaction_.wall_time();
  const bool is_recent =
      put.changed() > now - kFurthestOwnTime.count() && put.changed() < now + kFurthestOwnTime.count();
  entry.set_changed(put.has_changed() && is_recent ? put.changed() : now);
  return entry;
}

Result<void> Steps::put(const Step& step, Subject& subject, Ending if_unfinished) {
  const Step::Put& put = step.put();
  stored::Directory& directory = subject.directory;
  const bool was_outdated = subject.entry && subject.entry->outdated();
  // The mark is no new version, so nobody's condition fails by it.
  if (marks_outdated(step)) {
    if (format_ >= kFirstFormatWithMarks) add_mark(transaction_, step, directory, was_outdated);
    if (!subject.entry) return {};
    subject.entry->set_outdated(true);
    transaction_.put(key::entry(step.object(), step.name()), subject.entry->SerializeAsString());
    return {};
  }
  last_named_.reset();
  stored::Entry entry = WICK_TRY(new_entry(put, subject));
  if (step.has_claim() && !step.claim().staged() && subject.entry && subject.entry->has_link())
    names_.link_changes().emplace_back(placed_by(step, subject.entry->link())).set_doubted(true);
  if (step.has_claim()) {
    const auto is_own = [&](const stored::Claim* claim) { return claim->claimant() == step.claimant(); };
    const bool has_no_rival =
        std::ranges::all_of(names_.claims().in_directory(step.object(), step.name()), is_own);
    reply_.set_has_no_rival(has_no_rival && put.tells_of_rivals());
    reply_.set_is_alone(has_no_rival && !subject.entry);
    return keep_pending(step, std::move(entry));
  }
  directory.set_version(
      versions_.for_entry(step.object(), step.name(), std::max(directory.version(), put.version_floor())));
  note_floor(directory, put);
  entry.set_version(directory.version());
  if (step.has_shown_rights()) {
    export_entry(names_.keys(), directory, step.shown_rights(), step.name(), entry, *reply_.add_entries());
    if (step.conceals()) conceal(*reply_.mutable_entries()->rbegin());
  }
  if (put.unfinished()) {
    record_history(transaction_, format_, step.object(), step.name(), std::move(entry), if_unfinished);
    return {};
  }
  remember_save(transaction_, step);
  inherit_handovers(transaction_, step);
  const bool is_back = format_ >= kFirstFormatWithMarks &&
                       brings_outdated_file_back(transaction_, step, directory, subject.entry);
  entry.set_outdated(is_back || clear_marks(transaction_, step, directory, was_outdated));
  if (const uint64_t old = subject.entry ? subject.entry->link().member() : 0; old != entry.link().member()) {
    if (old != 0) names_.link_changes().push_back(subject.entry->link());
    if (entry.has_link() && !put.has_link()) names_.link_changes().push_back(placed_by(step, entry.link()));
  }
  if (!put.amends() && !put.set_attributes()) {
    end_lapsed_claims(names_, transaction_, step);
    directory.set_modified(time_after_put(names_.claims().in_directory(step.object(), step.name()),
                                          directory.modified(), entry.changed(), transaction_.wall_time()));
    if (subject.entry) {
      if (is_tree_with_ticks(*subject.entry)) note_vacated(directory, step.name());
      const bool outgrown = subject.entry->interim() && subject.entry->version() == put.outgrows();
      record_history(transaction_, format_, step.object(), step.name(), std::move(*subject.entry),
                     outgrown ? Ending::forgotten : Ending::replaced);
    } else {
      directory.set_entries(directory.entries() + 1);
    }
  }
  if (!reserved_by_another(subject, put.reservation())) end_reservation(step, subject);
  if (has_claim(step, put.uses_claim(), stored::Claim::RESERVATION))
    names_.claims().erase(transaction_, put.uses_claim());
  transaction_.put(key::entry(step.object(), step.name()), entry.SerializeAsString());
  if (put.has_pending()) last_named_ = std::move(entry);
  return {};
}

Result<void> Steps::put_superseded(Step step, Subject& subject) {
  // Only this notice reaches the changer, whose cache would keep the entry of the reply.
  transaction_.invalidate({step.object()});
  if (has_claim(step, step.put().uses_claim(), stored::Claim::RESERVATION))
    names_.claims().erase(transaction_, step.put().uses_claim());
  // Its task has succeeded, so that task's own marks go.
  step.mutable_put()->set_builds_on(true);
  if (subject.entry && subject.entry->outdated()) {
    subject.entry->set_outdated(clear_marks(transaction_, step, subject.directory, true));
    transaction_.put(key::entry(step.object(), step.name()), subject.entry->SerializeAsString());
  }
  step.mutable_put()->set_unfinished(true);
  return put(step, subject, Ending::replaced);
}

Result<void> Steps::take_claim(const Step& step, uint64_t directory) {
  stored::Claim claim = step.claim();
  claim.set_object(directory);
  claim.set_name(std::string(name_of_claim(step, claim.kind())));
  if (claim.spares() > 0 && claim.first_spare() == 0) {
    claim.set_first_spare(take_sequences(claim.spares()));
    claim.set_spare_generation(first_generation(transaction_));
  }
  renew_intent(names_.claims(), claim);
  return names_.claims().put(transaction_, std::move(claim));
}

Result<void> Steps::keep_pending(const Step& step, stored::Entry entry) {
  export_entry(names_.keys(), {}, step.shown_rights(), step.name(), entry, *reply_.add_entries());
  if (has_claim(step, step.claim().id(), stored::Claim::PENDING_VERSION))
    drop_pending(names_, transaction_, names_.claims().find(step.claim().id())->pending());
  Step later = step;
  later.clear_claim();
  later.clear_recalled_through();
  later.clear_shown_rights();
  later.mutable_put()->clear_source();
  later.mutable_put()->clear_needs_claim();
  later.mutable_put()->clear_tells_of_rivals();
  if (later.put().has_rewrite()) later.mutable_put()->mutable_rewrite()->clear_yields();
  *later.mutable_put()->mutable_entry() = std::move(entry);
  Step taking = step;
  *taking.mutable_claim()->mutable_pending() = std::move(later);
  return take_claim(taking, step.object());
}

// The versions that earlier formats gave are below all of today's.
bool Steps::is_tree_with_ticks(const stored::Entry& entry) const {
  return kind_of(entry) == EntryKind::directory && format_ >= kFirstFormatWithTicks;
}

void Steps::remove(const Step& step, Subject& subject) {
  stored::Directory& directory = subject.directory;
  // A name that may be put back stays counted until that is settled.
  const bool ends = !step.remove().moves() && !step.remove().narrows() && !step.remove().has_moved();
  if (ends && subject.entry->has_link()) names_.link_changes().push_back(subject.entry->link());
  if (step.remove().moves()) {
    names_.searches().note_rename(*subject.entry);
  } else {
    const Ending ending = step.remove().renamed() ? Ending::replaced : Ending::removed;
    record_history(transaction_, format_, step.object(), step.name(), *subject.entry,
                   step.remove().narrows() ? Ending::narrowed : ending);
  }
  if (format_ < kFirstFormatWithMarks || !keep_marks_for_links(transaction_, step, directory, *subject.entry))
    clear_marks(transaction_, step, directory, false);
  end_lapsed_claims(names_, transaction_, step);
  transaction_.erase(key::entry(step.object(), step.name()));
  directory.set_entries(directory.entries() - 1);
  directory.set_version(versions_.after(std::max(directory.version(), step.remove().version_floor())));
  if (is_tree_with_ticks(*subject.entry) && !step.remove().floor_is_whole())
    note_vacated(directory, step.name());
  directory.set_modified(transaction_.wall_time());
}

void Steps::reserve(const Step& step, Subject& subject) {
  if (step.name().empty()) return reserve_whole(step, subject.directory);
  const uint64_t token = step.reserve().token();
  const bool held = subject.reservation && subject.reservation->token() == token;
  const bool takes =
      step.reserve().action() == Step::Reserve::TAKE ||
      (step.reserve().action() == Step::Reserve::TAKE_IF_FREE && check_name_is_free(step, subject, token));
  if (!takes && !held) return;
  if (step.reserve().action() == Step::Reserve::RELEASE) return end_reservation(step, subject);
  if (!subject.reservation) subject.directory.set_reservations(subject.directory.reservations() + 1);
  stored::Reservation reservation;
  reservation.set_token(token);
  reservation.set_expires((transaction_.time() + kReservationLease).count());
  transaction_.put(key::reservation(step.object(), step.name()), reservation.SerializeAsString());
}

void Steps::reserve_whole(const Step& step, stored::Directory& directory) {
  if (step.reserve().action() != Step::Reserve::RELEASE) {
    directory.mutable_reserved_whole()->set_token(step.reserve().token());
    directory.mutable_reserved_whole()->set_expires((transaction_.time() + kWholeDirectoryLease).count());
  } else if (directory.reserved_whole().token() == step.reserve().token()) {
    directory.clear_reserved_whole();
    names_.released();
  }
}

void Steps::end_reservation(const Step& step, Subject& subject) {
  if (!subject.reservation) return;
  transaction_.erase(key::reservation(step.object(), step.name()));
  subject.directory.set_reservations(subject.directory.reservations() - 1);
}

uint64_t Steps::take_sequences(uint64_t count) {
  auto counters = get_record<stored::DirectoryCounters>(transaction_, key::kCounters)
                      .value_or(stored::DirectoryCounters());
  const uint64_t first = std::max(counters.last_sequence(), sequence_of(kRootDirectory)) + 1;
  counters.set_format(format_);
  counters.set_last_sequence(first + count - 1);
  transaction_.put(key::kCounters, counters.SerializeAsString());
  return first + skipped_numbers(transaction_);
}

Result<void> Steps::use_spare(const Step& step) {
  const stored::Claim* found = names_.claims().find(step.spare_of());
  const uint64_t used = found == nullptr ? 0 : sequence_of(step.object()) - found->first_spare() + 1;
  if (used == 0 || used > found->spares()) return fail(Code::fenced, "a claim on a directory has been lost");
  stored::Claim claim = *found;
  claim.set_first_spare(claim.first_spare() + used);
  claim.set_spares(claim.spares() - used);
  return names_.claims().put(transaction_, std::move(claim));
}

Result<void> Steps::create(const Step& step) {
  // An earlier attempt at the same call keeps the claim's id until its part has been aborted.
  if (const stored::Claim* earlier = step.has_claim() ? names_.claims().find(step.claim().id()) : nullptr) {
    const auto directory = find_directory(transaction_, earlier->object());
    if (directory && is_held(*directory, {})) return held_up();
  }
  if (step.spare_of() != 0) WICK_TRY(use_spare(step));
  created_ = step.spare_of() != 0 ? step.object()
                                  : object_number(names_.id(), ObjectKind::directory, take_sequences(1));
  const stored::Claim* source = names_.claims().find(step.spare_of());
  created_generation_ = source != nullptr ? source->spare_generation() : first_generation(transaction_);
  stored::Directory directory = step.create();
  directory.set_generation(created_generation_);
  if (directory.modified() == 0) directory.set_modified(transaction_.wall_time());
  transaction_.put(key::directory(created_), directory.SerializeAsString());
  if (!step.has_claim()) return {};
  if (source == nullptr || !source->is_guess()) return take_claim(step, created_);
  // A claim on a name soon ends, so it hands its other numbers on.
  stored::Claim emptied = *source;
  Step inheriting = step;
  inheriting.mutable_claim()->set_first_spare(emptied.first_spare());
  inheriting.mutable_claim()->set_spares(emptied.spares());
  inheriting.mutable_claim()->set_spare_generation(emptied.spare_generation());
  emptied.clear_spares();
  WICK_TRY(names_.claims().put(transaction_, std::move(emptied)));
  return take_claim(inheriting, created_);
}

Result<void> Steps::revoke_file(const Step& step) {
  transaction_.observe({step.object()});
  if (WICK_TRY(names_.catalogue().generation(transaction_, step.object())) != step.generation()) {
    return fail(Code::bad_capability, "the file's capability has been revoked");
  }
  names_.catalogue().revoke(transaction_, step.object(), step.skipped(), step.by_name());
  return {};
}

}  // namespace wick::directory
