#include "client/names/own_times.h"

#include "protocol/outage.h"
#include "wick/threads.h"

namespace wick {

Result<void> give_own_times(const Client& client, std::span<Entry> entries) {
  constexpr size_t kAskedAtOnce = 32;
  std::vector<Entry*> directories;
  for (Entry& entry : entries) {
    if (entry.kind == EntryKind::directory) directories.push_back(&entry);
  }
  return parallel_for(client.session.loop(), directories.size(), kAskedAtOnce,
                      [&](size_t index) -> Result<void> {
                        Entry& entry = *directories[index];
                        const Result<int64_t> time = Names(client).directory_time(entry.capability);
                        if (!time && is_outage(time.error())) return fail(time.error());
                        entry.modified = time.value_or(entry.modified);
                        return {};
                      });
}

}  // namespace wick
