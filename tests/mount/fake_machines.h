// Workstations with a `FakeLinux` each, on a simulated cluster that loses packets and servers.
#pragma once

#include "mount/fake_linux.h"
#include "support/sim_cluster.h"

namespace wick::test {

class FakeMachines {
 public:
  static constexpr size_t kCount = 3;

  FakeMachines(SimCluster& cluster, Flaw flaw) : cluster_(cluster), flaw_(flaw) {
    for (size_t machine = 0; machine < kCount; ++machine) boot(machine);
    cluster.world().network() = {.loss = 0.03, .duplicate = 0.01, .reorder = 0.02};
    threads_.spawn([this] { crash_servers(); });
  }

  // Runs the program on that machine, and blocks until it has ended or the machine has crashed.
  void on(size_t machine, const std::function<void(FakeLinux&)>& program) {
    FakeLinux& linux_there = *booted_->at(machine);
    linux_there.run([&] { program(linux_there); });
  }
  // For what takes no call, and so needs no running machine.
  FakeLinux& linux_of(size_t machine) { return *booted_->at(machine); }
  SimCluster& cluster() { return cluster_; }
  void crash(size_t machine) {
    cluster_.restart(name_of(machine));
    boot(machine);
  }

  uint64_t below(uint64_t limit) { return cluster_.loop().random_below(limit); }
  void pause(Duration longest) { cluster_.loop().sleep_for(Duration(below(longest.count()))); }
  Loop& loop() { return cluster_.loop(); }

  // These two use no mount.
  void save(const std::string& name, const std::string& text) {
    const auto draft = Files(cluster_.client()).draft();
    must(draft->write(0, text));
    must(Names(cluster_.client()).save({cluster_.login().root, {name}}, must(draft->upload())));
  }
  std::string published(const std::string& name) {
    const Entry entry = must(Names(cluster_.client()).lookup({cluster_.login().root, {name}}));
    return std::string(must(Files(cluster_.client()).read(entry.file(), 0, entry.size)).view());
  }

 private:
  static std::string name_of(size_t machine) { return "w" + std::to_string(machine); }

  void boot(size_t machine) {
    booted_->at(machine) = nullptr;
    threads_.spawn([this, machine] {
      cluster_.on(name_of(machine), [machine, flaw = flaw_, booted = booted_](Client& user) {
        FakeLinux own(user, flaw);
        booted->at(machine) = &own;
        Signal(user.session.loop()).wait();
      });
    });
    WICK_CHECK(cluster_.eventually([&] { return booted_->at(machine) != nullptr; }));
  }

  // One is down at a time, so no call has a reason to fail.
  void crash_servers() {
    for (const std::vector<std::string> servers = cluster_.names(Role::server);;) {
      pause(3s);
      const std::string& server = servers[below(servers.size())];
      cluster_.kill(server);
      pause(2s);
      cluster_.start(server);
      cluster_.wait_until_serving();
    }
  }

  SimCluster& cluster_;
  Flaw flaw_;
  std::shared_ptr<std::array<FakeLinux*, kCount>> booted_ =
      std::make_shared<std::array<FakeLinux*, kCount>>();
  Threads threads_{cluster_.loop()};
};

// Gives what the story found wrong, or nothing.
inline std::string tell(uint64_t seed, Flaw flaw, const std::function<std::string(FakeMachines&)>& story) {
  std::string wrong = "the story did not end";
  SimCluster cluster(seed, {.workstations = FakeMachines::kCount});
  cluster.run([&] {
    FakeMachines machines(cluster, flaw);
    wrong = story(machines);
  });
  return wrong;
}

}  // namespace wick::test
