// What each step does to the state, once it has been checked.
#include "servers/directory/steps.h"

#include <algorithm>

#include "client/name_lease.h"
#include "servers/directory/keys.h"
#include "servers/directory/reading.h"

namespace wick::directory {
namespace {

using stored::Step;

// Every change to a directory rewrites its record, so the list of holds in it stays short.
constexpr int kMaxHolds = 64;

uint32_t default_mode(EntryKind kind) {
  if (kind == EntryKind::symlink) return 0777;
  return kind == EntryKind::directory ? 0755 : 0644;
}

}  // namespace

void record_history(Transaction& transaction, uint64_t directory, std::string_view name, stored::Entry entry,
                    Ending ending) {
  const std::string key = key::history(directory, name, entry.version());
  stored::PastEntry past;
  *past.mutable_entry() = std::move(entry);
  past.set_log_time(transaction.time().count());
  past.set_wall_time(transaction.wall_time());
  past.set_removed(ending != Ending::replaced);
  past.set_forgotten(ending == Ending::forgotten);
  transaction.put(key, past.SerializeAsString());
}

void retire_directory(Transaction& transaction, uint64_t object, stored::Directory& directory,
                      Ending ending) {
  directory.set_removed(true);
  directory.set_version(directory.version() + 1);
  stored::Entry marker;
  marker.set_version(directory.version());
  record_history(transaction, object, {}, marker, ending);
}

Topic Steps::outdated_by(const Step& step) {
  return {step.object(), step.has_set_time() ? std::string(kDirectoryTime) : step.name()};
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

Result<void> Steps::run(const Step& step) {
  if (step.has_create()) {
    create(step);
    return {};
  }
  if (wick::kind_of(step.object()) == ObjectKind::file) return revoke_file(step);
  Subject subject = load(step);
  WICK_TRY(check(step, subject));
  return perform(step, subject);
}

Result<void> Steps::hold(Step& step) {
  if (step.has_serialise()) {
    if (transaction_.get(key::kMoveLock)) return held_up();
    transaction_.put(key::kMoveLock, {});
    return {};
  }
  if (step.has_create()) {
    create(step);
    step.set_object(created_);
  }
  Subject subject = load(step);
  if (!step.has_create()) {
    WICK_TRY(check(step, subject));
    transaction_.invalidate(outdated_by(step));
  }
  if (subject.directory.held_size() >= kMaxHolds) return held_up();
  subject.directory.add_held(step.name());
  // The caller may be answered before the step is finished, and may then ask for the time.
  if (!step.name().empty()) subject.directory.set_modified(transaction_.wall_time());
  store(step, subject);
  return {};
}

void Steps::finish(const Step& step, bool commit) {
  if (step.has_serialise()) return transaction_.erase(key::kMoveLock);
  if (step.has_create() && !commit) return transaction_.erase(key::directory(step.object()));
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
  if (!step.has_reserve()) transaction_.invalidate(outdated_by(step));
  switch (step.action_case()) {
    case Step::kPut:
      WICK_TRY(put(step, subject));
      break;
    case Step::kRemove:
      remove(step, subject);
      break;
    case Step::kReserve:
      reserve(step, subject);
      break;
    case Step::kRetire:
      retire_directory(transaction_, step.object(), directory, Ending::removed);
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
      directory.set_generation(directory.generation() + 1);
      break;
    case Step::kDestroy:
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
  if (entry.home() && entry.object() == 0) entry.set_object(created_);
  if (put.has_admitted() || put.add_reference()) {
    Catalogue& catalogue = names_.catalogue();
    File file = WICK_TRY(put.has_admitted()
                             ? catalogue.create(transaction_, names_.id(), put.admitted(), {names_.id(), 0})
                             : catalogue.add_reference(transaction_, capability_of(names_.keys(), entry),
                                                       reference_of(entry)));
    entry.set_object(file.capability.object);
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
  if (put.has_modified()) entry.set_modified(put.modified());
  entry.set_changed(transaction_.wall_time());
  return entry;
}

Result<void> Steps::put(const Step& step, Subject& subject) {
  const Step::Put& put = step.put();
  stored::Directory& directory = subject.directory;
  stored::Entry entry = WICK_TRY(new_entry(put, subject));
  directory.set_version(std::max(directory.version(), put.version_floor()) + 1);
  entry.set_version(directory.version());
  if (!put.amends() && !put.set_attributes()) {
    directory.set_modified(transaction_.wall_time());
    if (subject.entry) {
      record_history(transaction_, step.object(), step.name(), std::move(*subject.entry), Ending::replaced);
    } else {
      directory.set_entries(directory.entries() + 1);
    }
  }
  if (!reserved_by_another(subject, put.reservation())) end_reservation(step, subject);
  transaction_.put(key::entry(step.object(), step.name()), entry.SerializeAsString());
  if (step.has_shown_rights()) {
    export_entry(names_.keys(), directory, step.shown_rights(), step.name(), entry, *reply_.add_entries());
  }
  return {};
}

void Steps::remove(const Step& step, Subject& subject) {
  stored::Directory& directory = subject.directory;
  if (!step.remove().moves()) {
    record_history(transaction_, step.object(), step.name(), *subject.entry, Ending::removed);
  }
  transaction_.erase(key::entry(step.object(), step.name()));
  directory.set_entries(directory.entries() - 1);
  directory.set_version(std::max(directory.version(), step.remove().version_floor()) + 1);
  directory.set_modified(transaction_.wall_time());
}

void Steps::reserve(const Step& step, Subject& subject) {
  if (step.name().empty()) return reserve_whole(step, subject.directory);
  const uint64_t token = step.reserve().token();
  const bool held = subject.reservation && subject.reservation->token() == token;
  const bool takes =
      step.reserve().action() == proto::NameEdit::TAKE ||
      (step.reserve().action() == proto::NameEdit::TAKE_IF_FREE && check_name_is_free(step, subject, token));
  if (!takes && !held) return;
  if (step.reserve().action() == proto::NameEdit::RELEASE) return end_reservation(step, subject);
  if (!subject.reservation) subject.directory.set_reservations(subject.directory.reservations() + 1);
  stored::Reservation reservation;
  reservation.set_token(token);
  reservation.set_expires((transaction_.time() + kReservationLease).count());
  transaction_.put(key::reservation(step.object(), step.name()), reservation.SerializeAsString());
}

void Steps::reserve_whole(const Step& step, stored::Directory& directory) {
  if (step.reserve().action() != proto::NameEdit::RELEASE) {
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

void Steps::create(const Step& step) {
  auto counters = get_record<stored::DirectoryCounters>(transaction_, key::kCounters)
                      .value_or(stored::DirectoryCounters());
  counters.set_format(kFormat);
  counters.set_last_sequence(std::max(counters.last_sequence(), sequence_of(kRootDirectory)) + 1);
  transaction_.put(key::kCounters, counters.SerializeAsString());
  created_ = object_number(names_.id(), ObjectKind::directory, counters.last_sequence());
  stored::Directory directory = step.create();
  if (directory.modified() == 0) directory.set_modified(transaction_.wall_time());
  transaction_.put(key::directory(created_), directory.SerializeAsString());
}

Result<void> Steps::revoke_file(const Step& step) {
  transaction_.observe({step.object()});
  if (WICK_TRY(names_.catalogue().generation(transaction_, step.object())) != step.generation()) {
    return fail(Code::bad_capability, "the file's capability has been revoked");
  }
  names_.catalogue().revoke(transaction_, step.object());
  return {};
}

}  // namespace wick::directory
