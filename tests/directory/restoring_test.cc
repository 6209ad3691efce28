// `restore -r` against a model: each free name gets what was last removed from it, and all else that was
// removed is named.
#include <deque>
#include <map>
#include <random>
#include <ranges>
#include <set>

#include "client/names/trees.h"
#include "directory/name_space.h"

namespace wick::test {
namespace {

struct Thing {
  EntryKind kind;
  std::string text = {};
  uint32_t mode = 0;
  std::map<std::string, Thing*> names = {};
  std::map<std::string, std::vector<Thing*>> removed = {};
  bool is_removed = false;

  bool is_directory() const { return kind == EntryKind::directory; }
};

// Makes each change both in the cluster and in itself.
class Model {
 public:
  Model(NameSpace& names, uint64_t seed) : names_(names), top_("/" + std::to_string(seed)), random_(seed) {
    names_.make(top_);
  }

  void change() {
    const Place place = any_place();
    Thing* const old = place.thing();
    const uint64_t choice = random_() % 12;
    if (choice < 5) {
      if (old == nullptr || !old->is_directory())
        make(place, old == nullptr && choice < 3 ? EntryKind::directory
                    : choice == 4                ? EntryKind::symlink
                                                 : EntryKind::file);
    } else if (choice == 5) {
      if (old == nullptr || !old->is_directory())
        must(names_.write(at(place.path), "half", {.unfinished = true}));
    } else if (old != nullptr && choice < 9) {
      must(names_.remove_tree(at(place.path)));
      remove(*place.parent, place.name);
    } else if (old != nullptr) {
      choice < 11 ? rename(place, any_place()) : link(place, any_place());
    }
  }

  void restore_and_compare() {
    const Place place = any_place();
    const bool whole =
        random_() % 2 == 0 || (place.thing() == nullptr && place.parent->removed[place.name].empty());
    left_ = {};
    revived_.clear();
    if (!whole) note_removals_above(place);
    whole ? restore_below(things_.front(), "") : restore(*place.parent, place.name, place.name);
    if (!whole && place.thing() != nullptr) restore_below(*place.thing(), "");

    Left told;
    const auto into = [](std::set<std::string>& paths) {
      return [&paths](std::string_view line) {
        if (line.contains("removed")) paths.emplace(line.substr(0, line.find_first_of(": ")));
      };
    };
    const auto result = trees::restore(names_.client(), at(whole ? "" : place.path), {},
                                       into(told.directories), into(told.remarks));
    EXPECT_EQ(result.has_value(), left_.directories.empty());
    EXPECT_EQ(told.directories, left_.directories);
    EXPECT_EQ(told.remarks, left_.remarks);
    compare(things_.front(), "");
  }

 private:
  struct Place {
    Thing* parent;
    std::string name;
    std::string path;

    Thing* thing() const { return parent->names.contains(name) ? parent->names.at(name) : nullptr; }
  };
  struct Left {
    std::set<std::string> directories;
    std::set<std::string> remarks;
  };

  Target at(const std::string& path) const { return names_.at(top_ + "/" + path); }

  Place any_place() {
    for (Place place{&things_.front(), "", ""};; place.path += '/') {
      place.name = std::string(1, static_cast<char>('a' + random_() % 3));
      place.path += place.name;
      if (place.thing() == nullptr || !place.thing()->is_directory() || random_() % 3 == 0) return place;
      place.parent = place.thing();
    }
  }

  static void remove(Thing& parent, std::string name) {
    Thing& thing = *parent.names.extract(name).mapped();
    while (!thing.names.empty()) remove(thing, thing.names.begin()->first);
    thing.is_removed = true;
    parent.removed[std::move(name)].push_back(&thing);
  }

  void make(const Place& place, EntryKind kind) {
    Thing& thing = things_.emplace_back(kind, std::to_string(things_.size()), 0700 + random_() % 0100);
    const NameOptions options{.mode = thing.mode};
    must(thing.is_directory()      ? names_.mkdir(at(place.path), options)
         : kind == EntryKind::file ? names_.write(at(place.path), thing.text, options)
                                   : names_.symlink(at(place.path), thing.text, options));
    place.parent->names[place.name] = &thing;
  }

  void rename(const Place& from, const Place& to) {
    Thing* const moved = from.thing();
    if (to.thing() == moved || !names_.rename(at(from.path), at(to.path))) return;
    if (to.thing() != nullptr && to.thing()->is_directory()) remove(*to.parent, to.name);
    from.parent->names.erase(from.name);
    to.parent->names[to.name] = moved;
  }

  void link(const Place& from, const Place& to) {
    Thing* const file = from.thing();
    if (file->kind != EntryKind::file || to.thing() != nullptr) return;
    must(names_.hard_link(at(from.path), must(names_.lookup(at(from.path))).serial, at(to.path)));
    to.parent->names[to.name] = file;
  }

  void restore(Thing& parent, const std::string& name, const std::string& path) {
    const bool is_settled =
        revived_.contains(&parent) ||
        (parent.names.contains(name) && std::ranges::count(parent.removed[name], parent.names.at(name)) > 0);
    for (Thing* thing : std::views::reverse(parent.removed[name])) {
      if (thing->is_directory() && !thing->is_removed) continue;
      if (parent.names.try_emplace(name, thing).second) {
        thing->is_removed = false;
        revived_.insert(thing);
      }
      if (parent.names.at(name) != thing)
        (thing->is_directory() && !is_settled ? left_.directories : left_.remarks).insert(path);
    }
  }

  void note_removals_above(const Place& place) {
    Thing* parent = &things_.front();
    for (size_t start = 0; parent != place.parent; start += 2) {
      const std::string name = place.path.substr(start, 1);
      if (std::ranges::any_of(parent->removed[name],
                              [](const Thing* old) { return old->is_directory() && old->is_removed; }))
        left_.remarks.insert(name);
      parent = parent->names.at(name);
    }
  }

  void restore_below(Thing& directory, const std::string& path) {
    for (const std::string& name : directory.removed | std::views::keys)
      restore(directory, name, path + name);
    for (const auto& [name, thing] : directory.names) restore_below(*thing, path + name + "/");
  }

  void compare(const Thing& directory, const std::string& path) {
    const auto keys = directory.names | std::views::keys;
    ASSERT_EQ(names_.names_in(at(path)), std::vector(keys.begin(), keys.end())) << path;
    for (const auto& [name, thing] : directory.names) {
      const Entry entry = must(names_.lookup(at(path + name)));
      ASSERT_EQ(entry.kind, thing->kind) << path << name;
      EXPECT_EQ(entry.mode, thing->mode) << path << name;
      if (thing->is_directory()) {
        compare(*thing, path + name + "/");
      } else {
        EXPECT_EQ(entry.kind == EntryKind::file ? must(names_.read(at(path + name))) : entry.content,
                  thing->text)
            << path << name;
      }
    }
  }

  NameSpace& names_;
  std::string top_;
  std::mt19937_64 random_;
  std::deque<Thing> things_{Thing{EntryKind::directory}};
  std::set<const Thing*> revived_;
  Left left_;
};

TEST(Restoring, ItAgreesWithTheModel) {
  with_names([](SimCluster&, NameSpace& names) {
    for (uint64_t seed = 0; seed < 60 && !testing::Test::HasFailure(); ++seed) {
      SCOPED_TRACE(seed);
      Model model(names, seed);
      for (int round = 0; round < 4 && !testing::Test::HasFailure(); ++round) {
        for (uint64_t step = 0; step < 6 + seed; ++step) model.change();
        model.restore_and_compare();
      }
    }
  });
}

TEST(Restoring, AFileThatHadAnotherNameKeepsItsLastModeAndTime) {
  with_names([](SimCluster&, NameSpace& names) {
    for (const std::string first : {"/d/a", "/d/z", "/d/sub/a"}) {
      names.make("/d/sub");
      must(names.hard_link(names.at(first), must(names.write(names.at(first), "x")).serial,
                           names.at("/d/run")));
      must(names.unlink(names.at(first)));
      must(names.set_attributes(names.at("/d/run"), {.mode = 0700, .modified = 5, .links = 1}));
      must(names.remove_tree(names.at("/d")));
      must(names.restore_tree(names.at("/d")));
      EXPECT_EQ(names.get("/d/run").mode, 0700) << first;
      EXPECT_EQ(names.get("/d/run").modified, 5) << first;
      must(names.remove_tree(names.at("/d")));
      must(names.forget(names.at("/d")));
    }
  });
}

TEST(Restoring, ServersWhoseClocksAreAheadHideNoRecentRemoval) {
  with_names([](SimCluster& cluster, NameSpace& names) {
    for (const char* path : {"/early", "/late"}) {
      cluster.loop().sleep_for(2min);
      must(names.put(path, "x"));
      must(names.unlink(names.at(path)));
    }
    for (const char* server : {"s0", "s1", "s2"}) cluster.machine(server).jump_wall_clock(1h);
    must(trees::restore(names.client(), names.at("/"), 1min));
    EXPECT_EQ(names.names_in(names.at("/")), std::vector<std::string>{"late"});
  });
}

}  // namespace
}  // namespace wick::test
