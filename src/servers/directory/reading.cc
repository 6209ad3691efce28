#include "servers/directory/reading.h"

#include <algorithm>

#include "servers/directory/keys.h"
#include "servers/directory/name_group.h"
#include "servers/directory/snapshots/as_of.h"

namespace wick::directory {
namespace {

Capability foreign_capability(const stored::Entry& entry, Rights keep) {
  const Rights wanted = rights_of(entry) & keep;
  for (const std::string& wire : entry.foreign()) {
    const Capability held = Capability::from_wire(wire).value();
    if (!held.allows(wanted)) continue;
    if (const auto narrower = held.restricted(wanted)) return *narrower;
  }
  panic("an entry lacks a restriction of its capability");
}

}  // namespace

std::unexpected<Error> held_up() { return fail(Code::busy, "another change to the name is in progress"); }

std::unexpected<Error> no_such_name(std::string_view name) {
  return fail(Code::not_found, "there is no " + quoted_name(name));
}

std::optional<stored::Directory> find_directory(View& view, uint64_t object) {
  auto directory = get_record<stored::Directory>(view, key::directory(object));
  if (!directory && object == kRootDirectory) directory.emplace();
  return directory;
}

Result<stored::Directory> load_directory(View& view, uint64_t object, std::optional<uint64_t> generation) {
  auto directory = is_frozen(object) ? std::optional(WICK_TRY(load_frozen(view, object, generation)))
                                     : find_directory(view, object);
  if (directory && is_held(*directory, {})) return held_up();
  if (!directory || directory->removed()) {
    view.observe({object});
    return fail(Code::not_found, "the directory does not exist any more");
  }
  if (generation && directory->generation() != *generation) {
    view.observe({object});
    return fail(Code::bad_capability, "the directory's capability has been revoked");
  }
  return std::move(*directory);
}

Result<stored::Directory> open_directory(View& view, const NameGroup& names, const Capability& capability,
                                         bool may_be_unsealed) {
  const ClusterKeys& keys = names.keys();
  const uint64_t object = capability.object;
  if (capability.port != keys.group_key(names.id()).port || group_of(object) != names.id()) {
    return fail(Code::bad_capability, "the capability is not for an object of this service");
  }
  if (wick::kind_of(object) != ObjectKind::directory) {
    // The capability is verified first, so that only a genuine one learns that it is of the wrong kind.
    const bool is_file = wick::kind_of(object) == ObjectKind::file;
    WICK_TRY(names.verify(capability, is_file ? names.catalogue().generation(view, object).value_or(0) : 0));
    return fail(Code::not_directory, "the capability is not for a directory");
  }
  auto directory = WICK_TRY(load_directory(view, object));
  for (const FrozenForm form : {FrozenForm::unsealed, FrozenForm::unsealed_with_links}) {
    if (may_be_unsealed && directory.has_as_of() && !names.verify(capability, directory.generation()))
      directory = WICK_TRY(load_frozen(view, object, form));
  }
  if (const auto verdict = names.verify(capability, directory.generation()); !verdict) {
    // A refusal reveals a revocation, so it too must wait for the caches.
    view.observe({object});
    return fail(verdict.error());
  }
  return directory;
}

Result<stored::Directory> open_even_if_removed(View& view, const NameGroup& names,
                                               const Capability& capability) {
  const bool is_here = capability.port == names.group().port() && group_of(capability.object) == names.id() &&
                       wick::kind_of(capability.object) == ObjectKind::directory;
  const auto directory = is_here ? find_directory(view, capability.object) : std::nullopt;
  if (!directory || !directory->removed()) return open_directory(view, names, capability);
  WICK_TRY(names.verify(capability, directory->generation()));
  return *directory;
}

bool is_held(const stored::Directory& directory, std::string_view name) {
  return std::ranges::find(directory.held(), name) != directory.held().end();
}

Result<std::optional<stored::Entry>> get_entry(View& view, uint64_t object,
                                               const stored::Directory& directory, std::string_view name) {
  if (is_held(directory, name)) return held_up();
  view.observe({object, std::string(name)});
  if (is_frozen(object)) return frozen_entry(view, object, directory, name);
  return get_record<stored::Entry>(view, key::entry(object, name));
}

Result<bool> scan_entries(View& view, uint64_t object, const stored::Directory& directory,
                          std::string_view after, const EntryVisitor& visit, Gaps* gaps) {
  view.observe({object});
  // A scan passes over every name that the store has erased lately, so it is ended by the count where it can
  // be.
  if (directory.entries() == 0 && directory.held().empty()) return true;
  if (is_frozen(object)) return scan_frozen(view, object, directory, after, visit, gaps);
  uint64_t unseen = after.empty() && directory.held().empty() ? directory.entries() : UINT64_MAX;
  const std::string* first_held = nullptr;
  for (const std::string& name : directory.held()) {
    if (name > after && (first_held == nullptr || name < *first_held)) first_held = &name;
  }
  const std::string end =
      first_held != nullptr ? key::entry(object, *first_held) : prefix_end(key::entry(object, {}));
  bool visited = false;
  bool stopped = false;
  view.scan(key::entry(object, after) + '\0', end, [&](std::string_view key, std::string_view value) {
    visited = true;
    stopped = !visit(key.substr(key::kPrefixSize), parse_record<stored::Entry>(value));
    return --unseen > 0 && !stopped;
  });
  if (unseen == 0) return true;
  if (first_held != nullptr && !visited) return held_up();
  return !stopped && first_held == nullptr;
}

void restrict_entry(stored::Entry& entry, Rights keep) {
  if (kind_of(entry) != EntryKind::symlink) entry.set_dropped_rights(kAllRights & ~(rights_of(entry) & keep));
}

void export_entry(const ClusterKeys& keys, const stored::Directory& directory, Rights rights, GrantId grant,
                  std::string_view name, const stored::Entry& entry, proto::NameEntry& out) {
  const EntryKind kind = kind_of(entry);
  rights = shown_rights(directory, entry, rights);
  if (kind != EntryKind::symlink) {
    const Capability capability = kind == EntryKind::other ? foreign_capability(entry, rights)
                                                           : capability_of(keys, entry, rights, grant);
    out.set_capability(capability.wire());
  }
  // A file's description has hashes of its bytes, so it is for readers only.
  if ((rights & kRead) != 0) out.set_content(entry.content());
  out.set_name(name.data(), name.size());
  out.set_version(entry.version());
  out.set_kind(entry.kind());
  out.set_size(entry.size());
  out.set_mode(entry.mode());
  out.set_modified(entry.has_modified() ? entry.modified() : entry.changed());
  out.set_home(entry.home());
  // A link in a snapshot stands for the live directory.
  const bool is_link = kind == EntryKind::directory && !entry.home() && directory.has_as_of();
  out.set_sealed((directory.sealed() && !is_link) || entry.sealed());
  out.set_serial(entry.serial());
  out.set_changed(entry.changed());
  // Link sets are not frozen, so in a snapshot each name counts as a file of its own, as in a sealed copy.
  const bool is_counted = !directory.has_as_of() || !directory.sealed();
  out.set_links(is_counted ? entry.links() : 0);
  out.set_end_unseen(entry.end_unseen());
  out.set_interim(entry.interim());
  out.set_grown_since(entry.grown_since());
  out.set_link_set(is_counted ? entry.link().set() : 0);
  out.set_is_output(entry.is_output());
  out.set_outdated(entry.outdated());
  out.set_is_show(entry.is_show());
  out.set_is_reserved(entry.guard() == proto::RESERVED);
}

void conceal(proto::NameEntry& entry) {
  proto::NameEntry bare;
  bare.set_name(entry.name());
  bare.set_capability(Capability().wire());
  bare.set_version(entry.version());
  bare.set_kind(entry.kind());
  entry = std::move(bare);
}

}  // namespace wick::directory
