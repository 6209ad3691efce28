#include "client/names/past_paths.h"

#include "client/names/endings.h"
#include "client/names/name_calls.h"
#include "protocol/cluster.h"

namespace wick {
namespace {

Result<std::optional<Entry>> entry_if_any(Names& names, const Capability& directory,
                                          const std::string& name) {
  Result<Entry> entry = names.lookup({directory, {name}});
  if (!entry && entry.error().code == Code::not_found) return std::nullopt;
  return WICK_TRY(std::move(entry));
}

// The directory that had its home at the name, or else the one that has it, or the last that had it.
Result<Entry> home_at_time(const Client& client, const Capability& directory, const std::string& name,
                           int64_t time, bool& is_sure) {
  Names names(client);
  std::optional<Entry> latest = WICK_TRY(entry_if_any(names, directory, name));
  if (latest && latest->changed <= time) return *std::move(latest);
  std::optional<Entry> first;  // The name's version that ended first after the time.
  uint64_t object = 0;
  std::optional<Entry> last_removed;
  std::map<uint64_t, Entry> homes;
  const auto note = [&](const proto::Endings::Ending& ending, Entry entry) {
    if (entry.name == name && !first && !ending.is_forgotten()) {
      first = entry;
      object = ending.is_event() ? ending.object() : entry.capability.object;
    }
    if (!entry.home) return;
    if (entry.name == name) last_removed = entry;
    Entry& home = homes[entry.capability.object];
    if (home.version < entry.version) home = std::move(entry);
  };
  const bool is_whole = WICK_TRY(each_ending(client, directory, time, note)).whole_since <= time;
  if (!is_whole || !first || first->changed > time || kind_of(object) != ObjectKind::directory) {
    is_sure = false;
    if (!latest && !last_removed) return fail(Code::not_found, "there is no " + quoted_name(name));
    return latest ? *latest : *last_removed;
  }
  const Result<void> listed = names.list({directory}, [&](const Entry& entry) -> Result<void> {
    if (entry.home && entry.capability.object == object) homes[object] = entry;
    return {};
  });
  if (!listed && listed.error().code != Code::not_found) return fail(listed.error());
  if (!homes.contains(object)) {
    return fail(Code::not_found, quoted_name(name) +
                                     " was a link then, or a directory that has been moved away or forgotten "
                                     "since; give that one's present name");
  }
  homes.at(object).mode = first->mode;
  return std::move(homes.at(object));
}

Result<void> require_not_repointed(const Client& client, const Capability& directory, const Entry& link,
                                   int64_t time) {
  if (link.changed <= time) return {};
  bool led_elsewhere = false;
  WICK_TRY(
      each_ending(client, directory, time, [&](const proto::Endings::Ending& ending, const Entry& entry) {
        if (entry.name != link.name || ending.is_forgotten() || entry.changed > time) return;
        led_elsewhere =
            (ending.is_event() ? ending.object() : entry.capability.object) != link.capability.object;
      }));
  if (!led_elsewhere) return {};
  return fail(Code::version_conflict,
              quoted_name(link.name) + " led elsewhere then; give the directory's own path");
}

}  // namespace

Result<PastTop> top_at_time(const Client& client, const Target& tree, int64_t time) {
  Names names(client);
  PastTop top{.past = WICK_TRY(names.lookup({tree.start}))};
  top.present = top.past;
  size_t first = 0;  // Of the names after the last link.
  std::vector<std::pair<Capability, Entry>> unchecked;
  for (size_t depth = 0; top.present && depth < tree.names.size(); ++depth) {
    WICK_TRY(name_calls::require_directory(*top.present));
    const Capability directory = top.present->capability;
    top.present = WICK_TRY(entry_if_any(names, directory, tree.names[depth]));
    if (!top.present) break;
    unchecked.emplace_back(directory, *top.present);
    if (top.present->home && !top.present->sealed) continue;
    // A link also leads elsewhere if a folder above it has been swapped.
    if (top.present->kind == EntryKind::directory && top.present->capability.allows(kRead | kWrite)) {
      for (const auto& [parent, entry] : std::exchange(unchecked, {}))
        WICK_TRY(require_not_repointed(client, parent, entry, time));
    }
    top.past = *top.present;
    first = depth + 1;
  }
  // Only a link's own age says that its directory existed.
  if (first > 0 && first == tree.names.size()) top.is_sure = top.past.changed <= time;
  for (const std::string& name : std::span(tree.names).subspan(first))
    top.past = WICK_TRY(home_at_time(client, top.past.capability, name, time, top.is_sure));
  return top;
}

}  // namespace wick
