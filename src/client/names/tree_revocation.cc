#include "client/names/tree_revocation.h"

#include <map>

#include "client/connect/admin.h"
#include "client/names/custody.h"
#include "client/names/tree_walk.h"

namespace wick {
namespace {

class TreeRevocation {
 public:
  TreeRevocation(const Client& client, const Capability& pass, const std::set<uint64_t>& spared)
      : client_(client), pass_(pass), spared_(spared) {}

  Result<Capability> run(uint64_t top) {
    WICK_TRY(walk(top, false));
    WICK_TRY(walk(top, true));
    return present(top);
  }

 private:
  Result<Capability> present(uint64_t object) {
    return present_capability(client_.session, pass_, object, client_.deadline());
  }

  // Each directory is revoked before it is listed, so no holder can add one behind the walk.
  Result<void> walk(uint64_t top, bool revoking) {
    std::map<uint64_t, Target> homes;
    for (std::vector<Entry> level = {{.capability = {.object = top}}}; !level.empty();) {
      std::vector<Entry> next;
      const auto visit = [&](const Entry& home) -> Result<void> {
        Capability directory = WICK_TRY(present(home.capability.object));
        const auto place = homes.extract(directory.object);
        if (revoking) {
          const bool by_name = place && home.capability == directory;
          directory = WICK_TRY(revoke(directory, by_name ? &place.mapped() : nullptr));
        }
        return Names(client_).list({directory}, [&](const Entry& entry) -> Result<void> {
          if (entry.kind != EntryKind::directory || spared_.contains(entry.capability.object)) return {};
          const Target name{directory, {entry.name}};
          if (is_own_tree(entry) && homes.emplace(entry.capability.object, name).second)
            next.push_back(entry);
          return entry.home || revoking ? Result<void>() : note_link(name, entry.capability);
        });
      };
      const auto unless_removed = [&](const Entry& home) {
        Result<void> visited = visit(home);
        return !visited && visited.error().code == Code::not_found ? Result<void>() : visited;
      };
      WICK_TRY(TreeWalk(client_).side_by_side(level, [](const Entry&) { return true; }, unless_removed));
      level = std::move(next);
    }
    return {};
  }

  // One that is dead already stays so.
  Result<void> note_link(const Target& name, const Capability& directory) {
    const auto alive = Names(client_).directory_time(directory);
    if (alive) links_[directory.object].push_back(name);
    return alive || spoils_one_name(alive.error()) ? Result<void>() : fail(alive.error());
  }

  // Without the home's name, the servers must search the whole parent for it.
  Result<Capability> revoke(const Capability& directory, const Target* home) {
    Result<Capability> fresh = home != nullptr ? Names(client_).revoke(*home) : fail(Code::not_found);
    if (!fresh || !fresh->same_object(directory)) {
      WICK_TRY(
          revoke_at_home(client_.session, pass_, WICK_TRY(present(directory.object)), client_.deadline()));
      fresh = WICK_TRY(present(directory.object));
    }
    const auto links = links_.extract(directory.object);
    if (!links) return fresh;
    for (const Target& link : links.mapped()) {
      const auto revived = revive(client_.session, pass_, link, directory, client_.deadline());
      if (!revived && !spoils_one_name(revived.error())) return fail(revived.error());
    }
    return fresh;
  }

  const Client& client_;
  Capability pass_;
  const std::set<uint64_t>& spared_;
  std::map<uint64_t, std::vector<Target>> links_;  // By the directory that they lead to.
};

}  // namespace

Result<Capability> revoke_tree(const Client& administrator, const Capability& top,
                               const std::set<uint64_t>& spared) {
  return TreeRevocation(administrator, WICK_TRY(admin_pass_of(administrator)), spared).run(top.object);
}

}  // namespace wick
