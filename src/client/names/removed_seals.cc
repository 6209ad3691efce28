// Only the top of such a tree is marked as removed. So its names are put in a plain directory, which is
// sealed.
#include "client/names/removed_seals.h"

#include <fmt/format.h>

#include "client/names/name_calls.h"
#include "client/names/snapshot_calls.h"
#include "client/names/trees.h"

namespace wick {
namespace {

Result<void> fill(const Client& client, const Capability& top, const StoredEntry& removal,
                  const Capability& into) {
  Names names(client);
  proto::RemovedSealRequest request;
  *request.mutable_removal() = to_wire(removal);
  for (;;) {
    proto::RemovedSeal reply = WICK_TRY(proto::DirectorySnapshotsStub(client.session.kernel())
                                            .list_removed_seal(top, request, {client.deadline()}));
    std::vector<NameChange> changes;
    for (const Entry& entry : WICK_TRY(name_calls::entries_from(*reply.mutable_entries()))) {
      request.set_after(entry.name);
      if (entry.kind == EntryKind::directory) {
        WICK_TRY(trees::seal(client, {entry.capability}, {into, {entry.name}}));
        WICK_TRY(names.set_attributes({into, {entry.name}}, {.mode = entry.mode}));
        continue;
      }
      changes.push_back({entry.name, entry.capability, {.mode = entry.mode, .modified = entry.modified}});
      if (entry.kind == EntryKind::symlink) changes.back().action = NameChange::Symlink{entry.content};
    }
    if (!changes.empty()) WICK_TRY(names.change(into, changes));
    if (reply.entries().empty()) {
      WICK_TRY(names.set_attributes({into}, {.modified = reply.modified()}));
      return {};
    }
  }
}

}  // namespace

Result<Entry> copy_removed_seal(const Client& client, const Entry& top, const StoredEntry& removal,
                                const Target& copy) {
  Names names(client);
  // It is named as an unfinished copy is, so that nothing restores or copies it.
  const Target plain{WICK_TRY(name_calls::resolve_parent(client, copy)),
                     {fmt::format(".sealing-{:016x}", client.session.loop().random_below(UINT32_MAX))}};
  const Entry made = WICK_TRY(names.mkdir(plain, {.mode = top.mode}));
  const Result<void> filled = fill(client, top.capability, removal, made.capability);
  Result<Entry> sealed = filled ? trees::seal(client, plain, copy) : fail(filled.error());
  WICK_TRY(names.remove_tree(plain));
  return sealed;
}

}  // namespace wick
