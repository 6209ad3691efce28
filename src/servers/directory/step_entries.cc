// The steps that put an entry at a name, or remove one.
#include <algorithm>

#include "servers/common/first_generation.h"
#include "servers/directory/appends.h"
#include "servers/directory/claims/claim_commands.h"
#include "servers/directory/floors.h"
#include "servers/directory/handovers.h"
#include "servers/directory/link_sets.h"
#include "servers/directory/outdated_marks.h"
#include "servers/directory/reading.h"
#include "servers/directory/shows/guards.h"
#include "servers/directory/steps.h"
#include "servers/directory/viewer.h"

namespace wick::directory {
namespace {

using stored::Step;

// Backups rely on the time of a change, so a client may not set one that is further than this from the
// server's.
constexpr Duration kFurthestOwnTime = 1min;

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

// If the name has become a link since the plan was made, the reply has a dead capability.
GrantId shown_grant(const Step& step, const stored::Entry& entry) {
  if (step.shown_grant() != 0) return GrantId{step.shown_grant()};
  return evident_grant(GrantId{step.grant()}, entry).value_or(GrantId::ended);
}

// Whether the name goes on standing for the same thing.
bool only_amends(const Step::Put& put) { return put.amends() || put.set_attributes(); }

Ending ending_by(const Step::Put& put, const stored::Entry& old) {
  if (only_amends(put)) return put.revokes() ? Ending::revoked : Ending::amended;
  return old.interim() && old.version() == put.outgrows() ? Ending::forgotten : Ending::replaced;
}

int64_t grown_since(const Step::Put& put, const std::optional<stored::Entry>& old) {
  if (!old || ending_by(put, *old) != Ending::forgotten) return 0;
  return old->grown_since() != 0 ? old->grown_since() : old->changed();
}

Ending ending_by(const Step::Remove& remove) {
  if (remove.moves()) return Ending::moved;
  if (remove.narrows()) return Ending::narrowed;
  return remove.renamed() ? Ending::replaced : Ending::removed;
}

}  // namespace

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
    entries_.write(step.object(), step.name(), &*subject.entry);
    return {};
  }
  last_named_.reset();
  stored::Entry entry = WICK_TRY(new_entry(put, subject));
  if (!only_amends(put)) inherit_guard(entry, subject.entry);
  if (step.has_by() && !only_amends(put) && !put.moves_in()) *entry.mutable_by() = step.by();
  entry.clear_moved_by();
  entry.set_amended(has_kinds_of_change(format_) && only_amends(put));
  if (has_kinds_of_change(format_) && put.moves_in() && !only_amends(put))
    *entry.mutable_moved_by() = step.by();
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
  entry.set_grown_since(has_kinds_of_change(format_) ? grown_since(put, subject.entry) : 0);
  if (step.has_shown_rights()) {
    export_entry(names_.keys(), directory, step.shown_rights(), shown_grant(step, entry), step.name(), entry,
                 *reply_.add_entries());
    if (step.conceals()) conceal(*reply_.mutable_entries()->rbegin());
  }
  if (put.unfinished()) {
    entries_.record(step.object(), step.name(), entry, {if_unfinished, entry.version(), &step});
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
  if (!only_amends(put)) {
    end_lapsed_claims(names_, transaction_, step);
    directory.set_modified(time_after_put(names_.claims().in_directory(step.object(), step.name()),
                                          directory.modified(), entry.changed(), transaction_.wall_time()));
    if (!subject.entry) directory.set_entries(directory.entries() + 1);
    if (subject.entry && is_tree_with_ticks(*subject.entry)) note_vacated(directory, step.name());
  }
  if (!reserved_by_another(subject, put.reservation())) end_reservation(step, subject);
  if (has_claim(step, put.uses_claim(), stored::Claim::RESERVATION))
    names_.claims().erase(transaction_, put.uses_claim());
  count_guards(directory, subject.entry, &entry);
  const Ending ending = subject.entry ? ending_by(put, *subject.entry) : Ending::replaced;
  entries_.write(step.object(), step.name(), &entry, subject.entry ? &*subject.entry : nullptr,
                 {ending, entry.version(), &step});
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
    entries_.write(step.object(), step.name(), &*subject.entry);
  }
  step.mutable_put()->set_unfinished(true);
  return put(step, subject, Ending::replaced);
}

Result<void> Steps::keep_pending(const Step& step, stored::Entry entry) {
  export_entry(names_.keys(), {}, step.shown_rights(), shown_grant(step, entry), step.name(), entry,
               *reply_.add_entries());
  if (has_claim(step, step.claim().id(), stored::Claim::PENDING_VERSION))
    drop_pending(names_, transaction_, names_.claims().find(step.claim().id())->pending());
  Step later = step;
  later.clear_claim();
  later.clear_recalled_through();
  later.clear_shown_rights();
  later.clear_grant();  // What has been saved stays.
  later.clear_membership();
  later.clear_obeys_guards();
  later.mutable_put()->clear_source();
  later.mutable_put()->clear_needs_claim();
  later.mutable_put()->clear_tells_of_rivals();
  if (later.put().has_rewrite()) later.mutable_put()->mutable_rewrite()->clear_yields();
  entry.clear_guard();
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
  if (step.remove().moves()) names_.searches().note_rename(*subject.entry);
  if (format_ < kFirstFormatWithMarks || !keep_marks_for_links(transaction_, step, directory, *subject.entry))
    clear_marks(transaction_, step, directory, false);
  end_lapsed_claims(names_, transaction_, step);
  count_guards(directory, subject.entry, nullptr);
  directory.set_entries(directory.entries() - 1);
  directory.set_version(versions_.after(std::max(directory.version(), step.remove().version_floor())));
  entries_.write(step.object(), step.name(), nullptr, &*subject.entry,
                 {ending_by(step.remove()), directory.version(), &step});
  if (is_tree_with_ticks(*subject.entry) && !step.remove().floor_is_whole())
    note_vacated(directory, step.name());
  directory.set_modified(transaction_.wall_time());
}

}  // namespace wick::directory
