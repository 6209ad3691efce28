// The searches for files' entries that this leader is serving. See `NameSearch`.
#pragma once

#include <map>
#include <set>
#include <unordered_set>

#include "protocol/cluster.h"
#include "servers/directory/records.pb.h"

namespace wick::directory {

struct Search {
  uint64_t id = 0;
  std::unordered_set<uint64_t> files;
  std::set<std::pair<uint64_t, uint64_t>> renamed = {};  // Files, and the references of their entries.
};

struct Searches {
  std::map<GroupId, Search> by_group;

  void note_rename(const stored::Entry& entry) {
    const auto search = by_group.find(group_of(entry.object()));
    if (search != by_group.end() && search->second.files.contains(entry.object()))
      search->second.renamed.emplace(entry.object(), entry.reference());
  }
};

}  // namespace wick::directory
