// Reading directories out of a group's state, for every service that shows names.
//
// A name that a prepared step holds may already have changed in the eyes of the group that decides it, so it
// cannot be read: these functions then give `busy`, which `NameGroup::read` waits out.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string_view>

#include "protocol/cluster.h"
#include "protocol/directory.pb.h"
#include "protocol/record.h"
#include "replica/group.h"
#include "servers/common/fences.h"
#include "servers/directory/records.pb.h"
#include "wick/entry.h"

namespace wick::directory {

class Gaps;
class NameGroup;

std::unexpected<Error> held_up();
std::unexpected<Error> no_such_name(std::string_view name);

// The raw record, even if it is removed or held. The object must be of the view's group.
std::optional<stored::Directory> find_directory(View& view, uint64_t object);
// A directory that exists and is not held whole. With a generation, `bad_capability` if it has another.
Result<stored::Directory> load_directory(View& view, uint64_t object,
                                         std::optional<uint64_t> generation = std::nullopt);
// The same for a capability that has not been verified. It does not check rights.
Result<stored::Directory> open_directory(View& view, const NameGroup& names, const Capability& capability,
                                         bool may_be_unsealed = false);
// The same, but it takes one that has been removed.
Result<stored::Directory> open_even_if_removed(View& view, const NameGroup& names,
                                               const Capability& capability);

// The empty name stands for the whole directory.
bool is_held(const stored::Directory& directory, std::string_view name);

// Observes the name. No entry means that there is none.
Result<std::optional<stored::Entry>> get_entry(View& view, uint64_t object,
                                               const stored::Directory& directory, std::string_view name);

// Observes the directory, and visits its entries after the name `after` until `visit` returns false. It stops
// short of a held name. True if it reached the end. `gaps` bounds the work on a frozen directory.
using EntryVisitor = std::function<bool(std::string_view name, const stored::Entry& entry)>;
Result<bool> scan_entries(View& view, uint64_t object, const stored::Directory& directory,
                          std::string_view after, const EntryVisitor& visit, Gaps* gaps = nullptr);

inline EntryKind kind_of(const stored::Entry& entry) { return static_cast<EntryKind>(entry.kind()); }
inline Rights rights_of(const stored::Entry& entry) { return kAllRights & ~entry.dropped_rights(); }
inline bool is_link_to_directory(const stored::Entry& entry) {
  return kind_of(entry) == EntryKind::directory && !entry.home();
}
// Of a file's or directory's entry. viewer.h says which grant a caller gets.
inline Capability capability_of(const ClusterKeys& keys, const stored::Entry& entry, Rights keep,
                                GrantId grant) {
  return keys.make(entry.object(), entry.generation(), rights_of(entry) & keep, grant);
}
// For the servers' own use.
inline Capability capability_of(const ClusterKeys& keys, const stored::Entry& entry) {
  return capability_of(keys, entry, kAllRights, GrantId::none);
}

// What the entry gives to a capability with these rights on the directory. A reserved folder shows no `w` to
// those who could not use it.
inline Rights shown_rights(const stored::Directory& directory, const stored::Entry& entry,
                           Rights held = kAllRights) {
  if (entry.home() && entry.guard() == proto::RESERVED && (held & kDestroy) == 0) held &= ~kWrite;
  return held & rights_of(entry) & (directory.sealed() || entry.sealed() ? kRead : kAllRights);
}

// Leaves it with only the rights that are also in `keep`.
void restrict_entry(stored::Entry& entry, Rights keep);

// The entry as it is shown to a capability with `rights` for the directory, and with the grant that
// viewer.h gives it. Never blocks.
void export_entry(const ClusterKeys& keys, const stored::Directory& directory, Rights rights, GrantId grant,
                  std::string_view name, const stored::Entry& entry, proto::NameEntry& out);
// Leaves only what a change tells a caller who may not look the name up: its version and kind.
void conceal(proto::NameEntry& entry);

}  // namespace wick::directory
