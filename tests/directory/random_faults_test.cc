// Clients change names at random while servers fail at random. Each kind of client checks one promise as it
// goes, and the whole tree is checked at the end.
#include <fmt/format.h>

#include <map>
#include <set>

#include "client/names/name_check.h"
#include "directory/name_space.h"

namespace wick::test {
namespace {

constexpr int kMovers = 4;
constexpr int kHomes = 6;
constexpr int kNomads = 5;

bool may_have_happened(const Error& error) { return error.code == Code::outcome_unknown; }
bool says_nothing(const Error& error) {
  return may_have_happened(error) || error.code == Code::timeout || error.code == Code::unavailable;
}

class Storm {
 public:
  explicit Storm(SimCluster& cluster) : cluster_(cluster), names_(cluster.client()) {}

  void run() {
    set_up();
    cluster_.world().network() = {.loss = 0.02, .duplicate = 0.01, .reorder = 0.01};
    Threads clients(cluster_.loop());
    const auto repeat = [&](const std::string& node, std::function<void(NameSpace&)> step) {
      clients.spawn([this, node, step = std::move(step)] {
        cluster_.on(node, [&](Client& client) {
          client.timeout = 3s;
          for (NameSpace names(client); !calm_; client.session.loop().sleep_for(1ms * pick(60))) step(names);
        });
      });
    };
    for (int mover = 0; mover < kMovers; ++mover) {
      repeat(fmt::format("w{}", mover % 2), [this, mover](NameSpace& names) { move_file(names, mover); });
    }
    for (const char* node : {"w0", "w1"}) {
      repeat(node, [this](NameSpace& names) { count(names); });
      repeat(node, [this](NameSpace& names) { move_directory(names); });
      repeat(node, [this](NameSpace& names) { make_and_remove(names); });
    }
    repeat("w0", [this](NameSpace& names) { relink(names); });
    for (int round = 0; round < 8; ++round) strike();
    spoil_a_disk();
    calm_ = true;
    clients.join();
    cluster_.wait_until_serving();
    cluster_.loop().sleep_for(10s);
    check_the_end();
  }

 private:
  struct Place {
    size_t directory = 0;
    std::string name;
  };

  uint64_t pick(uint64_t bound) { return cluster_.loop().random_below(bound); }
  Target target(const Place& place) const { return {directories_[place.directory], {place.name}}; }

  void set_up() {
    for (int i = 0; i < kHomes; ++i) directories_.push_back(names_.make(fmt::format("/home{}", i)));
    for (int i = 0; i < kNomads; ++i)
      directories_.push_back(names_.make(fmt::format("/home{}/nomad{}", i, i)));
    for (int mover = 0; mover < kMovers; ++mover) {
      places_[mover] = {{0, fmt::format("file{}", mover)}};
      must(names_.write(target(places_[mover][0]), std::to_string(mover)));
    }
    must(names_.put("/home1/counter", "0"));
    link_ = {0, "link"};
    linked_ = must(names_.write(target(link_), "linked")).capability;
    cluster_.machine("s1").remember_disk();
  }

  void strike() {
    const auto servers = cluster_.names(Role::server);
    const std::string& victim = servers[pick(servers.size())];
    sim::Machine& machine = cluster_.machine(victim);
    const Duration length = 1ms * (100 + pick(2500));
    switch (pick(6)) {
      case 0:
        machine.pause();
        break;
      case 1:
        cluster_.partition({victim}, pick(2) == 0);
        break;
      case 2:
        machine.stall_disk(length);
        break;
      case 3:
        for (const std::string& server : servers) cluster_.machine(server).lose_power();
        break;
      default:
        machine.lose_power();
    }
    cluster_.loop().sleep_for(length);
    machine.resume();
    cluster_.world().heal();
    for (const std::string& server : servers) cluster_.start(server);
    cluster_.loop().sleep_for(1ms * pick(2000));
  }

  // Only once, since a file has just two copies.
  void spoil_a_disk() {
    cluster_.wait_until_serving();
    cluster_.kill("s1");
    pick(2) == 0 ? cluster_.machine("s1").wipe_disk() : cluster_.machine("s1").roll_back_disk();
    cluster_.start("s1");
    cluster_.loop().sleep_for(3s);
  }

  // The file always has a name, so it must never be reclaimed, however many of its references expire.
  void relink(NameSpace& names) {
    const Place next{pick(directories_.size()), fmt::format("link{}", ++serial_)};
    const auto linked = names.link(target(next), linked_);
    EXPECT_TRUE(linked || says_nothing(linked.error())) << outcome_text(linked);
    if (linked) std::ignore = names.unlink(target(std::exchange(link_, next)));
  }

  // Only this client moves its file. A place is tried after the one from which the file may have gone there,
  // so if renames are atomic, the search cannot miss.
  void move_file(NameSpace& names, int mover) {
    std::vector<Place>& places = places_[mover];
    for (const Place& place : places) {
      const auto found = names.lookup(target(place));
      if (!found && says_nothing(found.error())) return;
      if (!found) continue;
      const Place next{pick(directories_.size()), fmt::format("file{}-{}", mover, ++serial_)};
      const auto moved = names.rename(target(place), target(next));
      if (moved) {
        places = {next};
        ++moves_;
      } else if (may_have_happened(moved.error())) {
        places.push_back(next);
      }
      return;
    }
    ADD_FAILURE() << "file " << mover << " is nowhere";
    calm_ = true;
  }

  void count(NameSpace& names) {
    const uint64_t known_version = counter_version_;
    const Target counter{directories_[1], {"counter"}};
    const auto seen = names.lookup(counter);
    if (!seen) {
      EXPECT_TRUE(says_nothing(seen.error())) << outcome_text(seen);
      return;
    }
    EXPECT_GE(seen->version, known_version);
    const auto next = std::to_string(std::stoi(seen->content) + 1);
    const auto changed = names.symlink(counter, next, {.if_version = seen->version});
    counter_version_ = std::max(counter_version_, changed ? changed->version : seen->version);
    counted_ += changed ? 1 : 0;
    maybe_counted_ += !changed && may_have_happened(changed.error()) ? 1 : 0;
  }

  void move_directory(NameSpace& names) {
    const std::string name = fmt::format("nomad{}", pick(kNomads));
    for (const Capability& parent : directories_) {
      if (!names.lookup({parent, {name}})) continue;
      moves_ += names.rename({parent, {name}}, {directories_[pick(directories_.size())], {name}}) ? 1 : 0;
      return;
    }
  }

  // What was created in a directory, and not removed from it, must keep the directory alive.
  void make_and_remove(NameSpace& names) {
    const Target shared{directories_[2], {fmt::format("shared{}", pick(2))}};
    std::ignore = names.mkdir(shared);
    const Target own = shared.child(std::to_string(++serial_));
    if (names.write(own, "mine")) {
      const auto read = names.read(own);
      EXPECT_TRUE(read ? *read == "mine" : says_nothing(read.error())) << outcome_text(read);
    }
    std::ignore = names.unlink(own);
    std::ignore = names.unlink(shared);
  }

  void gather(const Capability& directory, std::multiset<std::string>& found) {
    for (const Entry& entry : must(names_.list_page(directory, ""))) {
      if (entry.name.starts_with("file"))
        found.insert("file " + must(names_.read({directory, {entry.name}})));
      if (entry.name.starts_with("nomad")) found.insert(entry.name);
      if (entry.home) gather(entry.capability, found);
    }
  }

  void check_the_end() {
    std::multiset<std::string> wanted;
    for (int i = 0; i < kMovers; ++i) wanted.insert(fmt::format("file {}", i));
    for (int i = 0; i < kNomads; ++i) wanted.insert(fmt::format("nomad{}", i));
    std::multiset<std::string> found;
    gather(cluster_.login().root, found);
    EXPECT_EQ(found, wanted);
    for (const auto& [mover, places] : places_) {
      EXPECT_EQ(std::ranges::count_if(places,
                                      [&](auto& place) { return names_.lookup(target(place)).has_value(); }),
                1);
    }
    EXPECT_EQ(must(names_.read(target(link_))), "linked");
    const int total = std::stoi(names_.get("/home1/counter").content);
    EXPECT_GE(total, counted_);
    EXPECT_LE(total, counted_ + maybe_counted_);
    EXPECT_TRUE(counted_ > 10 && moves_ > 10) << counted_ << " counts, " << moves_ << " moves";
    EXPECT_OK(check_names(cluster_.client(), names_.at("/"), {}, [](const NameProblem& problem) {
      ADD_FAILURE() << problem.path << ": " << problem.what;
    }));
  }

  SimCluster& cluster_;
  NameSpace names_;
  bool calm_ = false;
  std::vector<Capability> directories_;
  std::map<int, std::vector<Place>> places_;
  Place link_;
  Capability linked_;
  uint64_t serial_ = 0;
  uint64_t counter_version_ = 0;
  int counted_ = 0;
  int maybe_counted_ = 0;
  int moves_ = 0;
};

using NamesUnderFaults = testing::TestWithParam<uint64_t>;
INSTANTIATE_TEST_SUITE_P(Seeds, NamesUnderFaults, testing::ValuesIn(seeds(4)));

TEST_P(NamesUnderFaults, KeepTheirPromises) {
  const uint64_t seed = GetParam();
  SCOPED_TRACE(fmt::format("WICK_SEED={}", seed));
  SimCluster cluster(seed, {.servers = 3 + seed % 2 * 2, .workstations = 2, .settings = {.retention = 2s}});
  cluster.run([&] { Storm(cluster).run(); });
  EXPECT_GT(cluster.world().total("directory_transactions_abandoned_total"), 0);
}

}  // namespace
}  // namespace wick::test
