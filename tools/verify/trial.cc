// Each workstation has three sorts of client: residents, which share one session and so fill its caches;
// visitors, which like commands open a session for a few calls; and users of its mount.
#include "tools/verify/trial.h"

#include <fmt/format.h>

#include "client/names/name_check.h"
#include "tools/verify/fault_injector.h"

namespace wick::verify {
namespace {

// Small, so that reads miss the cache and large drafts stream.
constexpr SessionOptions kSmallCaches = {
    .file_cache_bytes = 2 << 20, .draft_bytes = 2 << 20, .serve_peers = true};
// The short ones make some outcomes unknown.
constexpr std::array<Duration, 4> kTimeouts = {200ms, 1s, 3s, 10s};
constexpr Duration kTimeToEndCalls = 1min;

class Trial {
 public:
  Trial(Testbed& testbed, const TrialOptions& options)
      : options_(options), stage_{testbed, Random(options.seed)} {}

  Result<Events> run() {
    WICK_TRY(alone([this](User& user) -> Result<void> {
      for (Workload* workload : workloads()) WICK_TRY(workload->prepare(user.client));
      return {};
    }));
    for (const std::string& workstation : testbed_.nodes(Role::workstation)) {
      start_clients(workstation);
      Threads& users = mount_users_.try_emplace(workstation, testbed_.loop_of(workstation)).first->second;
      for (const char* label : {"mount1", "mount2"})
        users.spawn([=, this] { use_mount(workstation, label); });
    }
    FaultInjector injector(stage_, *services_,
                           [this](const std::string& workstation) { start_clients(workstation); });
    const bool recovered = injector.run(options_.duration, options_.most_rests) &&
                           injector.await_wholeness() && injector.hold_bearable_faults();
    stage_.stopping = true;
    stage_.audit(kCalls, "every call ends", [this] { return await_clients(); });
    if (recovered) WICK_TRY(alone([this](User& user) { return look_at_everything(user); }));
    clients_.clear();
    mount_users_.clear();
    return stage_.history.take();
  }

 private:
  std::vector<Workload*> workloads() {
    std::vector<Workload*> all{names_.get(), tree_.get(), files_.get(), capabilities_.get(), services_.get()};
    if (jobs_) all.push_back(jobs_.get());
    return all;
  }

  Result<void> alone(const Stage::Errand& errand) {
    return stage_.visit(testbed_.nodes(Role::workstation).front(), "auditor", errand);
  }

  // Any that run there crash first.
  void start_clients(const std::string& workstation) {
    clients_.erase(workstation);
    Loop& loop = testbed_.loop_of(workstation);
    Threads& threads = clients_.try_emplace(workstation, loop).first->second;
    threads.spawn([this, workstation] {
      const Result<void> resided = reside(workstation);
      if (!resided) stage_.audit(kCalls, "a client starts", [&] { return resided; });
    });
    threads.spawn([this, workstation, &loop] {
      repeat(loop, 200ms, [&] {
        std::ignore = stage_.visit(workstation, "visitor", [&](User& user) {
          user.client.timeout = stage_.pick(kTimeouts);
          stage_.history.set_timeout(user.name, user.client.timeout);
          for (Workload* workload : std::array<Workload*, 3>{names_.get(), names_.get(), files_.get()})
            workload->step(user);
          return Result<void>();
        });
      });
    });
  }

  Result<void> reside(const std::string& workstation) {
    const auto session = WICK_TRY(testbed_.connect(workstation, kSmallCaches));
    Threads residents(session->loop());
    const auto add = [&](const char* label, Workload* workload, Duration pause) {
      if (workload == nullptr) return;
      residents.spawn([&, label, workload, pause] {
        repeat(session->loop(), pause, [&] {
          Client client{*session, testbed_.login(), stage_.pick(kTimeouts)};
          ClientView view(client);
          User user{workstation + "." + label, client, view};
          stage_.history.set_timeout(user.name, client.timeout);
          workload->step(user);
        });
      });
    };
    add("names1", names_.get(), 20ms);
    add("names2", names_.get(), 40ms);
    add("tree", tree_.get(), 200ms);
    add("files", files_.get(), 300ms);
    add("capabilities", capabilities_.get(), 30ms);
    add("calls", services_.get(), 50ms);
    add("jobs", jobs_.get(), 200ms);
    residents.join();
    return {};
  }

  void use_mount(const std::string& workstation, const std::string& label) {
    const std::unique_ptr<NameView> mount = testbed_.mount(workstation);
    if (!mount) return;
    stage_.history.set_timeout(workstation + "." + label, mount->timeout());
    repeat(testbed_.loop_of(workstation), 20ms, [&] { names_->step(workstation + "." + label, *mount); });
  }

  // Now and then it is idle for long enough that leases lapse.
  void repeat(Loop& loop, Duration pause, const std::function<void()>& step) {
    while (!stage_.stopping) {
      if (!stage_.resting) step();
      loop.sleep_for(stage_.resting || stage_.random.chance(0.003) ? 700ms : stage_.time_below(pause));
    }
  }

  Result<void> await_clients() {
    const Instant deadline = testbed_.loop().now() + kTimeToEndCalls;
    for (auto* programs : {&clients_, &mount_users_}) {
      for (auto& [workstation, threads] : *programs) {
        while (threads.size() > 0) {
          if (testbed_.loop().now() > deadline)
            return fail(Code::timeout, "a client on " + workstation + " hangs");
          testbed_.loop().sleep_for(50ms);
        }
      }
    }
    return {};
  }

  Result<void> look_at_everything(User& user) {
    for (Workload* workload : workloads()) workload->finish(user);
    stage_.audit(kNames, "fsck", [&]() -> Result<void> {
      std::string first;
      const NameCensus census = WICK_TRY(check_names(user.client, {user.client.login.root},
                                                     {.read_files = true}, [&](const NameProblem& problem) {
                                                       if (first.empty())
                                                         first = problem.path + ": " + problem.what;
                                                     }));
      if (census.problems == 0) return {};
      return fail(Code::corrupt, fmt::format("{} problems, such as {}", census.problems, first));
    });
    return {};
  }

  TrialOptions options_;
  Stage stage_;
  Testbed& testbed_ = stage_.testbed;
  std::unique_ptr<NameWorkload> names_ = make_name_workload(stage_);
  std::unique_ptr<Workload> tree_ = make_tree_workload(stage_);
  std::unique_ptr<Workload> files_ = make_file_workload(stage_);
  std::unique_ptr<Workload> capabilities_ = make_capability_workload(stage_);
  std::unique_ptr<ServiceWorkload> services_ = make_service_workload(stage_);
  std::unique_ptr<Workload> jobs_ =
      testbed_.nodes(Role::processor).empty() ? nullptr : make_job_workload(stage_);
  std::map<std::string, Threads> clients_;
  std::map<std::string, Threads> mount_users_;
};

}  // namespace

Result<Events> run_trial(Testbed& testbed, const TrialOptions& options) {
  return Trial(testbed, options).run();
}

}  // namespace wick::verify
