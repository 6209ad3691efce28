#include "servers/directory/placement.h"

#include "client/locate/locator.h"
#include "servers/directory/reading.h"

namespace wick::directory {
namespace {

constexpr Duration kWindow = 5s;
constexpr size_t kBusyEdits = 10'000;  // In one window.
constexpr size_t kMostNamesLookedAt = 256;

// Shots mostly lie on the fourth level or below, and are split only if they are large.
size_t folders_of_a_container(const stored::Directory& directory) { return directory.depth() < 4 ? 12 : 32; }

}  // namespace

void Placement::count_edits(size_t edits) {
  const Instant now = names_.loop().now();
  if (now >= window_ends_) {
    window_ends_ = now + kWindow;
    edits_ = 0;
  }
  edits_ += edits;
}

// It is only a guess, so it waits for no cache, claim or held name.
size_t Placement::count_folders_below(uint64_t directory, const stored::Directory& top) const {
  std::vector<uint64_t> tree{directory};
  size_t names = 0;
  const auto goes_on = [&] {
    return tree.size() <= folders_of_a_container(top) && names < kMostNamesLookedAt;
  };
  std::ignore = names_.group().read_stale([&](View& view) -> Result<void> {
    for (size_t next = 0; next < tree.size() && goes_on(); ++next) {
      const auto record =
          group_of(tree[next]) == names_.id() ? find_directory(view, tree[next]) : std::nullopt;
      if (!record) continue;
      std::ignore =
          scan_entries(view, tree[next], *record, {}, [&](std::string_view, const stored::Entry& entry) {
            ++names;
            if (entry.home()) tree.push_back(entry.object());
            return goes_on();
          });
    }
    return {};
  });
  return tree.size() - 1;
}

GroupId Placement::group_for_child_of(const stored::Directory& parent, size_t folders_below) {
  const bool spreads = spreads_children_of(parent) || edits_ >= kBusyEdits;
  const bool is_container =
      parent.depth() < kBelowContainers && folders_below >= folders_of_a_container(parent);
  if (!spreads && !is_container) return names_.id();
  const GroupId groups = open_groups(*names_.context().session.locator().known());
  const auto next = [&]() -> GroupId { return kFirstNameGroup + turn_++ % (groups - kFirstNameGroup); };
  GroupId group = next();
  // A container's first folders have stayed here, so this group has had its share.
  if (!spreads && group == names_.id()) group = next();
  // Each try at a silent group would leave a transaction that cannot be settled.
  return names_.seems_silent(group) ? names_.id() : group;
}

}  // namespace wick::directory
