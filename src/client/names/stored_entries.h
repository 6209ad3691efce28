// Entries as the servers store them, for a rollback.
#pragma once

#include <functional>
#include <optional>

#include "protocol/snapshot.pb.h"
#include "wick/names.h"

namespace wick {

// With what no cache keeps.
struct ListedEntry : Entry {
  bool is_outdated = false;  // A task that failed had written a newer one.
  bool is_interim = false;   // It was still open when it was saved.
};

Result<ListedEntry> listed_entry_from(proto::NameEntry&& wire);
Result<std::vector<ListedEntry>> list_all(const Client& client, const Capability& directory);

// An entry that the servers still have: in a snapshot, in the history, or at its name.
struct StoredEntry {
  Capability directory;
  std::string name;
  uint64_t version = 0;
};

proto::StoredEntry to_wire(const StoredEntry& entry);

struct PutBack {
  StoredEntry from;
  NameOptions attributes = {};  // Only the mode and the time are used.
  std::optional<Capability> leads_to = std::nullopt;
};

// As `DirectorySnapshots.PutBack`. A server of 0.5.0 gives `invalid`.
Result<Entry> put_back(const Client& client, const Capability& directory, const std::string& name,
                       const PutBack& what);

}  // namespace wick
