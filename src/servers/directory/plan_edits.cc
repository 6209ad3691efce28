// Plans for the edits within one directory.
#include <algorithm>
#include <map>
#include <set>

#include "protocol/claim_limits.h"
#include "servers/common/authors.h"
#include "servers/directory/floors.h"
#include "servers/directory/history.h"
#include "servers/directory/keys.h"
#include "servers/directory/moved_files.h"
#include "servers/directory/planner.h"
#include "servers/directory/reading.h"
#include "servers/directory/removals.h"
#include "servers/directory/shows/guards.h"
#include "servers/directory/viewer.h"
#include "wick/names.h"

namespace wick::directory {
namespace {

using proto::NameEdit;
using stored::Step;

constexpr uint32_t kModeBits = 07777;
constexpr size_t kClaimsAtOnce = 64;
constexpr size_t kSavesAtOnce = 32;

Result<void> check_way_back(const NameEdit& edit, const proto::ChangeOrigin& origin) {
  if (!origin.has_fence() || !edit.has_unlink() || edit.unlink() != NameEdit::NOT_DIRECTORY ||
      std::cmp_greater(edit.way_back().folders_size(), kLongestWayBack))
    return fail(Code::invalid, "only a file that a task moves can be put back");
  WICK_TRY(Capability::from_wire(edit.way_back().root()));
  for (const auto& folder : edit.way_back().folders()) WICK_TRY(check_name(folder.name()));
  return {};
}

Result<void> check_batch(const proto::ChangeRequest& request) {
  if (static_cast<size_t>(request.edits_size()) > kMostNamedTogether) {
    return fail(Code::too_large,
                "a batch can have at most " + std::to_string(kMostNamedTogether) + " changes");
  }
  std::set<std::string_view> seen;
  for (const NameEdit& edit : request.edits()) {
    if (!edit.name().empty() ||
        !(edit.has_set_attributes() || edit.has_occupy() || (edit.has_reserve() && !edit.claim().hides())))
      WICK_TRY(check_name(edit.name()));
    if (edit.mode() > kModeBits) return fail(Code::invalid, "a mode has only permission bits, up to 07777");
    if (edit.save().then_unlink() && (edit.unfinished() || edit.has_output()))
      return fail(Code::invalid, "only a file that takes its name can be removed from it");
    if (edit.has_way_back()) WICK_TRY(check_way_back(edit, request.origin()));
    if (std::cmp_greater(edit.settles_size(), kMostMoves))
      return fail(Code::too_large, "a change settles too many moves");
    if (request.edits_size() > 1 && !seen.insert(edit.name()).second) {
      return fail(Code::invalid, "the batch changes " + quoted_name(edit.name()) + " twice");
    }
  }
  return {};
}

// Whether the edit adds to the stored state. The other edits go on working when the disks are full.
bool adds_state(const NameEdit& edit) {
  return !edit.has_unlink() && !edit.has_publish() && !edit.has_set_attributes() && !edit.has_occupy();
}

// Whatever has been saved can still be named, moved, removed and restored in a tree that is over its quota.
bool takes_space(const NameEdit& edit) {
  return edit.has_save() || edit.has_link() || edit.has_mkdir() || edit.has_symlink() || edit.has_reserve();
}

// A lookup must find every restriction that cannot be derived. Only the service can tell if they are genuine.
Result<void> link_foreign(const Capability& capability, const NameEdit& edit, stored::Entry& entry) {
  if (capability.grant != GrantId::none)
    return fail(Code::bad_capability, "only a file's or directory's capability can have a grant");
  entry.add_foreign(capability.wire());
  auto given = edit.restrictions().begin();
  for (Rights keep = 0; keep < capability.rights; ++keep) {
    if (!capability.allows(keep) || capability.restricted(keep)) continue;
    if (given == edit.restrictions().end()) return fail(Code::invalid, "the link lacks a restriction");
    const Capability narrower = WICK_TRY(Capability::from_wire(*given++));
    if (narrower.rights != keep || narrower.grant != GrantId::none || !narrower.same_object(capability))
      return fail(Code::bad_capability, "the capability's service gave a wrong restriction of it");
    entry.add_foreign(narrower.wire());
  }
  return {};
}

Result<bool> spreads_children(NameGroup& names, uint64_t directory) {
  return names.group().query([&](View& view) -> Result<bool> {
    return Placement::spreads_children_of(find_directory(view, directory).value_or(stored::Directory()));
  });
}

stored::Claim::Kind kind_on_new_directory(const proto::ClaimTerms& terms) {
  if (terms.purpose() == proto::ClaimTerms::OCCUPY) return stored::Claim::OCCUPANCY;
  const bool only_reserves = terms.purpose() == proto::ClaimTerms::RESERVE && !terms.hides();
  return only_reserves ? stored::Claim::RESERVATION : stored::Claim::DIRECTORY;
}

}  // namespace

Result<Plan> Planner::change(const proto::ChangeRequest& request) {
  WICK_TRY(check_batch(request));
  if (std::ranges::any_of(request.edits(), takes_space))
    WICK_TRY(names_.limits().require_room(call_, call_.object()));
  placement_.count_edits(request.edits_size());
  for (const NameEdit& one : request.edits()) names_.courtesies().wait_for(call_.object(), one.name());
  if (request.edits_size() > 1) WICK_TRY(inspect_removed_directories(request));
  size_t bulk_used = 0;
  for (const NameEdit& one : request.edits()) WICK_TRY(edit(one, request.origin(), bulk_used));
  link_saves(request);
  for (const auto& [step, link] : restored_links_) WICK_TRY(rejoin(step, link));
  WICK_TRY(admit_saves(request));
  WICK_TRY(claim_remote_files());
  if (request.edits_size() > 1) WICK_TRY(merge_directory_steps());
  WICK_TRY(plan_settling(names_, request, plan_));
  return finish();
}

// Merges the steps on one directory. Several names in a batch can lead to it, and a second step would wait
// for the first one's hold.
Result<void> Planner::merge_directory_steps() {
  if (plan_.move) return fail(Code::invalid, "a directory that was moved away must be restored on its own");
  std::map<uint64_t, Step*> kept;
  for (Step& step : plan_.steps) {
    if (!step.name().empty() || step.has_create() || step.has_join()) continue;
    Step*& earlier = kept[step.object()];
    if (earlier == nullptr) {
      earlier = &step;
    } else if (earlier->has_set_time() && step.has_set_time()) {
      // The later time wins, unless either name's capability has been revoked.
      step.set_generation(std::min(step.generation(), earlier->generation()));
      std::exchange(earlier, &step)->clear_action();
    } else if (earlier->has_set_time() && step.has_retire()) {
      std::exchange(earlier, &step)->clear_action();
    } else if (earlier->has_retire() && step.has_set_time()) {
      step.clear_action();
    } else {
      return fail(Code::invalid, "the batch changes one directory through two of its names");
    }
  }
  std::erase_if(plan_.steps, [](const Step& step) { return step.action_case() == Step::ACTION_NOT_SET; });
  return {};
}

Result<void> Planner::edit(const NameEdit& edit, const proto::ChangeOrigin& origin, size_t& bulk_used) {
  if (adds_state(edit)) WICK_TRY(names_.group().require_room());
  if (edit.has_by()) WICK_TRY(check_given_author(call_, edit.by()));
  switch (edit.action_case()) {
    case NameEdit::kMkdir:
      return mkdir(edit, origin);
    case NameEdit::kLink:
      return link(edit);
    case NameEdit::kSetAttributes:
      return set_attributes(edit);
    case NameEdit::kUnlink:
      return unlink(edit);
    case NameEdit::kRestore:
      return restore(edit, origin);
    case NameEdit::kSeal:
      return seal(edit);
    case NameEdit::kSymlink: {
      const std::string& path = edit.symlink();
      if (path.size() > kMaxSymlinkSize)
        return fail(Code::name_too_long, "a symlink holds at most 4095 bytes");
      if (path.empty() || path.contains('\0')) return fail(Code::invalid, "a symlink must point to a path");
      stored::Entry& entry = *add_put(edit, EntryKind::symlink).mutable_entry();
      entry.set_content(path);
      entry.set_size(path.size());
      return {};
    }
    case NameEdit::kSave: {
      Upload upload{edit.save().proof(), call_.message.bulk.slice(bulk_used, edit.save().bulk_size())};
      bulk_used += upload.bulk.size();
      add_put(edit, EntryKind::file).set_tells_of_rivals(edit.has_claim());
      saves_.emplace_back(plan_.steps.size() - 1, std::move(upload));
      if (!edit.save().then_unlink()) return take_claim(edit, stored::Claim::PENDING_VERSION);
      NameEdit unlink;
      unlink.set_name(edit.name());
      Step::Remove& remove = *add_step(unlink).mutable_remove();
      remove.set_renamed(edit.renamed());
      remove.set_tidies(edit.tidies());
      return {};
    }
    case NameEdit::kPublish:
      add_put(edit, EntryKind::file).set_pending(edit.publish());
      return edit.has_sequel() ? add_sequel(edit) : Result<void>();
    case NameEdit::kReserve:
      add_step(edit).mutable_take();
      return take_claim(edit, stored::Claim::RESERVATION);
    case NameEdit::kClaimName:
      add_step(edit).mutable_take();
      WICK_TRY(take_claim(edit, stored::Claim::NAME));
      // A directory with a spare number stays in its parent's group.
      if (edit.claim().spares() > 0 && WICK_TRY(spreads_children(names_, call_.object())))
        plan_.steps.back().mutable_claim()->clear_spares();
      return {};
    case NameEdit::kOccupy:
      add_step(edit).mutable_take();
      plan_.steps.back().set_name(std::string(kOccupancyName));
      return take_claim(edit, stored::Claim::OCCUPANCY);
    case NameEdit::ACTION_NOT_SET:
      break;
  }
  return fail(Code::invalid, "this server does not know that kind of change: upgrade it");
}

Step& Planner::add_step(const NameEdit& edit) {
  Step& step = plan_.add(call_.object());
  step.set_generation(call_.generation);
  step.set_name(edit.name());
  if (edit.has_if_version()) step.set_if_version(edit.if_version());
  step.set_if_serial(edit.if_serial());
  return step;
}

Step::Put& Planner::add_put(const NameEdit& edit, EntryKind kind) {
  Step& step = add_step(edit);
  step.set_shown_rights(call_.capability.rights);
  if (edit.has_by()) *step.mutable_by() = edit.by();
  Step::Put& put = *step.mutable_put();
  put.mutable_entry()->set_kind(static_cast<uint32_t>(kind));
  put.mutable_entry()->set_serial(edit.serial());
  if (edit.has_mode()) put.set_mode(edit.mode());
  if (edit.has_modified()) put.set_modified(edit.modified());
  if (edit.has_changed()) put.set_changed(edit.changed());
  use_reservation(put, edit.reservation());
  if (edit.has_output()) *put.mutable_output() = edit.output();
  if (edit.has_save() || edit.has_link() || edit.has_publish()) {
    put.set_unfinished(edit.unfinished());
    put.set_outgrows(edit.outgrows());
    put.set_builds_on(edit.builds_on());
    put.mutable_entry()->set_is_output(edit.is_output());
    if (edit.has_rewrite()) *put.mutable_rewrite() = edit.rewrite();
    put.mutable_entry()->set_interim(edit.interim());
    put.mutable_entry()->set_end_unseen(edit.end_unseen());
  }
  // Only the servers say that a new name is a hard link, since they must count it.
  if (edit.has_links() && edit.has_set_attributes()) put.set_links(edit.links());
  put.set_spares_directory_links(!edit.has_link());
  return put;
}

Step::Put& Planner::add_put_of_stored(const NameEdit& edit, EntryKind kind) {
  Step::Put& put = add_put(edit, kind);
  plan_.steps.back().set_conceals(!call_.capability.allows(kRead));
  return put;
}

Result<void> Planner::take_claim(const NameEdit& edit, stored::Claim::Kind kind) {
  if (!edit.has_claim() && !plan_.steps.back().has_take()) return {};
  *plan_.steps.back().mutable_claim() = WICK_TRY(new_claim(call_, edit.claim(), claimant_, kind));
  return {};
}

Result<proto::Inspection> Planner::look(std::string_view name) {
  return names_.inspect(call_.capability, 0, name, claimant_);
}

Result<stored::Entry> Planner::existing(std::string_view name) {
  proto::Inspection found = WICK_TRY(look(name));
  if (!found.has_entry()) return no_such_name(name);
  return std::move(*found.mutable_entry());
}

// A job's folders are its own results, and it would wait for a commit in another group.
size_t Planner::folders_beside_new_one(const stored::Directory& parent, const proto::ChangeOrigin& origin) {
  if (origin.has_fence() || parent.depth() >= Placement::kBelowContainers ||
      Placement::spreads_children_of(parent))
    return 0;
  if (!folders_below_) folders_below_ = placement_.count_folders_below(call_.object(), parent);
  return (*folders_below_)++;
}

Result<void> Planner::mkdir(const NameEdit& edit, const proto::ChangeOrigin& origin) {
  const proto::Inspection parent = WICK_TRY(look(edit.name()));
  if (parent.has_entry()) return fail(Code::exists, quoted_name(edit.name()) + " exists already");
  const GroupId group = edit.mkdir() == NameEdit::WITH_PARENT
                            ? names_.id()
                            : placement_.group_for_child_of(
                                  parent.directory(), folders_beside_new_one(parent.directory(), origin));
  stored::Directory& child = *plan_.add(object_number(group, ObjectKind::directory, 0)).mutable_create();
  child.set_parent(call_.object());
  child.set_depth(parent.directory().depth() + 1);
  child.set_version(parent.directory().version());
  child.set_modified(edit.modified());
  child.set_guard(guard_for_child_of(parent.directory()));
  WICK_TRY(take_claim(edit, kind_on_new_directory(edit.claim())));
  const size_t create = plan_.steps.size() - 1;
  Step::Put& put = add_put(edit, EntryKind::directory);
  put.mutable_entry()->set_home(true);
  put.mutable_entry()->set_guard(guard_for_child_of(parent.directory()));
  plan_.steps.back().set_if_version(0);
  if (may_be_vacated(parent.directory(), edit.future_name().empty() ? edit.name() : edit.future_name()))
    WICK_TRY(raise_floor(names_, parent.directory(), put));
  // In this group, the put itself takes all later versions above the floor and the parent's.
  if (group == names_.id()) return {};
  const uint64_t above = std::max(put.version_floor(), WICK_TRY(latest_counters(names_)).last_version());
  plan_.steps[create].mutable_create()->set_version(std::max(above, parent.directory().version()));
  return {};
}

Result<void> Planner::link(const NameEdit& edit) {
  const Capability capability = WICK_TRY(Capability::from_wire(edit.link()));
  Step::Put& put = add_put(edit, EntryKind::other);
  stored::Entry& entry = *put.mutable_entry();
  restrict_entry(entry, capability.rights);
  if (!names_.is_system(capability)) {
    WICK_TRY(check_link_for_shows(GrantId::none, entry));
    return link_foreign(capability, edit, entry);
  }

  entry.set_object(capability.object);
  const bool is_file = wick::kind_of(capability.object) == ObjectKind::file;
  // Claiming the file checks the generation, so one that was never revoked needs no call of its own.
  const GroupId group = group_of(capability.object);
  if (!is_file || group >= kMostGroups || capability.port != names_.keys().group_key(group).port ||
      !names_.verify(capability, 0)) {
    const proto::Inspection found = WICK_TRY(names_.inspect(capability, 0));
    entry.set_generation(found.generation());
    entry.set_sealed(found.directory().sealed());
  }
  entry.set_kind(static_cast<uint32_t>(is_file ? EntryKind::file : EntryKind::directory));
  entry.set_grant(std::to_underlying(WICK_TRY(grant_to_store(capability.grant, entry))));
  WICK_TRY(check_link_for_shows(capability.grant, entry));
  if (is_file) claim_file();
  return {};
}

void Planner::claim_file() {
  Step::Put& put = *plan_.steps.back().mutable_put();
  put.mutable_entry()->set_reference(names_.loop().random_below(UINT64_MAX) + 1);
  if (group_of(put.entry().object()) == names_.id()) {
    put.set_add_reference(true);
  } else {
    steps_with_remote_files_.push_back(plan_.steps.size() - 1);
  }
}

// Each may have to wait while a server fetches its bytes, if one of its holders has restarted or is leaving.
Result<void> Planner::admit_saves(const proto::ChangeRequest& request) {
  if (saves_.empty()) return {};
  const Capability pass = WICK_TRY(Capability::from_wire(request.file_pass()));
  return parallel_for(names_.loop(), saves_.size(), kSavesAtOnce, [&](size_t index) -> Result<void> {
    const auto& [step, upload] = saves_[index];
    std::string admitted = WICK_TRY(busy_if_silent(names_.catalogue().admit(names_.id(), pass, upload)));
    plan_.steps[step].mutable_put()->set_admitted(std::move(admitted));
    return {};
  });
}

Result<void> Planner::claim_remote_files() {
  if (steps_with_remote_files_.empty()) return {};
  const uint64_t log_index = WICK_TRY(names_.group().latest_index());
  const auto claim = [&](size_t index) -> Result<void> {
    Step::Put& put = *plan_.steps[steps_with_remote_files_[index]].mutable_put();
    stored::Entry& entry = *put.mutable_entry();
    File file = WICK_TRY(busy_if_silent(
        names_.catalogue().claim(capability_of(names_.keys(), entry), names_.loop().now() + kPeerTimeout)));
    entry.set_size(file.size);
    entry.set_content(std::move(file.content));
    put.set_claimed_at(log_index);
    return {};
  };
  if (steps_with_remote_files_.size() == 1) return claim(0);
  return parallel_for(names_.loop(), steps_with_remote_files_.size(), kClaimsAtOnce, claim);
}

Result<void> Planner::set_attributes(const NameEdit& edit) {
  if (edit.name().empty()) {
    if (edit.has_modified()) add_step(edit).set_set_time(edit.modified());
    return {};
  }
  Step::Put& put = add_put_of_stored(edit, EntryKind::other);
  put.set_set_attributes(true);
  put.set_unfinished(edit.unfinished());
  if (edit.has_trail()) put.set_trail(edit.trail().SerializeAsString());
  if (!edit.has_modified() || edit.unfinished()) return {};
  const stored::Entry entry = WICK_TRY(existing(edit.name()));
  if (kind_of(entry) != EntryKind::directory) return {};
  if ((rights_of(entry) & kWrite) == 0)
    return fail(Code::denied, "setting a directory's time needs `w` on it");
  plan_.steps.back().set_planned(entry.version());
  Step& step = plan_.add(entry.object());
  step.set_generation(entry.generation());
  step.set_grant(entry.grant());
  step.set_set_time(edit.modified());
  return {};
}

Result<Planner::Floor> Planner::retire(const stored::Entry& home, bool even_sealed_tree) {
  const proto::Inspection child = inspected_.contains(home.object())
                                      ? inspected_.at(home.object())
                                      : WICK_TRY(names_.inspect(home.object(), {}, claimant_));
  if (!child.exists()) return Floor();
  const stored::Directory& directory = child.directory();
  const bool may_be_emptied = changed_earlier_ != nullptr && changed_earlier_->contains(home.object());
  if (directory.entries() > 0 && !may_be_emptied && !(even_sealed_tree && directory.sealed())) {
    // The plan waits, because each remaining name is held by a transaction that may be removing it.
    if (std::cmp_less_equal(directory.entries(), directory.held_size())) return held_up();
    return fail(Code::not_empty, "the directory is not empty");
  }
  Step& step = plan_.add(home.object());
  if (!may_be_emptied) step.set_planned(directory.version());
  step.set_retire(even_sealed_tree);
  step.set_home_version(home.version());
  return Floor{directory.version(), directory.entries() == 0 && directory.vacated() == 0};
}

// They may all be in other groups, and asking one after another could outlast the call.
Result<void> Planner::inspect_removed_directories(const proto::ChangeRequest& request) {
  std::vector<uint64_t> remote;
  WICK_TRY(names_.group().read([&](View& view) -> Result<void> {
    for (const NameEdit& edit : request.edits()) {
      if (!edit.has_unlink()) continue;
      const auto entry = get_record<stored::Entry>(view, key::entry(call_.object(), edit.name()));
      if (entry && entry->home() && group_of(entry->object()) != names_.id())
        remote.push_back(entry->object());
    }
    return {};
  }));
  return parallel_for(names_.loop(), remote.size(), kClaimsAtOnce, [&](size_t index) -> Result<void> {
    inspected_.emplace(remote[index], WICK_TRY(names_.inspect(remote[index], {}, claimant_)));
    return {};
  });
}

Result<void> Planner::unlink(const NameEdit& edit) {
  const stored::Entry entry = WICK_TRY(existing(edit.name()));
  const bool is_directory = kind_of(entry) == EntryKind::directory;
  if (is_directory && edit.unlink() == NameEdit::NOT_DIRECTORY) {
    return fail(Code::is_directory, quoted_name(edit.name()) + " is a directory");
  }
  if (!is_directory && edit.unlink() == NameEdit::ONLY_DIRECTORY) {
    return fail(Code::not_directory, quoted_name(edit.name()) + " is not a directory");
  }
  const bool conflicts = edit.has_if_version() && edit.if_version() != entry.version();
  const Floor floor =
      entry.home() && !conflicts ? WICK_TRY(retire(entry, edit.unlink() == NameEdit::SEALED_TREE)) : Floor();
  Step& step = add_step(edit);
  // Otherwise whatever is there may go, so that a name that is saved all the time can be removed too.
  const bool kind_matters =
      edit.unlink() == NameEdit::NOT_DIRECTORY || edit.unlink() == NameEdit::ONLY_DIRECTORY;
  if (entry.home() || kind_matters) step.set_planned(entry.version());
  step.mutable_remove()->set_version_floor(floor.version);
  step.mutable_remove()->set_floor_is_whole(floor.is_whole);
  step.mutable_remove()->set_renamed(edit.renamed() && !is_directory);
  step.mutable_remove()->set_tidies(edit.tidies());
  if (edit.has_way_back()) {
    stored::MovedFile& moved = *step.mutable_remove()->mutable_moved();
    *moved.mutable_way_back() = edit.way_back();
    moved.set_rights(call_.capability.rights);
    moved.set_grant(std::to_underlying(WICK_TRY(grant_through(names_, call_.capability.grant, entry))));
  }
  return {};
}

Result<void> Planner::restore(const NameEdit& edit, const proto::ChangeOrigin& origin) {
  const std::string key = key::history(call_.object(), edit.name(), edit.restore());
  const auto past = WICK_TRY(names_.group().query([&](View& view) -> Result<stored::PastEntry> {
    auto found = get_record<stored::PastEntry>(view, key);
    if (found && is_followed(view, key, names_.id(), *found)) {
      // Its hard links have gone with it, and so have any copies of it in other groups.
      *found->mutable_entry() = found->former();
      found->mutable_entry()->clear_link();
      found->mutable_entry()->clear_handover();
      found->mutable_entry()->clear_outdated();
    }
    if (found && found->has_entry() && !found->forgotten()) return *std::move(found);
    return fail(Code::not_found, "the history of " + quoted_name(edit.name()) + " has no such version");
  }));
  stored::Entry entry = past.entry();
  entry.clear_guard();
  if (has_ended(names_.context(), GrantId{entry.grant()})) return grant_has_ended();
  if (is_taken_away(author_of(call_, origin), call_.capability.rights, past)) return taken_away(edit.name());
  if (entry.home()) {
    const proto::Inspection found = WICK_TRY(names_.inspect(entry.object(), {}, claimant_));
    const stored::Directory parent = WICK_TRY(look(edit.name())).directory();
    // A folder comes back with the guard that it had, as long as the way to it is still guarded.
    const bool keeps_guard = parent.guard() != proto::UNGUARDED && !past.narrowed();
    entry.set_guard(
        std::max(guard_for_child_of(parent), keeps_guard ? past.entry().guard() : proto::UNGUARDED));
    if (found.exists() && past.narrowed()) return take_back(edit, entry, found);
    if (!found.has_directory()) return fail(Code::not_found, "the directory does not exist any more");
    if (!past.narrowed() &&
        (found.exists() ||
         WICK_TRY(last_removal(names_, key, entry, found.directory())) == LastRemoval::other_name)) {
      return fail(Code::exists, "the directory has been restored already, under this name or another");
    }
    revive(entry, found.directory());
  }
  Step::Put& put = add_put_of_stored(edit, kind_of(entry));
  *put.mutable_entry() = entry;
  if (entry.home()) plan_.steps.back().set_if_version(0);
  // A later version may have taken the old serial to another name, and two files must not share one.
  if (kind_of(entry) == EntryKind::file || kind_of(entry) == EntryKind::symlink) {
    put.mutable_rewrite()->set_new_serial(edit.serial());
    put.mutable_entry()->clear_links();
    put.mutable_entry()->clear_link();
    if (entry.has_link()) restored_links_.emplace_back(plan_.steps.size() - 1, entry.link());
  }
  if (kind_of(entry) == EntryKind::file) claim_file();
  return {};
}

Result<void> Planner::seal(const NameEdit& edit) {
  stored::Entry entry = WICK_TRY(existing(edit.name()));
  if (!entry.home()) return fail(Code::not_directory, "only a directory can be sealed, at its home entry");
  if ((rights_of(entry) & kWrite) == 0) return fail(Code::denied, "sealing a directory needs `w` on it");
  proto::InspectRequest request;
  request.set_object(entry.object());
  request.set_sealable(true);
  const uint64_t version = WICK_TRY(names_.inspect(request)).directory().version();
  Step& step = plan_.add(entry.object());
  step.set_generation(entry.generation());
  step.set_planned(version);
  step.mutable_seal();

  Step::Put& put = add_put_of_stored(edit, EntryKind::directory);
  plan_.steps.back().set_planned(entry.version());
  put.set_amends(true);
  entry.set_sealed(true);
  *put.mutable_entry() = std::move(entry);
  return {};
}

}  // namespace wick::directory
