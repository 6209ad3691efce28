// Whatever has lost its source fails, and everything else works.
//
// The model knows nothing of grants or realms. It follows docs/guide/capabilities.md: a capability rests on
// the login and the shares that it was got through, a link on those of the capability that it was made from,
// and a user's links outlast their login. Links are made only in a user's own folders, or by the founder,
// since the manual does not say exactly what the others rest on.
#include <fmt/format.h>

#include <deque>
#include <map>
#include <random>
#include <set>

#include "client/leases/permits.h"
#include "directory/users.h"

namespace wick::test {
namespace {

constexpr int kUsers = 4;
constexpr int kRounds = 10;
constexpr int kCallsInARound = 60;

// A directory until its next revocation, or a login until its next renewal. Each has a number of its own.
using Source = int;
using Sources = std::set<Source>;

struct Held {
  Capability capability;
  Sources sources;  // All that is found through it rests on these too.
  Source own = 0;   // Only it does on this one. A file has none.
};

struct Name {
  std::string name;
  uint64_t object = 0;
  bool is_link = false;
  Sources sources = {};
  Source own = 0;
};

struct Folder {
  std::string path;
  Source source = 0;
  int user = -1;  // Whose root it is in, if any.
  std::vector<Name> names = {};
};

class Studio {
 public:
  Studio(SimCluster& cluster, uint64_t seed) : cluster_(cluster), random_(seed) {
    for (int number = 0; number < kUsers; ++number) {
      const User& user = users_.emplace_back(cluster, fmt::format("u{}", number));
      folders_[user.home.object] = {"/users/" + user.name, ++last_source_, number};
      logins_.push_back(new_login());
      held_.push_back({user.client.login.root, {logins_.back()}, folders_.at(user.home.object).source});
    }
    for (const char* path : {"/a", "/b"}) {
      const Capability top = founder_.make(path);
      folders_[top.object] = {path, ++last_source_};
      held_.push_back({top, {}, last_source_});
    }
  }

  void make_call() {
    const Held held = pick_working();
    const bool is_folder = folders_.contains(held.capability.object);
    const int choice = below(10);
    if (choice < 3) return link(held);
    if (!is_folder) return;
    if (choice < 5) return make_in(held);
    if (choice < 7) return share(held);
    for (const Name& name : folders_.at(held.capability.object).names) {
      if (below(2) == 0) look_up(held, name);
    }
  }

  void end_something() {
    if (below(4) == 0) {
      const std::string leader = cluster_.leader(below(2) == 0 ? kLocateGroup : kFirstNameGroup);
      cluster_.kill(leader);
      cluster_.restart(leader);
    }
    const int user = below(kUsers);
    const int choice = is_removed(user) ? 0 : below(8);
    if (choice < 5) return revoke();
    choice < 7 ? renew(user) : remove(user);
  }

  void check() {
    for (const Held& held : held_) {
      const Capability& capability = held.capability;
      // The cache has all that worked at the last check.
      const Result<void> cached = actor_.session->permits().check(capability, kind_of(capability.object),
                                                                  kRead, actor_.client.deadline());
      ASSERT_EQ(cached.has_value(), works(held)) << capability.text();
      ASSERT_EQ(actor_.names.info(capability).has_value(), works(held)) << capability.text();
      ++(works(held) ? seen_working : seen_ended);
    }
  }

  int seen_working = 0;
  int seen_ended = 0;

 private:
  int below(size_t count) { return static_cast<int>(random_() % count); }
  Source new_login() { return *all_logins_.insert(++last_source_).first; }
  bool is_removed(int user) const { return ended_.contains(logins_.at(user)); }

  bool works(const Held& held) const {
    return !ended_.contains(held.own) &&
           std::ranges::none_of(held.sources, [&](Source each) { return ended_.contains(each); });
  }

  Held pick_working() {
    for (;;) {
      if (const Held& held = held_[below(held_.size())]; works(held)) return held;
    }
  }

  void make_in(const Held& parent) {
    Folder& above = folders_.at(parent.capability.object);
    const Target target{parent.capability, {std::to_string(above.names.size())}};
    const bool is_folder = below(3) != 0;
    const Entry made = must(is_folder ? actor_.names.mkdir(target) : actor_.names.write(target, "x"));
    if (is_folder)
      folders_[made.capability.object] = {above.path + "/" + made.name, ++last_source_, above.user};
    above.names.push_back({target.names.back(), made.capability.object});
    held_.push_back({made.capability, parent.sources, is_folder ? last_source_ : 0});
  }

  void share(Held held) {
    held.capability = must(actor_.names.share(held.capability, kAllRights));
    held.sources.insert(held.own);
    held_.push_back(held);
  }

  void look_up(const Held& parent, const Name& name) {
    const auto folder = folders_.find(name.object);
    Held found{
        {}, parent.sources, name.is_link || folder == folders_.end() ? name.own : folder->second.source};
    found.sources.insert(name.sources.begin(), name.sources.end());
    // To anybody but the founder, a link to a directory is a share of it.
    if (name.is_link && name.own != 0 && !parent.sources.empty()) found.sources.insert(name.own);
    const Result<Entry> entry = actor_.names.lookup({parent.capability, {name.name}});
    ASSERT_TRUE(entry || !works(found)) << entry.error().message;
    if (!entry) return;
    found.capability = entry->capability;
    held_.push_back(found);
  }

  // The manual does not say whether a link outlasts its maker's login if it came from that through another's.
  bool has_come_back(const Held& held, int user) const {
    const auto is_login = [&](Source each) { return all_logins_.contains(each); };
    return held.sources.contains(logins_.at(user)) && std::ranges::count_if(held.sources, is_login) > 1;
  }

  void link(const Held& held) {
    Folder& folder = std::next(folders_.begin(), below(folders_.size()))->second;
    Name name{std::to_string(folder.names.size()), held.capability.object, true, held.sources, held.own};
    Capability into = founder_.get(folder.path).capability;
    if (folder.user >= 0 && !is_removed(folder.user) && !has_come_back(held, folder.user)) {
      const User& user = users_.at(folder.user);
      const std::string below_root = folder.path.substr(("/users/" + user.name).size());
      into = must(actor_.names.lookup(must(Target::parse(user.new_root(cluster_), "/" + below_root))))
                 .capability;
      name.sources.erase(logins_.at(folder.user));
      if (held.sources.empty() && held.own != 0) name.sources.insert(held.own);
    }
    must(actor_.names.link({into, {name.name}}, held.capability));
    folder.names.push_back(name);
  }

  void end_folder(Folder& folder) {
    ended_.insert(std::exchange(folder.source, ++last_source_));
    held_.push_back({founder_.get(folder.path).capability, {}, folder.source});
  }

  // A user's root is left alone, since its revocation would end their login.
  void revoke() {
    const auto folder = folders_.find(pick_working().capability.object);
    if (folder == folders_.end() ||
        std::ranges::any_of(users_, [&](const User& each) { return each.home.object == folder->first; }))
      return;
    must(founder_.revoke(founder_.at(folder->second.path)));
    end_folder(folder->second);
  }

  void renew(int number) {
    const User& user = users_.at(number);
    user.renew(cluster_);
    ended_.insert(std::exchange(logins_.at(number), new_login()));
    held_.push_back({user.new_root(cluster_), {logins_.at(number)}, folders_.at(user.home.object).source});
  }

  void remove(int number) {
    must(must(Admin::of(cluster_.client())).remove_account(users_.at(number).name, /*spares_root=*/true));
    ended_.insert(logins_.at(number));
  }

  SimCluster& cluster_;
  std::mt19937_64 random_;
  NameSpace founder_{cluster_.client()};
  User actor_{cluster_, "actor"};  // Capabilities work for whoever has them, so one session uses them all.
  std::deque<User> users_;
  std::vector<Source> logins_;  // Each user's last.
  Sources all_logins_;
  std::map<uint64_t, Folder> folders_;
  std::vector<Held> held_;
  Sources ended_;
  Source last_source_ = 0;
};

class Authority : public ::testing::TestWithParam<uint64_t> {};
INSTANTIATE_TEST_SUITE_P(, Authority, ::testing::ValuesIn(seeds(4)));

TEST_P(Authority, EndsWithItsSourceAndOnlyThen) {
  const auto body = [](SimCluster& cluster, NameSpace&) {
    Studio studio(cluster, GetParam());
    for (int round = 0; round < kRounds && !HasFailure(); ++round) {
      for (int call = 0; call < kCallsInARound; ++call) studio.make_call();
      studio.check();
      studio.end_something();
      studio.check();
    }
    EXPECT_GT(studio.seen_working, 0);
    EXPECT_GT(studio.seen_ended, 0);
  };
  with_names(body, {}, GetParam());
}

}  // namespace
}  // namespace wick::test
