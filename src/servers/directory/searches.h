// The searches for files' entries that this leader is serving. See `NameSearch` and `Mending`.
#pragma once

#include <algorithm>
#include <map>
#include <set>
#include <unordered_set>

#include "protocol/cluster.h"
#include "servers/common/mending.pb.h"
#include "servers/directory/handovers.h"
#include "servers/directory/records.pb.h"

namespace wick::directory {

struct Search {
  uint64_t id = 0;
  std::unordered_set<uint64_t> files;
  uint64_t through = 0;
  std::set<std::pair<uint64_t, uint64_t>> renamed = {};  // Files, and the references of their entries.

  // For an object of the search's group.
  bool wants(uint64_t object) const {
    return files.contains(object) ||
           (wick::kind_of(object) == ObjectKind::file && sequence_of(object) <= through);
  }
};

struct MendingSearch {
  uint64_t id = 0;
  proto::GivenUpFiles files;
  std::map<std::pair<uint64_t, uint64_t>, stored::Entry> renamed = {};  // By file and generation.
  std::set<uint64_t> renamed_links = {};                                // By `handover_of`.
  bool ended = false;
};

struct Searches {
  static constexpr size_t kMostRenamed = 16'384;

  std::map<GroupId, Search> by_group;
  std::map<GroupId, MendingSearch> for_mending;

  void note_rename(const stored::Entry& entry) {
    const auto search = by_group.find(group_of(entry.object()));
    if (search != by_group.end() && search->second.wants(entry.object())) {
      search->second.renamed.emplace(entry.object(), entry.reference());
      // The searcher begins again.
      if (search->second.through != 0 && search->second.renamed.size() > kMostRenamed) by_group.erase(search);
    }
    if (const auto first = for_mending.find(kFirstNameGroup);
        first != for_mending.end() && !first->second.ended && is_only_an_entry(entry))
      first->second.renamed_links.insert(handover_of(entry));
    const auto mending = for_mending.find(group_of(entry.object()));
    const auto has_it = [&](const proto::NumberRange& range) {
      return range.after() < sequence_of(entry.object()) && sequence_of(entry.object()) <= range.through();
    };
    if (mending != for_mending.end() && std::ranges::any_of(mending->second.files.sequences(), has_it))
      mending->second.renamed[{entry.object(), entry.generation()}] = entry;
  }
};

}  // namespace wick::directory
