#include "servers/directory/name_group.h"

#include <algorithm>

#include "servers/directory/reading.h"

namespace wick::directory {
namespace {

// A sealed tree lies in one group, so that it can be taken apart there when it is removed.
Result<void> check_sealable(View& view, uint64_t object, const stored::Directory& directory) {
  bool sealable = true;
  const bool complete = WICK_TRY(scan_entries(view, object, directory, {}, [&](auto, const auto& entry) {
    sealable = kind_of(entry) != EntryKind::directory ||
               (entry.home() && entry.sealed() && group_of(entry.object()) == group_of(object));
    return sealable;
  }));
  if (!sealable) return fail(Code::invalid, "the directory has a subdirectory that is not sealed");
  if (!complete) return held_up();
  return {};
}

Result<void> find_home(View& view, uint64_t object, uint64_t child, proto::Inspection& found) {
  const bool complete =
      WICK_TRY(scan_entries(view, object, found.directory(), {}, [&](auto, const auto& entry) {
        if (entry.home() && entry.object() == child) *found.mutable_entry() = entry;
        return !found.has_entry();
      }));
  if (!complete && !found.has_entry()) return held_up();
  return {};
}

}  // namespace

bool NameGroup::pause(int tries, Instant give_up) {
  if (loop().now() >= give_up || !group_.leading()) return false;
  ++loop().counter("directory_waits_total");
  // The jitter parts two transactions that keep aborting each other.
  const Duration longest = Duration(1ms) * (1 << std::min(tries, 6));
  released_.wait(loop().now() + Duration(loop().random_below(longest.count())));
  return true;
}

Result<std::string> NameGroup::commit(stored::DirectoryCommand command, const CommitOptions& options) {
  command.set_format(kFormat);
  // Freed before the wait, while it is still in the processor's cache.
  std::string bytes = std::exchange(command, {}).SerializeAsString();
  return group_.commit(MachineId::directory, std::move(bytes), options);
}

bool NameGroup::is_system(const Capability& capability) const {
  for (GroupId group = kFirstNameGroup; group < kGroups; ++group) {
    if (keys().group_key(group).port == capability.port) return true;
  }
  return false;
}

Result<proto::Inspection> NameGroup::inspect_here(View& view, const proto::InspectRequest& request) {
  proto::Inspection found;
  const uint64_t object = request.object();
  if (wick::kind_of(object) == ObjectKind::file) {
    view.observe({object});
    const auto file = catalogue_.audit(view, object, {id(), request.reference()});
    if (!file) return found;
    found.set_exists(true);
    found.set_generation(file->generation);
    found.set_size(file->size);
    found.set_unreferenced(!file->kept);
    found.set_short_of_copies(file->short_of_copies);
    return found;
  }
  auto directory = load_directory(view, object);
  if (!directory && directory.error().code == Code::not_found) {
    if (auto removed = find_directory(view, object)) *found.mutable_directory() = std::move(*removed);
    return found;
  }
  *found.mutable_directory() = WICK_TRY(std::move(directory));
  found.set_exists(true);
  found.set_generation(found.directory().generation());
  if (request.name().empty()) {
    view.observe({object});
  } else if (auto entry = WICK_TRY(get_entry(view, object, found.directory(), request.name()))) {
    *found.mutable_entry() = std::move(*entry);
  }
  if (request.home_of() != 0) WICK_TRY(find_home(view, object, request.home_of(), found));
  if (request.sealable()) WICK_TRY(check_sealable(view, object, found.directory()));
  return found;
}

Result<proto::Inspection> NameGroup::inspect(const proto::InspectRequest& request) {
  const GroupId group = group_of(request.object());
  if (group != id()) return ask(group, &proto::DirectoryPeersStub::inspect, request);
  return read([&](View& view) { return inspect_here(view, request); });
}

Result<proto::Inspection> NameGroup::inspect(uint64_t object, std::string_view name) {
  proto::InspectRequest request;
  request.set_object(object);
  request.set_name(std::string(name));
  return inspect(request);
}

Result<proto::Inspection> NameGroup::inspect(const Capability& capability, Rights needed,
                                             std::string_view name) {
  const GroupId group = group_of(capability.object);
  const ObjectKind kind = wick::kind_of(capability.object);
  if (group < kFirstNameGroup || group >= kGroups || keys().group_key(group).port != capability.port ||
      (kind != ObjectKind::file && kind != ObjectKind::directory)) {
    return fail(Code::bad_capability, "the capability is not for a file or directory of this cluster");
  }
  proto::Inspection found = WICK_TRY(inspect(capability.object, name));
  if (!found.exists()) return fail(Code::not_found, "the capability's object does not exist any more");
  WICK_TRY(keys().mint().verify(capability, found.generation()));
  if (kind == ObjectKind::file && !name.empty()) {
    return fail(Code::not_directory, "the capability is not for a directory");
  }
  WICK_TRY(require_rights(capability, needed));
  return found;
}

}  // namespace wick::directory
