#include "servers/directory/removals.h"

#include "servers/directory/keys.h"

namespace wick::directory {
namespace {

constexpr size_t kInspectedAtOnce = 32;

// For a removal by 0.1.0. Versions within a directory only rise, so its last removal has the highest.
Result<uint64_t> find_last_home(NameGroup& names, uint64_t parent, uint64_t directory) {
  uint64_t last = 0;
  const std::string prefix = key::history_of(parent, {});
  WICK_TRY(names.scan_in_turns(
      prefix, prefix_end(prefix), [](View&) { return Result<void>(); },
      [&](std::string_view, std::string_view value) {
        const auto past = parse_record<stored::PastEntry>(value);
        if (past.entry().home() && past.entry().object() == directory)
          last = std::max(last, past.entry().version());
        return true;
      }));
  return last;
}

}  // namespace

Result<LastRemoval> last_removal(NameGroup& names, std::string_view key, const stored::Entry& home,
                                 const stored::Directory& removed) {
  const uint64_t parent = key::directory_in(key, names.id());
  if (removed.parent() != parent) return LastRemoval::other_name;
  const uint64_t last = removed.removed_as() != 0 ? removed.removed_as()
                                                  : WICK_TRY(find_last_home(names, parent, home.object()));
  if (last == home.version()) return LastRemoval::this_one;
  return names.group().query([&](View& view) -> Result<LastRemoval> {
    const auto past =
        get_record<stored::PastEntry>(view, key::history(parent, key::name_in_history(key), last));
    return past && past->entry().object() == home.object() ? LastRemoval::same_name : LastRemoval::other_name;
  });
}

Result<std::set<uint64_t>> those_that_have_left(NameGroup& names, uint64_t parent,
                                                std::set<uint64_t> directories) {
  const std::vector all(directories.begin(), directories.end());
  WICK_TRY(parallel_for(names.loop(), all.size(), kInspectedAtOnce, [&](size_t index) -> Result<void> {
    const proto::Inspection found = WICK_TRY(names.inspect(all[index]));
    if (!found.has_directory() || found.directory().parent() == parent) directories.erase(all[index]);
    return {};
  }));
  return directories;
}

}  // namespace wick::directory
