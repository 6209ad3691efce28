// Plans for the edits within one directory.
#include <algorithm>
#include <set>

#include "servers/directory/keys.h"
#include "servers/directory/planner.h"
#include "servers/directory/reading.h"
#include "wick/names.h"

namespace wick::directory {
namespace {

using proto::NameEdit;
using stored::Step;

constexpr uint32_t kModeBits = 07777;
constexpr size_t kClaimsAtOnce = 64;

Result<void> check_batch(const proto::ChangeRequest& request) {
  if (static_cast<size_t>(request.edits_size()) > kMaxBatchSize) {
    return fail(Code::too_large, "a batch can have at most " + std::to_string(kMaxBatchSize) + " changes");
  }
  std::set<std::string_view> seen;
  for (const NameEdit& edit : request.edits()) {
    if (!edit.name().empty() || !(edit.has_set_attributes() || edit.has_reserve()))
      WICK_TRY(check_name(edit.name()));
    if (edit.mode() > kModeBits) return fail(Code::invalid, "a mode has only permission bits, up to 07777");
    if (request.edits_size() > 1 && !seen.insert(edit.name()).second) {
      return fail(Code::invalid, "the batch changes " + quoted_name(edit.name()) + " twice");
    }
  }
  return {};
}

// What is left goes on working when the disks are full.
bool adds_state(const NameEdit& edit) {
  if (edit.has_reserve()) return edit.reserve() == NameEdit::TAKE;
  return !edit.has_unlink() && !edit.has_set_attributes();
}

}  // namespace

Result<Plan> Planner::change(const proto::ChangeRequest& request) {
  WICK_TRY(check_batch(request));
  placement_.count_edits(request.edits_size());
  size_t bulk_used = 0;
  for (const NameEdit& one : request.edits()) WICK_TRY(edit(one, request, bulk_used));
  WICK_TRY(claim_remote_files());
  return std::move(plan_);
}

Result<void> Planner::edit(const NameEdit& edit, const proto::ChangeRequest& request, size_t& bulk_used) {
  if (adds_state(edit)) WICK_TRY(names_.group().require_room());
  switch (edit.action_case()) {
    case NameEdit::kMkdir:
      return mkdir(edit);
    case NameEdit::kLink:
      return link(edit);
    case NameEdit::kSetAttributes:
      return set_attributes(edit);
    case NameEdit::kUnlink:
      return unlink(edit);
    case NameEdit::kRestore:
      return restore(edit);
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
      const Upload upload{edit.save().proof(), call_.message.bulk.slice(bulk_used, edit.save().bulk_size())};
      bulk_used += upload.bulk.size();
      const Capability pass = WICK_TRY(Capability::from_wire(request.file_pass()));
      std::string admitted = WICK_TRY(busy_if_silent(names_.catalogue().admit(names_.id(), pass, upload)));
      add_put(edit, EntryKind::file).set_admitted(std::move(admitted));
      return {};
    }
    case NameEdit::kReserve: {
      if (edit.reservation() == 0) return fail(Code::invalid, "a reservation needs a token");
      if (edit.name().empty() && edit.reserve() != NameEdit::RELEASE &&
          placement_.is_contended(call_.object())) {
        return fail(Code::exists, "others are waiting for the directory");
      }
      Step::Reserve& reserve = *add_step(edit).mutable_reserve();
      reserve.set_token(edit.reservation());
      reserve.set_action(edit.reserve());
      return {};
    }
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
  return step;
}

Step::Put& Planner::add_put(const NameEdit& edit, EntryKind kind) {
  Step& step = add_step(edit);
  step.set_shown_rights(call_.capability.rights);
  Step::Put& put = *step.mutable_put();
  put.mutable_entry()->set_kind(static_cast<uint32_t>(kind));
  put.mutable_entry()->set_serial(edit.serial());
  if (edit.has_mode()) put.set_mode(edit.mode());
  if (edit.has_modified()) put.set_modified(edit.modified());
  put.set_reservation(edit.reservation());
  put.set_spares_directory_links(!edit.has_link());
  return put;
}

Result<proto::Inspection> Planner::look(std::string_view name) {
  return names_.inspect(call_.capability, 0, name);
}

Result<stored::Entry> Planner::existing(std::string_view name) {
  proto::Inspection found = WICK_TRY(look(name));
  if (!found.has_entry()) return no_such_name(name);
  return std::move(*found.mutable_entry());
}

Result<void> Planner::mkdir(const NameEdit& edit) {
  const proto::Inspection parent = WICK_TRY(look(edit.name()));
  if (parent.has_entry()) return fail(Code::exists, quoted_name(edit.name()) + " exists already");
  const GroupId group =
      edit.mkdir() == NameEdit::WITH_PARENT ? names_.id() : placement_.group_for_child_of(parent.directory());
  stored::Directory& child = *plan_.add(object_number(group, ObjectKind::directory, 0)).mutable_create();
  child.set_parent(call_.object());
  child.set_depth(parent.directory().depth() + 1);
  child.set_version(parent.directory().version());
  child.set_modified(edit.modified());
  add_put(edit, EntryKind::directory).mutable_entry()->set_home(true);
  plan_.steps.back().set_if_version(0);
  return {};
}

Result<void> Planner::link(const NameEdit& edit) {
  const Capability capability = WICK_TRY(Capability::from_wire(edit.link()));
  Step::Put& put = add_put(edit, EntryKind::other);
  stored::Entry& entry = *put.mutable_entry();
  restrict_entry(entry, capability.rights);
  if (!names_.is_system(capability)) return link_foreign(capability, entry);

  entry.set_object(capability.object);
  const bool is_file = wick::kind_of(capability.object) == ObjectKind::file;
  // Claiming the file checks the generation, so one that was never revoked needs no call of its own.
  const GroupId group = group_of(capability.object);
  if (!is_file || group >= kGroups ||
      names_.keys().make(capability.object, 0, capability.rights) != capability) {
    const proto::Inspection found = WICK_TRY(names_.inspect(capability, 0));
    entry.set_generation(found.generation());
    entry.set_sealed(found.directory().sealed());
  }
  entry.set_kind(static_cast<uint32_t>(is_file ? EntryKind::file : EntryKind::directory));
  if (is_file) claim_file();
  return {};
}

// Asks now for every restriction that cannot be derived, so that lookups never depend on another service.
Result<void> Planner::link_foreign(const Capability& capability, stored::Entry& entry) {
  entry.add_foreign(capability.wire());
  for (Rights keep = 0; keep < capability.rights; ++keep) {
    if (!capability.allows(keep) || capability.restricted(keep)) continue;
    const auto narrower =
        object::restrict(names_.context().kernel(), capability, keep, names_.loop().now() + kPeerTimeout);
    if (!narrower || narrower->rights != keep || !narrower->same_object(capability)) {
      return fail(narrower ? Code::bad_capability : Code::unavailable,
                  "a capability with the rights " + rights_text(capability.rights) +
                      " can be linked only while its service answers for it");
    }
    entry.add_foreign(narrower->wire());
  }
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
  add_put(edit, EntryKind::other).set_set_attributes(true);
  if (!edit.has_modified()) return {};
  const stored::Entry entry = WICK_TRY(existing(edit.name()));
  if (kind_of(entry) != EntryKind::directory) return {};
  if ((rights_of(entry) & kWrite) == 0)
    return fail(Code::denied, "setting a directory's time needs `w` on it");
  plan_.steps.back().set_planned(entry.version());
  Step& step = plan_.add(entry.object());
  step.set_generation(entry.generation());
  step.set_set_time(edit.modified());
  return {};
}

Result<uint64_t> Planner::retire(const stored::Entry& home, bool even_sealed_tree) {
  const proto::Inspection child = WICK_TRY(names_.inspect(home.object()));
  if (!child.exists()) return 0;
  const stored::Directory& directory = child.directory();
  if (directory.entries() > 0 && !(even_sealed_tree && directory.sealed())) {
    // A name that is held may be on its way out.
    if (std::cmp_less_equal(directory.entries(), directory.held_size())) return held_up();
    return fail(Code::not_empty, "the directory is not empty");
  }
  Step& step = plan_.add(home.object());
  step.set_planned(directory.version());
  step.set_retire(even_sealed_tree);
  return directory.version();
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
  const uint64_t floor =
      entry.home() && !conflicts ? WICK_TRY(retire(entry, edit.unlink() == NameEdit::SEALED_TREE)) : 0;
  Step& step = add_step(edit);
  step.set_planned(entry.version());
  step.mutable_remove()->set_version_floor(floor);
  return {};
}

Result<void> Planner::restore(const NameEdit& edit) {
  stored::Entry entry = WICK_TRY(names_.group().query([&](View& view) -> Result<stored::Entry> {
    const auto past =
        get_record<stored::PastEntry>(view, key::history(call_.object(), edit.name(), edit.restore()));
    if (past && !past->forgotten()) return past->entry();
    return fail(Code::not_found, "the history of " + quoted_name(edit.name()) + " has no such version");
  }));
  restrict_entry(entry, call_.capability.rights);
  if (entry.home()) {
    Step& revive = plan_.add(entry.object());
    revive.set_generation(entry.generation());
    revive.set_revive(call_.object());
  }
  Step::Put& put = add_put(edit, kind_of(entry));
  *put.mutable_entry() = entry;
  if (entry.home()) plan_.steps.back().set_if_version(0);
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

  Step::Put& put = add_put(edit, EntryKind::directory);
  plan_.steps.back().set_planned(entry.version());
  put.set_amends(true);
  entry.set_sealed(true);
  *put.mutable_entry() = std::move(entry);
  return {};
}

}  // namespace wick::directory
