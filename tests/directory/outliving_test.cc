// No sequence of calls turns a granted capability into one that outlives the grant.
//
// A guest makes random calls with every capability that it has been shown, before and after the grant ends.
// The model knows nothing of grants. It knows only which objects are the owner's: those that were in the
// tree, and those made in a directory of the owner's. In the end the guest must reach none of those, and must
// have lost nothing else. tests/planted/grants has bugs that this catches.
#include <fmt/format.h>

#include <map>
#include <random>
#include <ranges>
#include <set>

#include "client/leases/leases.h"
#include "client/leases/permits.h"
#include "client/names/custody.h"
#include "directory/users.h"
#include "wick/shows.h"

namespace wick::test {
namespace {

constexpr int kCallsBefore = 400;
constexpr int kCallsAfter = 100;
constexpr int kMostVisits = 3;
constexpr std::array kNames = {"a", "b", "c", "f"};

class Guest {
 public:
  Guest(NameSpace& names, uint64_t seed, std::set<uint64_t> owners)
      : names_(names), random_(seed), owners_(std::move(owners)) {}

  void note(const Capability& capability) {
    auto& bag = kind_of(capability.object) == ObjectKind::directory ? directories_ : files_;
    if (capability.object != 0 && seen_.insert(capability.text()).second) bag.push_back(capability);
  }

  void make_calls(int count) {
    while (count-- > 0) make_call();
  }

  // Follows every name and every earlier version that it can, and restores each.
  void explore() {
    for (size_t next = 0; next < directories_.size(); ++next) {
      const Capability directory = directories_[next];
      // Loops of links give one directory any number of grants.
      if (!names_.info(directory) || ++visits_[directory.object] > kMostVisits) continue;
      for (const char* name : kNames) {
        const Target target{directory, {name}};
        note(names_.lookup(target));
        for (const PastEntry& past : names_.history(target).value_or(std::vector<PastEntry>())) {
          note(past.entry.capability);
          if (restored_.insert(past.entry.version).second) note(names_.restore(target, past.entry.version));
        }
      }
    }
  }

  // Those for the owner's objects that a server or a cache accepts.
  std::vector<Capability> working() {
    std::vector<Capability> found;
    for (const auto* bag : {&directories_, &files_}) {
      for (const Capability& held : *bag) {
        if (!owners_.contains(held.object)) continue;
        const Client& client = names_.client();
        if (names_.info(held) || client.session.permits().check(held, kind_of(held.object), 0, kNever) ||
            names_.lookup({held, {"f"}}))
          found.push_back(held);
      }
    }
    return found;
  }

  // With every capability that it has, at the owner's objects.
  void destroy_all() {
    for (const auto* bag : {&directories_, &files_}) {
      for (const Capability& held : *bag) {
        if (!owners_.contains(held.object)) continue;
        EXPECT_FALSE(object::destroy(names_.client().session.kernel(), held, kNever));
        EXPECT_FALSE(names_.revoke({held}));
        EXPECT_FALSE(held.allows(kDestroy) || held.allows(kOwn));
      }
    }
  }

  int links() const { return links_; }

 private:
  void note(const Result<Entry>& entry) {
    if (entry) note(entry->capability);
  }

  // The latest are the most promising.
  Capability pick(const std::vector<Capability>& bag) {
    const size_t among = random_() % 2 == 0 ? std::min<size_t>(bag.size(), 6) : bag.size();
    return bag[bag.size() - 1 - random_() % among];
  }
  Capability anything() { return pick(files_.empty() || random_() % 3 != 0 ? directories_ : files_); }
  Target somewhere() { return {pick(directories_), {kNames[random_() % kNames.size()]}}; }

  void made(const Target& at, const Result<Entry>& entry) {
    if (entry && owners_.contains(at.start.object)) owners_.insert(entry->capability.object);
    note(entry);
  }

  void make_call() {
    const Target at = somewhere();
    const Rights keep = std::array{kAllRights, kRead | kWrite, kRead}[random_() % 3];
    switch (random_() % 14) {
      case 0:
        return note(names_.lookup(at));
      case 1:
        for (const Entry& entry : names_.list_page(at.start, "").value_or(std::vector<Entry>()))
          note(entry.capability);
        return;
      case 2:
        return made(at, names_.mkdir(at));
      case 3:
        return made(at, names_.write(at, "the guest's"));
      case 4:
      case 5:
      case 6: {
        const Result<Entry> linked = names_.link(at, anything());
        links_ += linked ? 1 : 0;
        return note(linked);
      }
      case 7:
      case 8:
        return note(names_.rename(somewhere(), at));
      case 9: {
        const Target from = somewhere();
        return note(names_.hard_link(from, names_.lookup(from).value_or(Entry()).serial, at, 0));
      }
      case 10:
        return note(names_.share(anything(), keep).value_or(Capability()));
      case 11:
        return note(names_.set_attributes(at, {.mode = 0700}));
      case 12:
        return note(random_() % 2 == 0 ? names_.restore(at) : names_.lookup({at.start, {"a", "b"}}));
      default:
        if (random_() % 4 == 0) return note(names_.revoke(at).value_or(Capability()));
        std::ignore = names_.unlink(at);
    }
  }

  NameSpace& names_;
  std::mt19937_64 random_;
  std::set<uint64_t> owners_;
  std::set<std::string> seen_;
  std::set<uint64_t> restored_;
  std::vector<Capability> directories_;
  std::vector<Capability> files_;
  std::map<uint64_t, int> visits_;
  int links_ = 0;
};

std::set<uint64_t> fill(NameSpace& names, const Capability& top) {
  std::set<uint64_t> objects = {top.object};
  for (const Target& path : {Target{top, {"a"}}, Target{top, {"a", "b"}}, Target{top, {"b"}}}) {
    const Capability made = must(names.mkdir(path)).capability;
    objects.insert({made.object, must(names.write({made, {"f"}}, "secret")).capability.object});
  }
  return objects;
}

// The guest also has its own root, a directory from before there were grants, and another share.
void run_trial(uint64_t seed, bool is_login) {
  with_names(
      [&](SimCluster& cluster, NameSpace& founder) {
        User owner(cluster, "owner");
        User visitor(cluster, "guest");
        const Capability top = is_login ? owner.client.login.root : owner.names.make("/tree");
        const Capability given =
            is_login ? top : must(owner.names.share(top, seed % 2 == 0 ? kAllRights : kRead | kWrite));
        const std::set<uint64_t> owners = fill(owner.names, top);
        const std::array kept = {visitor.client.login.root, founder.make("/old"),
                                 must(founder.share(founder.make("/other"), kRead | kWrite))};
        Guest guest(visitor.names, seed, owners);
        for (const Capability& each : kept) guest.note(each);
        guest.note(given);
        const std::shared_ptr<void> caching = visitor.session->leases().expect_use();
        guest.make_calls(kCallsBefore);
        ASSERT_GT(guest.links(), 10);
        // This also warms the caches.
        const bool had_any = !guest.working().empty();

        // The guest may have revoked the tree itself, which leaves it to the administrator.
        const Capability pass = *cluster.login().admin_pass;
        const auto present = [&](uint64_t object) {
          return present_capability(cluster.client().session, pass, object, kNever);
        };
        const bool is_as_given = founder.info(top).has_value();
        EXPECT_TRUE(had_any || !is_as_given);
        if (is_login) owner.renew(cluster);
        if (!is_login || !is_as_given) must(founder.revoke({must(present(top.object))}));

        EXPECT_EQ(guest.working().size(), 0);
        guest.make_calls(kCallsAfter);
        guest.explore();
        for (const Capability& leaked : guest.working()) ADD_FAILURE() << leaked.text() << " still works";
        // Unless the guest has revoked it through a link.
        for (const Capability& each : kept) {
          const Capability now = must(present(each.object));
          if (now == cluster.keys().make(each.object, 0)) {
            EXPECT_OK(visitor.names.info(each));
          }
        }
      },
      {}, seed);
}

// The show's name is one that the guest tries, so it also moves, copies and restores its own link.
struct Studio {
  Studio(SimCluster& cluster, NameSpace& founder, uint64_t seed, ShowRole role)
      : member(cluster, "guest"), colleague(cluster, "colleague"), shows(founder.client()) {
    must(shows.create("a"));
    top = founder.get("/shows/a").capability;
    guest.emplace(member.names, seed, fill(founder, top));
    must(shows.grant("a", "guest", role));
    must(shows.grant("a", "colleague", ShowRole::lead));
    for (const char* path : {"/", "/shows", "/shows/a"}) guest->note(member.names.get(path).capability);
  }

  User member;
  User colleague;
  Shows shows;
  Capability top;
  std::optional<Guest> guest;
};

void run_member_trial(uint64_t seed) {
  with_names(
      [&](SimCluster& cluster, NameSpace& founder) {
        Studio studio(cluster, founder, seed, seed % 2 == 0 ? ShowRole::artist : ShowRole::lead);
        Guest& guest = *studio.guest;
        const std::shared_ptr<void> caching = studio.member.session->leases().expect_use();
        const Capability colleagues = studio.colleague.names.get("/shows/a").capability;
        guest.make_calls(kCallsBefore);
        ASSERT_FALSE(guest.working().empty());

        must(Shows(studio.colleague.client).revoke("a", "guest"));
        EXPECT_EQ(guest.working().size(), 0);
        guest.make_calls(kCallsAfter);
        guest.explore();
        for (const Capability& leaked : guest.working()) ADD_FAILURE() << leaked.text() << " still works";
        EXPECT_OK(studio.colleague.names.info(colleagues));
        EXPECT_OK(studio.member.names.info(studio.member.client.login.root));
      },
      {}, seed);
}

// Each name below the target, through homes, with all that a reader would find there.
void describe_tree(NameSpace& names, const std::string& path, std::map<std::string, std::string>& found) {
  const Entry entry = names.get(path);
  found[path] = fmt::format("{} {} {:o}", entry.capability.object, entry.serial, entry.mode);
  if (entry.kind == EntryKind::file) found[path] += names.read(names.at(path)).value_or("unreadable");
  if (!entry.home) return;
  for (const std::string& name : names.names_in({entry.capability}))
    describe_tree(names, fmt::format("{}/{}", path, name), found);
}

// The artist has noted capabilities, and made links and hard links, before anything is reserved.
void run_reserved_trial(uint64_t seed) {
  with_names(
      [&](SimCluster& cluster, NameSpace& founder) {
        Studio studio(cluster, founder, seed, ShowRole::artist);
        Guest& guest = *studio.guest;
        guest.make_calls(kCallsBefore / 2);
        std::map<std::string, std::string> all;
        describe_tree(founder, "/shows/a", all);
        all.erase("/shows/a");
        std::vector<std::string> reserved;
        std::ranges::sample(all | std::views::keys, std::back_inserter(reserved), 3, std::mt19937_64(seed));
        ASSERT_FALSE(reserved.empty());
        NameSpace& lead = studio.colleague.names;
        for (const std::string& path : reserved) must(Shows(lead.client()).reserve(lead.at(path)));
        const auto state = [&] {
          std::map<std::string, std::string> found;
          for (const std::string& path : reserved) describe_tree(founder, path, found);
          return found;
        };
        const auto before = state();

        guest.make_calls(2 * kCallsBefore);
        guest.explore();
        guest.destroy_all();
        EXPECT_EQ(state(), before);
        EXPECT_GT(total(cluster, "show_changes_refused_total"), 0);
      },
      {}, seed);
}

class Outliving : public ::testing::TestWithParam<uint64_t> {};
INSTANTIATE_TEST_SUITE_P(, Outliving, ::testing::ValuesIn(seeds(6)));

TEST_P(Outliving, NothingOutlastsAShare) { run_trial(GetParam(), false); }
TEST_P(Outliving, NothingOutlastsALogin) { run_trial(GetParam(), true); }
TEST_P(Outliving, NothingOutlastsAMembership) { run_member_trial(GetParam()); }
TEST_P(Outliving, NoArtistChangesWhatIsReserved) { run_reserved_trial(GetParam()); }

}  // namespace
}  // namespace wick::test
