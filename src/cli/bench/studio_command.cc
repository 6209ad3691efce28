// `wick bench studio`: the main job, measured on a running cluster from the nodes in this machine's folder.
#include <fmt/format.h>

#include <ctime>
#include <future>
#include <iterator>
#include <sstream>

#include "cli/bench/generators.h"
#include "cli/bench/report.h"
#include "cli/command.h"
#include "node/node_folders.h"
#include "node/node_process.h"
#include "platform/linux/offloaded.h"
#include "wick/jobs.h"

namespace wick::cli {
namespace {

using namespace bench;

// Every job is planned and every call's time kept in memory.
constexpr double kMaxJobs = 200'000;
constexpr double kMaxCalls = 200'000'000;

void check_options(const Command& command, const StudioOptions& options) {
  const auto require = [&](std::string_view name, double value, double least, double most) {
    if (value < least || value > most)
      command.wrong_usage(fmt::format("{} must be from {} to {:.0f}", name, least, most));
  };
  const double seconds = options.duration / 1.0s;
  require("--duration, in seconds,", seconds, 0.1, 86'400);
  require("--jobs-per-minute, for this duration,", options.jobs_per_minute, 0, kMaxJobs * 60 / seconds);
  require("--calls-per-second, for this duration,", options.calls_per_second, 0,
          std::min(kMaxCalls / seconds, 5e6));
  if (options.calls_per_second > 0)
    require("--calls-per-second, unless 0,", options.calls_per_second, 1, 5e6);
  require("--renders", options.render_percent, 0, 100);
  require("--control", options.control_percent, 0, 100);
  require("--headers", options.headers, 400, 200'000);
  require("--images", options.images, 3, 2'000);
  require("--threads", options.threads, 0, 256);
  const auto now = static_cast<double>(std::time(nullptr));
  if (options.start_at != 0) require("--start-at", options.start_at, now, now + 86'400);
}

// A machine with no workstation launches from whatever it is.
Result<Senders> find_senders(const Command& command) {
  Senders senders = {.timeout = command.timeout()};
  const ClientSettings usual = WICK_TRY(read_client_settings(command.folder()));
  for (const ListedNode& node : list_nodes(command.folder()).value_or(std::vector<ListedNode>())) {
    senders.all.push_back(WICK_TRY(read_client_settings(command.folder(), node.name)));
    if (node.role == Role::workstation) senders.workstations.push_back(senders.all.back());
  }
  if (senders.all.empty()) senders.all = {usual};
  if (senders.workstations.empty()) senders.workstations = senders.all;
  return senders;
}

Result<void> require_pool(const Client& client) {
  if (WICK_TRY(Jobs(client).pool()).processors_size() > 0) return {};
  return fail(Code::unavailable, "the cluster has no processors; add some, or give --jobs-per-minute 0");
}

Result<void> verdict(const Measurements& measured) {
  for (const auto& [what, failures] : {std::pair{"jobs", measured.failed_jobs},
                                       {"calls", measured.failed_calls},
                                       {"control jobs", measured.failed_control}}) {
    if (failures.count == 0) continue;
    return fail(Code::io, fmt::format("{} {} failed; the first: {}", failures.count, what, failures.first));
  }
  return {};
}

Result<void> show(Command& command, const StudioOptions& options, const Workload& workload,
                  const Measurements& measured, const Json& setting) {
  if (const Result<void> all_right = verdict(measured); !all_right) {
    print_error(all_right.error().message);
    command.exit_with(kExitError);
  }
  Json figures = report(options, workload, measured);
  figures.update(setting);
  return command.json() ? print_json(figures) : print_line(report_text(figures));
}

Result<void> measure(Command& command, const Client& client, const StudioOptions& options, Stage& stage) {
  if (options.jobs_per_minute > 0) WICK_TRY(require_pool(client));
  const Senders senders = WICK_TRY(find_senders(command));
  Workload workload = plan_workload(options, senders.workstations.size());
  LocalCopy local;
  WICK_TRY(offloaded(command.loop(), [&] { return local.fill(workload); }));
  WICK_TRY(offloaded(command.loop(), [&] { return local.time_jobs(workload); }));
  WICK_TRY(set_stage(client, workload, stage));
  workload.library.clear();

  Measurements measured = WICK_TRY(
      offloaded(command.loop(), [&] { return generate_load(senders, options, workload, stage, local); }));
  return show(command, options, workload, measured,
              {{"nodes", senders.all.size()}, {"directory", stage.path}});
}

// It needs no cluster, and makes no background calls.
Result<void> measure_rival(Command& command, StudioOptions options, const std::string& folder,
                           const std::string& through) {
  std::istringstream words(through);
  const std::vector<std::string> launcher(std::istream_iterator<std::string>(words), {});
  if (launcher.empty() || folder.empty()) command.wrong_usage("--through and --folder go together");
  options.calls_per_second = 0;
  Workload workload = plan_workload(options, 1);
  LocalCopy local;
  WICK_TRY(local.fill(workload));
  WICK_TRY(local.time_jobs(workload));
  LocalCopy rival(folder, launcher);
  WICK_TRY(rival.fill(workload));
  auto control = std::async(std::launch::async, [&] {
    return local.run_control(workload, options, std::chrono::steady_clock::now() + 1s);
  });
  Measurements measured = rival.run_all(workload);
  const Measurements controls = control.get();
  measured.control = controls.control;
  measured.failed_control = controls.failed_control;
  return show(command, options, workload, measured, {{"through", through}});
}

}  // namespace

Result<void> bench_studio_command(Command& command) {
  StudioOptions options;
  bool keep = false;
  command.option("--duration", options.duration, "how long jobs and calls keep starting (20s)");
  command.option("--jobs-per-minute", options.jobs_per_minute, "from all the workstations together (120)");
  command.option("--calls-per-second", options.calls_per_second,
                 "uncached, from all the nodes together (1000)");
  command.option("--renders", options.render_percent, "percent of jobs that render; the rest compile (30)");
  command.option("--control", options.control_percent,
                 "percent of jobs also run locally under the load (25)");
  command.option("--headers", options.headers, "headers that compiles choose from (2000)");
  command.option("--images", options.images, "1 MB images that renders choose from (64)");
  command.option("--seed", options.seed, "fixes the data and the schedule (1)");
  command.option("--threads", options.threads, "threads that make the calls (one for each 8,000 a second)");
  command.option("--start-at", options.start_at,
                 "wait for this time (`date +%s`), to start with other machines");
  command.flag("--keep", keep, "leave the inputs and outputs in the name space");
  std::string through;
  std::string folder;
  command.option("--through", through, "measure a rival instead: the words that launch a job, such as srun");
  command.option("--folder", folder, "where the rival's file system is mounted, here and on its nodes");
  command.parse();
  check_options(command, options);
  raise_descriptor_limit();
  if (!through.empty() || !folder.empty()) return measure_rival(command, options, folder, through);
  return command.with_client([&](Client& client) {
    Stage stage;
    const Result<void> measured = measure(command, client, options, stage);
    const Result<void> cleared = keep ? Result<void>() : clear_stage(client, stage);
    if (measured && !cleared) {
      // The figures are out already, and with `--json` nothing may follow them.
      print_error(fmt::format("cannot remove {}: {}", stage.path, cleared.error().message));
      command.exit_with(kExitError);
    }
    return measured;
  });
}

}  // namespace wick::cli
