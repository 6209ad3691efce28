// Draws changes to a tree and to what lies beside it, by its owner and by a guest with fewer rights. Then it
// goes back to an earlier state. The tree must be as it was, and nothing beside it may have changed.
#include "client/names/trees.h"
#include "directory/snapshot_testing.h"
#include "directory/users.h"
#include "platform/random.h"

namespace wick::test {
namespace {

constexpr std::string_view kTree = "/show/tree";

// By path.
using Entries = std::map<std::string, Entry>;

void add_entries(NameSpace& names, const Capability& directory, const std::string& path, Entries& entries) {
  must(names.list({directory}, [&](const Entry& entry) -> Result<void> {
    entries[path + "/" + entry.name] = entry;
    if (entry.home) add_entries(names, entry.capability, path + "/" + entry.name, entries);
    return {};
  }));
}

Entries entries_of(NameSpace& names, std::string_view path) {
  Entries entries;
  add_entries(names, names.get(path).capability, "", entries);
  return entries;
}

// With each name's time, and the first path of the file that it is a name of.
Picture state_of(NameSpace& names, std::string_view path) {
  Picture state = must(picture_of(names, std::string(path)));
  std::map<uint64_t, std::string> first_paths;
  for (const auto& [below, entry] : entries_of(names, path)) {
    state.at(below) += entry.home ? " home" : "";
    if (entry.kind != EntryKind::directory)
      state.at(below) +=
          fmt::format(" {} {}", entry.modified, first_paths.emplace(entry.serial, below).first->second);
  }
  return state;
}

// The same, and each name's object and rights.
Picture exact_state_of(NameSpace& names, std::string_view path) {
  Picture state = state_of(names, path);
  for (const auto& [below, entry] : entries_of(names, path))
    state.at(below) += fmt::format(" {:x} {}", entry.capability.object, rights_text(entry.capability.rights));
  return state;
}

class Drawer {
 public:
  Drawer(SimCluster& cluster, NameSpace& owner, uint64_t seed)
      : owner_(owner), guest_(cluster, "guest"), random_(seed) {
    owner.make(kTree);
    owner.make("/show/beside");
    library_ = owner.make("/library");
    must(guest_.names.link(guest_.names.at("/show"),
                           must(owner.share(owner.get("/show").capability, kRead | kWrite))));
  }

  // Few names, so that they are taken again by things of other kinds. Many of the changes are refused.
  void change(int count, bool crosses_edge) {
    crosses_edge_ = crosses_edge;
    while (count > 0) count -= change_one(random_.below(3) == 0 ? guest_.names : owner_) ? 1 : 0;
  }

  // It passes over the folders that a guest's move has left without `d`.
  void forget() { std::ignore = owner_.forget(owner_.at(kTree), true); }

  uint64_t below(uint64_t bound) { return random_.below(bound); }

 private:
  // It never leads through a link.
  std::string any_path() {
    std::string path(crosses_edge_ && random_.below(3) == 0 ? "/show/beside" : kTree);
    for (uint64_t depth = 1 + random_.below(3); depth > 0; --depth) {
      path += fmt::format("/{}", random_.below(3));
      if (const auto entry = owner_.lookup(owner_.at(path)); !entry || !entry->home) break;
    }
    return path;
  }

  bool change_one(NameSpace& names) {
    const Target target = names.at(any_path());
    const Target other = names.at(any_path());
    const Result<Entry> there = names.lookup(target);
    const bool is_single = !there || there->links < kSeveralNames;
    switch (random_.below(14)) {
      case 0:
      case 1:
      case 2:
        return names.mkdir(target).has_value();
      case 3:
      case 4:
        return names.write(target, std::to_string(random_.below(1000))).has_value();
      case 5:
        return names.symlink(target, std::to_string(random_.below(1000))).has_value();
      case 6:
        // Only a mount keeps the modes of a file's names together.
        return is_single && names.set_attributes(target, {.mode = 0700 + random_.below(64)}).has_value();
      case 7:
        return names.remove_tree(target).has_value();
      case 8:
        return there && there->kind == EntryKind::file &&
               names.hard_link(target, there->serial, other).has_value();
      case 9:
        return !there && &names == &owner_ && names.link(target, library_).has_value();
      default:
        return names.rename(target, other).has_value();
    }
  }

  NameSpace& owner_;
  User guest_;
  Random random_;
  Capability library_;
  bool crosses_edge_ = false;
};

class RemakingModel : public testing::TestWithParam<uint64_t> {};
INSTANTIATE_TEST_SUITE_P(Seeds, RemakingModel, testing::ValuesIn(seeds(3)));

TEST_P(RemakingModel, ARollbackGivesTheTreeAndTouchesNothingElse) {
  with_names([&](SimCluster& cluster, NameSpace& names) {
    Drawer drawer(cluster, names, GetParam());
    Snapshots snapshots(names.client());
    const Target tree = names.at(kTree);
    for (int round = 0; round < 8; ++round) {
      SCOPED_TRACE(round);
      drawer.change(15, true);
      const Picture then = state_of(names, kTree);
      const Entries entries = entries_of(names, kTree);
      const std::string name = must(snapshots.create(tree, std::to_string(round))).name;
      const bool loses_directories = round % 2 == 0;
      drawer.change(20, loses_directories);
      if (loses_directories && drawer.below(2) == 0) drawer.forget();
      const Picture now = state_of(names, kTree);
      const Picture beside = exact_state_of(names, "/show/beside");
      const RolledBack done = must(snapshots.roll_back(tree, name));
      ASSERT_EQ(state_of(names, kTree), then);
      ASSERT_EQ(exact_state_of(names, "/show/beside"), beside);
      for (const auto& [path, entry] : entries_of(names, kTree)) {
        const Capability& old = entries.at(path).capability;
        EXPECT_TRUE(entry.capability.allows(old.rights)) << path;
        EXPECT_TRUE(loses_directories || entry.capability.same_object(old)) << path;
      }
      EXPECT_EQ(must(snapshots.roll_back(tree, name)).names, 0);
      if (round % 3 != 0 || done.undo.empty()) continue;
      must(snapshots.roll_back(tree, done.undo));
      ASSERT_EQ(state_of(names, kTree), now);
      ASSERT_EQ(exact_state_of(names, "/show/beside"), beside);
    }
  });
}

TEST_P(RemakingModel, ARestoreGivesEachNameAsItWasOrSaysThatItCannot) {
  with_names([&](SimCluster& cluster, NameSpace& names) {
    Drawer drawer(cluster, names, GetParam());
    for (int round = 0; round < 8; ++round) {
      SCOPED_TRACE(round);
      drawer.change(15, true);
      cluster.loop().sleep_for(3s);
      const int64_t time = cluster.loop().wall_time();
      Picture then = must(picture_of(names, std::string(kTree)));
      cluster.loop().sleep_for(3s);
      const bool loses_facts = round % 2 == 0;
      drawer.change(20, loses_facts);
      if (loses_facts && drawer.below(3) == 0) drawer.forget();
      const Picture beside = exact_state_of(names, "/show/beside");
      std::string named;
      const auto done = trees::restore_at(names.client(), names.at(kTree), time,
                                          {.report = [&](std::string_view line) { named += line; }});
      ASSERT_EQ(exact_state_of(names, "/show/beside"), beside);
      ASSERT_EQ(done.has_value(), named.empty()) << done.error().message;
      ASSERT_TRUE(done || loses_facts) << named;
      if (!done) continue;
      ASSERT_EQ(must(picture_of(names, std::string(kTree))), then);
    }
  });
}

}  // namespace
}  // namespace wick::test
