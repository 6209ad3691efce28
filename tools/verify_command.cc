// `wick verify`. It reads nothing of the user's own cluster, and sends it nothing.
#include <fmt/format.h>

#include <atomic>
#include <csignal>
#include <fstream>

#include "cli/command.h"
#include "cli/output.h"
#include "node/disk/witness_files.h"
#include "servers/process/sandbox/launcher.h"
#include "tools/verify/real_testbed.h"
#include "tools/verify/trial.h"
#include "tools/verify/verdict.h"

namespace wick::cli {
namespace {

using verify::Events;

constexpr Duration kLongestTrial = 1h;
constexpr Duration kFaultsForEachRest = 5min;
constexpr std::array kMountedWorkstations = {"w2", "w3"};

std::atomic<bool> interrupted = false;

struct Request {
  verify::TrialOptions trial;
  uint32_t servers = 3;
  bool jobs = true;
  bool mounts = true;
};

Result<Events> try_cluster(LinuxLoop& loop, verify::ScratchCluster& cluster, Request& request) {
  WICK_TRY(cluster.start(
      {request.servers, request.jobs ? verify::kTrialProcessors : 0, verify::kTrialWorkstations, 2}));
  for (const char* workstation : kMountedWorkstations) {
    if (const Result<void> mounted = cluster.add_mount(workstation); !mounted) {
      print_error("going on without mounts: " + mounted.error().message);
      request.mounts = false;
      break;
    }
  }
  const auto testbed = WICK_TRY(verify::make_real_testbed(loop, cluster, request.trial.seed));
  return verify::run_trial(*testbed, request.trial);
}

// Whatever happens, it leaves no process and no mount behind.
Result<Events> run_in(Command& command, const Folder& folder, Request& request) {
  for (const int number : {SIGINT, SIGTERM, SIGHUP}) std::signal(number, [](int) { interrupted = true; });
  std::optional<Result<Events>> events;
  WICK_TRY(command.on_loop([&] {
    LinuxLoop& loop = command.loop();
    verify::ScratchCluster cluster(loop, folder);
    Threads trial(loop);
    trial.spawn([&] { events = try_cluster(loop, cluster, request); });
    while (!trial.join(loop.now() + 100ms) && !interrupted) continue;
    cluster.stop();
    return Result<void>();
  }));
  if (interrupted) return fail(Code::unavailable, "interrupted");
  return std::move(*events);
}

Json to_json(const verify::Verdict& verdict) {
  Json promises = Json::array();
  for (size_t promise = 0; promise < verify::kPromises; ++promise) {
    Json violations = Json::array();
    for (const verify::Violation& violation : verdict[promise].violations) {
      Json proof = Json::array();
      for (const verify::Event& event : violation.proof) proof.push_back(Json::parse(json_line(event)));
      violations.push_back({{"what", violation.what}, {"proof", proof}});
    }
    promises.push_back({{"promise", promise + 1},
                        {"title", verify::kPromiseTitles[promise]},
                        {"checked", verdict[promise].checked},
                        {"violation_count", verdict[promise].violation_count},
                        {"violations", violations}});
  }
  return promises;
}

// Returns whether the promises were kept.
Result<bool> report(Command& command, const Events& events, Json about) {
  std::map<std::string, uint64_t> faults;
  for (const verify::Event& event : events) {
    if (event.kind == verify::Kind::fault) ++faults[event.subject];
  }
  const verify::Verdict verdict = verify::judge(events);
  if (!verdict.kept()) command.exit_with(kExitError);
  if (command.json()) {
    about.update({{"kept", verdict.kept()}, {"faults", faults}, {"promises", to_json(verdict)}});
    WICK_TRY(print_json(about));
  } else {
    std::vector<std::string> counts;
    counts.reserve(faults.size());
    for (const auto& [what, count] : faults) counts.push_back(fmt::format("{} {}", printable(what), count));
    WICK_TRY(print_line(fmt::format("faults: {}\n{}", fmt::join(counts, ", "), verdict.text())));
  }
  return verdict.kept();
}

Result<void> check_saved(Command& command, const std::string& path) {
  std::ifstream file(path);
  if (!file) return system_error("cannot read " + path);
  WICK_TRY(report(command, WICK_TRY(verify::read_events(file)), Json::object()));
  return {};
}

Result<void> save(const Path& path, const Events& events) {
  std::ofstream file(path);
  verify::write_events(file, events);
  return file.flush() ? Result<void>() : system_error("cannot write " + path.string());
}

Result<void> verify_afresh(Command& command, Request request, const std::optional<std::string>& save_as) {
  if (save_as) WICK_TRY(save(*save_as, {}));
  if (const Result<void> sandbox = process::check_sandbox(); !sandbox) {
    print_error("going on without jobs: " + sandbox.error().message);
    request.jobs = false;
  }
  for (const char* variable : {"WICK_DIR", "WICK_LOGIN", "WICK_NODE"}) ::unsetenv(variable);
  std::string path = environment("TMPDIR").value_or("/tmp") + "/wick-verify-XXXXXX";
  if (::mkdtemp(path.data()) == nullptr) return system_error("cannot make " + path);
  const Folder folder = Folder::choose(path);
  bool keep = false;
  const Finally cleaning([&] {
    std::error_code ignored;
    if (keep) return;
    remove_witnesses_from_memory(folder.path);
    std::filesystem::remove_all(folder.path, ignored);
  });
  if (!command.json()) {
    WICK_TRY(print_line(fmt::format("seed {}: {} servers in {}, with faults for {} s", request.trial.seed,
                                    request.servers, printable(path), request.trial.duration / 1s)));
  }
  const Events events = WICK_TRY(run_in(command, folder, request));
  if (save_as) WICK_TRY(save(*save_as, events));
  keep = !WICK_TRY(report(command, events,
                          {{"seed", request.trial.seed},
                           {"servers", request.servers},
                           {"mounts", request.mounts},
                           {"jobs", request.jobs}}));
  if (!keep) return {};
  print_error("a promise was broken; the record, the logs and the data are kept in " + path);
  return save(folder.path / "record.jsonl", events);
}

}  // namespace

Result<void> verify_command(Command& command) {
  Request request;
  std::optional<uint64_t> seed;
  std::optional<std::string> save_as;
  std::optional<std::string> saved;
  command.option("--duration", request.trial.duration, "how long the faults go on (default: 30s)");
  command.option("--servers", request.servers, "servers in the scratch cluster (default: 3)");
  command.option("--seed", seed, "chooses the faults and the calls (default: at random)");
  command.option("--save", save_as, "a file for the record");
  command.option("--check", saved, "start nothing, and check this saved record");
  command.parse();
  if (request.servers < kFewestLocalServers || request.servers > kMostLocalServers) {
    command.wrong_usage(fmt::format("--servers must be {} to {}", kFewestLocalServers, kMostLocalServers));
  }
  if (request.trial.duration < 1s || request.trial.duration > kLongestTrial)
    command.wrong_usage("--duration must be 1s to 1h");
  if (saved) return check_saved(command, *saved);
  request.trial.seed = seed.value_or(std::chrono::system_clock::now().time_since_epoch() / 1us % 1'000'000);
  request.trial.most_rests = request.trial.duration / kFaultsForEachRest;
  return verify_afresh(command, request, save_as);
}

}  // namespace wick::cli
