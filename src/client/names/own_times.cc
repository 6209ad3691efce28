#include "client/names/own_times.h"

#include <set>

#include "protocol/cluster.h"
#include "protocol/outage.h"
#include "wick/threads.h"

namespace wick {

Result<void> give_own_times(const Client& client, std::span<Entry> entries) {
  constexpr size_t kAskedAtOnce = 32;
  std::vector<Entry*> directories;
  for (Entry& entry : entries) {
    if (entry.kind == EntryKind::directory) directories.push_back(&entry);
  }
  // The names are worth having without some times, so a silent group is not waited for long, nor twice.
  Client hurried = client;
  hurried.timeout = std::min<Duration>(client.timeout, 3s);
  std::set<GroupId> silent;
  return parallel_for(
      client.session.loop(), directories.size(), kAskedAtOnce, [&](size_t index) -> Result<void> {
        Entry& entry = *directories[index];
        const GroupId group = group_of(entry.capability.object);
        const Result<int64_t> time = silent.contains(group) ? fail(Code::unavailable)
                                                            : Names(hurried).directory_time(entry.capability);
        const bool is_unknown = !time && is_outage(time.error());
        if (is_unknown) silent.insert(group);
        entry.modified = is_unknown ? kUnknownTime : time.value_or(entry.modified);
        return {};
      });
}

}  // namespace wick
