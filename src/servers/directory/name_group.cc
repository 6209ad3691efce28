#include "servers/directory/name_group.h"

#include <algorithm>

#include "protocol/gates.h"
#include "replica/leases/lease_table.h"
#include "servers/common/authors.h"
#include "servers/directory/entries.h"
#include "servers/directory/link_sets.h"
#include "servers/directory/reading.h"

namespace wick::directory {
namespace {

constexpr size_t kEntriesInATurn = 1024;
constexpr size_t kMostKeysToSweep = 16'384;
// One may not do, since a member is away from its place while a task has moved it onto an output.
constexpr int kMembersShown = 16;

}  // namespace

bool NameGroup::pause(int tries, Instant give_up) {
  if (loop().now() >= give_up || !group_.leading()) return false;
  ++loop().counter("directory_waits_total");
  // The pause is random, to separate two transactions that keep aborting each other.
  const Duration longest = Duration(1ms) * (1 << std::min(tries, 6));
  released_.wait(loop().now() + Duration(loop().random_below(longest.count())));
  return true;
}

void NameGroup::want_sweep(const std::string& key) {
  if (wanted_sweep_.is_whole) return;
  // A follower does not know which of them its leader has swept.
  if (group_.term() == 0 || wanted_sweep_.keys.size() >= kMostKeysToSweep) return want_sweep();
  wanted_sweep_.keys.insert(key);
  sweep_signal_.notify_all();
}

NameGroup::WantedSweep NameGroup::wait_for_sweep(Instant deadline) {
  sweep_signal_.wait_for([&] { return wanted_sweep_.is_whole || !wanted_sweep_.keys.empty(); }, deadline);
  wanted_sweep_.is_whole |= loop().now() >= deadline;
  return std::exchange(wanted_sweep_, {});
}

Result<std::string> NameGroup::commit(stored::DirectoryCommand command, const CommitOptions& options) {
  if (command.perform().has_fence() || command.prepare().has_fence() ||
      !command.perform().instances().empty())
    WICK_TRY(catalogue_.await_fences(id()));
  // A cut waits for decided transactions to end.
  if (!command.has_cut() && !command.has_totals() && !command.has_finish() && !command.has_forget())
    cuts_.pause.wait();
  command.set_format(kFormat);
  const bool is_upgraded = is_open(Gate::kinds_of_change, group_.version());
  if (!is_upgraded) fit_to_format_5(command);
  if (is_upgraded && !has_told_retention_) command.set_least_retention(context_.least_retention->count());
  command.set_is_after_recovery(context_.replicas.era() != 0);
  // The command is freed before the wait, while its memory is still in the CPU's cache.
  const std::string bytes = std::exchange(command, {}).SerializeAsString();
  Result<std::string> reply = group_.commit(MachineId::directory, bytes, options);
  const auto needed = [&] { return reply ? std::nullopt : link_changes_needed(reply.error()); };
  if (const auto changes = needed()) reply = commit_relinking(bytes, options, *changes);
  if (needed()) return held_up();
  has_told_retention_ |= is_upgraded && reply.has_value();
  return reply;
}

Result<void> NameGroup::commit_fence(stored::DirectoryCommand command) {
  WICK_TRY(commit(std::move(command)));
  // A change that was accepted just before the fence must be visible in every cache before this returns.
  const uint64_t index = WICK_TRY(group_.latest_index());
  if (!group_.leases().settle_all(index)) return fail(Code::not_here, "the group has changed its leader");
  return {};
}

Result<void> NameGroup::scan_in_turns(std::string begin, const std::string& end,
                                      const std::function<Result<void>(View&)>& check,
                                      const StoreReader::Visitor& visit) {
  while (begin < end) {
    WICK_TRY(read([&](View& view) -> Result<bool> {
      WICK_TRY(check(view));
      size_t seen = 0;
      view.scan(std::exchange(begin, end), end, [&](std::string_view key, std::string_view value) {
        if (seen++ < kEntriesInATurn) return visit(key, value);
        begin = key;
        return false;
      });
      return true;
    }));
    if (begin < end) loop().yield();
  }
  return {};
}

bool NameGroup::is_system(const Capability& capability) const {
  for (GroupId group = kFirstNameGroup; group < kMostGroups; ++group) {
    if (keys().group_key(group).port == capability.port) return true;
  }
  return false;
}

Result<proto::Inspection> NameGroup::inspect_here(View& view, const proto::InspectRequest& request) {
  proto::Inspection found;
  const uint64_t object = request.object();
  if (wick::kind_of(object) == ObjectKind::link_sets) {
    *found.mutable_members() = WICK_TRY(first_members(view, request.link_set(), kMembersShown));
    return found;
  }
  if (auto last = request.wants_revocation() ? last_revocation(view, object) : std::nullopt)
    *found.mutable_revocation() = *std::move(last);
  if (wick::kind_of(object) == ObjectKind::file) {
    view.observe({object});
    const auto file = catalogue_.audit(view, object, {id(), request.reference()});
    if (!file) return found;
    found.set_exists(true);
    found.set_generation(file->generation);
    found.set_size(file->size);
    found.set_unreferenced(!file->kept);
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
  return found;
}

// It reads a page at a time, since a directory may have any size.
Result<void> NameGroup::search(uint64_t directory, const EntryTest& wanted, proto::Inspection& found) {
  std::string after;
  while (true) {
    const bool complete = WICK_TRY(read([&](View& view) -> Result<bool> {
      size_t seen = 0;
      return scan_entries(view, directory, WICK_TRY(load_directory(view, directory)), std::string(after),
                          [&](std::string_view name, const stored::Entry& entry) {
                            after = name;
                            if (!wanted(entry)) return ++seen < kEntriesInATurn;
                            *found.mutable_entry() = entry;
                            found.set_name(after);
                            return false;
                          });
    }));
    if (complete || found.has_entry()) return {};
    loop().yield();
  }
}

Result<proto::Inspection> NameGroup::inspect(const proto::InspectRequest& request) {
  const uint64_t object = request.object();
  if (group_of(object) != id()) return ask(group_of(object), &proto::DirectoryPeersStub::inspect, request);
  proto::Inspection found =
      WICK_TRY(read([&](View& view) { return inspect_here(view, request); }, request.claimant()));
  if (found.exists() && request.home_of() != 0) {
    const auto is_home = [&](const auto& entry) {
      return entry.home() && entry.object() == request.home_of();
    };
    WICK_TRY(search(object, is_home, found));
  }
  if (found.exists() && !request.homes_of().empty()) {
    std::set<uint64_t> wanted(request.homes_of().begin(), request.homes_of().end());
    const auto is_the_last = [&](const stored::Entry& entry) {
      if (entry.home() && wanted.erase(entry.object()) != 0) found.add_homes(entry.object());
      return wanted.empty();
    };
    WICK_TRY(search(object, is_the_last, found));
  }
  if (found.exists() && request.sealable()) {
    // A sealed tree lies in one group, so that it can be taken apart there when it is removed.
    const auto is_unsealed = [&](const stored::Entry& entry) {
      return kind_of(entry) == EntryKind::directory &&
             !(entry.home() && entry.sealed() && group_of(entry.object()) == id());
    };
    WICK_TRY(search(object, is_unsealed, found));
    if (found.has_entry()) return fail(Code::invalid, "the directory has a subdirectory that is not sealed");
  }
  return found;
}

Result<proto::Inspection> NameGroup::inspect(uint64_t object, std::string_view name, uint64_t claimant) {
  proto::InspectRequest request;
  request.set_claimant(claimant);
  request.set_object(object);
  request.set_name(std::string(name));
  return inspect(request);
}

Result<proto::Inspection> NameGroup::inspect(const Capability& capability, Rights needed,
                                             std::string_view name, uint64_t claimant) {
  const GroupId group = group_of(capability.object);
  const ObjectKind kind = wick::kind_of(capability.object);
  if (group < kFirstNameGroup || group >= kMostGroups || keys().group_key(group).port != capability.port ||
      (kind != ObjectKind::file && kind != ObjectKind::directory)) {
    return fail(Code::bad_capability, "the capability is not for a file or directory of this cluster");
  }
  proto::Inspection found = WICK_TRY(inspect(capability.object, name, claimant));
  if (!found.exists()) return fail(Code::not_found, "the capability's object does not exist any more");
  WICK_TRY(verify(capability, found.generation()));
  if (kind == ObjectKind::file && !name.empty()) {
    return fail(Code::not_directory, "the capability is not for a directory");
  }
  if (is_frozen(capability.object))
    return fail(Code::denied,
                "a snapshot's directories can be neither changed nor linked: `wick seal` copies one");
  WICK_TRY(require_rights(capability, needed));
  return found;
}

}  // namespace wick::directory
