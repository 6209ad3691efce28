// The testbed as a simulated cluster. A `MountModel` stands in for each mount, and a function for each job.
#include "cluster/sim_testbed.h"

#include "cache/mount_model.h"
#include "client/connect/admin.h"
#include "platform/random.h"
#include "support/sim_cluster.h"
#include "tools/verify/trial.h"

namespace wick::test {
namespace {

using namespace verify;

struct ModelledMount {
  std::unique_ptr<Session> session;
  Login login;
  MountModel model{{*session, login, 2s}};
};

class ModelView final : private ModelledMount, public ClientView {
 public:
  ModelView(std::unique_ptr<Session> opened, const Login& user)
      : ModelledMount{std::move(opened), user}, ClientView(model.client()) {}

  Result<Observation> look(const Place& place) override {
    return sight_of(WICK_TRY(model.entry(place.directory.capability, place.name)));
  }
  Result<uint64_t> put(const Place& place, uint64_t value, Condition condition) override {
    const auto own = changing(place);
    return ClientView::put(place, value, condition);
  }
  Result<uint64_t> remove(const Place& place, Condition condition) override {
    const auto own = changing(place);
    return ClientView::remove(place, condition);
  }
  Result<uint64_t> rename(const Place& from, const Place& to, Condition condition) override {
    const std::array own{changing(from), changing(to)};
    return ClientView::rename(from, to, condition);
  }

 private:
  std::shared_ptr<void> changing(const Place& place) {
    return model.changing(place.directory.capability, place.name);
  }
};

class SimTestbed final : public Testbed {
 public:
  SimTestbed(SimCluster& cluster, uint64_t seed) : cluster_(cluster), random_(~seed) {
    cluster.commands()["job"] = [this](process::FakeProcess& process) { return run_job(process); };
    for (const std::string& server : cluster.names(Role::server)) give_witnesses(server);
  }

  Loop& loop() override { return cluster_.loop(); }
  std::vector<std::string> nodes(Role role) override { return cluster_.names(role); }
  Login login() override { return cluster_.login(); }
  Loop& loop_of(const std::string& workstation) override { return cluster_.machine(workstation).loop(); }

  Result<std::unique_ptr<Session>> connect(const std::string& workstation, SessionOptions options) override {
    options.pass = login().file_pass;
    return Session::open(loop_of(workstation), cluster_.address(), options);
  }

  std::unique_ptr<NameView> mount(const std::string& workstation) override {
    if (workstation < "w2") return nullptr;
    return std::make_unique<ModelView>(must(connect(workstation, {})), login());
  }

  Command job(const std::string& name, Duration work) override {
    return {{"job", name, std::to_string(work.count())}};
  }
  void set_witness(Witness witness) override { witness_ = std::move(witness); }

  bool can(Act /*act*/) override { return true; }

  Result<void> act(Act act, const std::string& node) override {
    sim::Machine& machine = cluster_.machine(node);
    switch (act) {
      case Act::kill:
        machine.kill();
        break;
      case Act::cut_power:
        machine.lose_power();
        cluster_.witness(node).found = saved_[node];
        cluster_.witness(node).batons.clear();
        break;
      case Act::start:
        cluster_.start(node);
        break;
      case Act::pause:
        machine.pause();
        break;
      case Act::resume:
        machine.resume();
        break;
      case Act::change_address:
        machine.move();
        break;
      case Act::copy_disk:
        machine.remember_disk();
        break;
      case Act::put_copy_back:
        machine.roll_back_disk();
        break;
      case Act::wipe_disk:
        machine.wipe_disk();
        break;
      case Act::damage_disk:
        machine.flip_disk_bits(
            std::array{"", "volumes", "holdings", "replica/log", "replica/store"}[random_.below(5)],
            1 + random_.below(20));
        break;
      case Act::stall_disk:
        machine.stall_disk(1ms * random_.below(3000));
        break;
      case Act::fill_disk:
        machine.set_disk_capacity(0);
        break;
      case Act::free_disk:
        machine.set_disk_capacity(uint64_t{1} << 40);
        break;
      case Act::jump_clock:
        machine.jump_wall_clock(1s * static_cast<int64_t>(random_.below(400'000)) - 200'000s);
        break;
    }
    return {};
  }

  Result<void> add_server() override {
    const std::string name = cluster_.add(Role::server);
    const auto session = WICK_TRY(Session::open(loop(), cluster_.address(), {.pass = login().file_pass}));
    const Client admin{*session, login(), 1min};
    WICK_TRY(WICK_TRY(Admin::of(admin)).add_server(cluster_.config(name).server_record()));
    give_witnesses(name);
    cluster_.start(name);
    return {};
  }

  void set_network_faults(const NetworkFaults& network_faults) override {
    cluster_.world().network() = {network_faults.loss,
                                  network_faults.duplicate,
                                  network_faults.reorder,
                                  network_faults.corrupt,
                                  50us,
                                  10us + network_faults.jitter};
  }

  void partition(const std::vector<std::string>& side, bool one_way) override {
    cluster_.partition(side, one_way);
  }

  std::string trouble() override { return cluster_.waiting_for(); }

  Result<uint64_t> files_short_of_copies() override {
    uint64_t total = 0;
    for (const std::string& name : nodes(Role::server)) {
      Result<uint64_t> count = fail(Code::unavailable, name + " is down");
      cluster_.on(name, [&](Client&) {
        const ShortFiles found = cluster_.server(name)->files().files_short_of_copies();
        count = found.is_checking ? fail(Code::busy, name + " is checking its copies")
                                  : Result<uint64_t>(found.count);
      });
      total += WICK_TRY(count);
    }
    return total;
  }

 private:
  void give_witnesses(const std::string& server) {
    WitnessRecord& record = cluster_.witness(server);
    record.note = [&record](const Witnessed& witnessed, const std::string& batons) {
      record.found = witnessed;
      record.batons = batons;
    };
    record.save = [&saved = saved_[server]](const Witnessed& witnessed) {
      saved = witnessed;
      return Result<void>();
    };
  }

  int run_job(process::FakeProcess& process) {
    const std::string& name = process.plan().arguments(1);
    const std::string attempt = process.variable("WICK_ATTEMPT");
    witness_(name, parse_value(attempt));
    process.work_for(Duration(parse_value(process.plan().arguments(2))));
    const Result<void> saved = [&]() -> Result<void> {
      const auto draft = Files(process.client()).draft();
      WICK_TRY(draft->write(0, attempt));
      WICK_TRY(Names(process.client())
                   .save({process.client().login.root, {kOutputs, name}}, WICK_TRY(draft->upload())));
      return {};
    }();
    if (!saved) process.lose_a_file(saved.error());
    process.print(attempt);
    return 0;
  }

  SimCluster& cluster_;
  Random random_;
  Witness witness_;
  std::map<std::string, Witnessed> saved_;  // What each server's witness keeps through a power cut.
};

}  // namespace

SimTrial run_sim_trial(uint64_t seed, Duration duration) {
  SimCluster cluster(seed, {.servers = std::array<size_t, 4>{3, 3, 5, 7}[seed % 4],
                            .processors = kTrialProcessors,
                            .workstations = kTrialWorkstations,
                            .settings = kTrialSettings,
                            .server_cores = std::array<uint32_t, 3>{1, 4, 2}[seed % 3]});
  SimTestbed testbed(cluster, seed);
  SimTrial trial;
  cluster.run([&] { trial.events = must(run_trial(testbed, {seed, duration, 10})); }, 3h);
  trial.digest = cluster.world().digest();
  return trial;
}

}  // namespace wick::test
