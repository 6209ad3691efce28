// `wick bench studio`: the main job, measured on a running cluster from the nodes in this machine's folder.
#include <fmt/format.h>

#include <ctime>
#include <future>
#include <iterator>
#include <ranges>
#include <sstream>

#include "cli/command.h"
#include "client/connect/local_files.h"
#include "node/local/node_folders.h"
#include "node/local/node_process.h"
#include "platform/linux/offloaded.h"
#include "tools/bench/studio/interruption.h"
#include "tools/bench/studio/kinds.h"
#include "tools/bench/studio/network.h"
#include "tools/bench/studio/pool_run.h"
#include "tools/bench/studio/report.h"

namespace wick::cli {
namespace {

using namespace bench;

// Every job is planned and every call's time kept in memory.
constexpr double kMaxJobs = 200'000;
constexpr double kMaxCalls = 200'000'000;

std::vector<const Kind*> all_kinds() {
  std::vector<const Kind*> all = usual_kinds();
  for (const Kind& kind : untuned_kinds()) all.push_back(&kind);
  return all;
}

std::string kind_names() {
  std::string names;
  for (const Kind* kind : all_kinds()) names += fmt::format("{}{}", names.empty() ? "" : ",", kind->name);
  return names;
}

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
  require("--held", options.held_percent, 0, 100);
  require("--control", options.control_percent, 0, 100);
  require("--shows", options.shows, 0, 100);
  if (options.first_every != 0) require("--first-every, unless 0,", options.first_every, 10, kMaxJobs);
  require("--loss", options.loss_percent, 0, 50);
  require("--round-trip, in ms,", options.round_trip / 1.0ms, 0, 1000);
  require("--threads", options.threads, 0, 256);
  if (options.real_shape && options.shows != 0) command.wrong_usage("--real-shape has its own three shows");
  if (options.archive.empty() != (options.archived_files == 0))
    command.wrong_usage("--archive and --archived-files go together");
  const auto now = static_cast<double>(std::time(nullptr));
  if (options.start_at != 0) require("--start-at", options.start_at, now, now + 86'400);
}

std::vector<const Kind*> choose_kinds(const Command& command, const std::vector<std::string>& lists) {
  const std::vector<const Kind*> all = all_kinds();
  std::vector<const Kind*> chosen;
  for (const std::string& list : lists) {
    for (const auto word : std::views::split(list, ',')) {
      const auto kind = std::ranges::find(all, std::string_view(word), &Kind::name);
      if (kind == all.end()) command.wrong_usage("--kinds takes some of " + kind_names());
      if (std::ranges::count(chosen, *kind) == 0) chosen.push_back(*kind);
    }
  }
  return chosen.empty() ? usual_kinds() : chosen;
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

Result<void> verdict(const Measurements& measured) {
  for (const auto& [what, failures] : {std::pair{"jobs", measured.failed_jobs},
                                       {"calls", measured.failed_calls},
                                       {"control jobs", measured.failed_control}}) {
    if (failures.count == 0) continue;
    return fail(Code::io, fmt::format("{} {} failed; the first: {}", failures.count, what, failures.first));
  }
  return {};
}

Result<void> show(Command& command, const StudioOptions& options, const Measurements& measured,
                  const Json& setting) {
  if (interrupted) return fail(Code::io, "interrupted");
  if (const Result<void> all_right = verdict(measured); !all_right) {
    print_error(all_right.error().message);
    command.exit_with(kExitError);
  }
  Json figures = report(options, measured);
  figures.update(setting);
  return command.json() ? print_json(figures) : print_line(report_text(figures));
}

std::filesystem::path scratch_folder() { return environment("TMPDIR").value_or("/tmp"); }

// It needs no cluster, and makes no background calls.
Result<void> measure_rival(Command& command, StudioOptions options, const std::string& folder,
                           const std::string& through) {
  std::istringstream words(through);
  const std::vector<std::string> launcher(std::istream_iterator<std::string>(words), {});
  if (launcher.empty() || folder.empty()) command.wrong_usage("--through and --folder go together");
  options.calls_per_second = 0;
  Workload workload = plan_workload(options, 1);
  LocalCopy local(scratch_folder());
  LocalCopy rival(std::filesystem::absolute(folder), launcher);
  options.tell("making the software and the shows");
  WICK_TRY(local.make_libraries(workload));
  WICK_TRY(rival.copy_libraries(local));
  options.tell("timing the jobs on a local disk");
  WICK_TRY(local.time_jobs(workload));
  options.tell("running the earlier jobs");
  rival.run_earlier_jobs(workload);

  const auto start = WICK_TRY(choose_start(options));
  auto control = std::async(std::launch::async, [&] { return local.run_control(workload, options, start); });
  Measurements measured = rival.run_all(workload, start);
  const Measurements controls = control.get();
  measured.control = controls.control;
  measured.failed_control = controls.failed_control;
  options.tell("the load has ended");
  return show(command, options, measured, {{"through", through}});
}

Result<void> measure(Command& command, const Client& client, const StudioOptions& options, Stage& stage) {
  const Senders senders = WICK_TRY(find_senders(command));
  Workload workload = plan_workload(options, senders.workstations.size());
  LocalCopy local(scratch_folder());
  options.tell("making the software and the shows");
  WICK_TRY(offloaded(command.loop(), [&] { return local.make_libraries(workload); }));
  workload.libraries.clear();
  if (!options.archive.empty()) WICK_TRY(find_archive(client, options, stage));
  WICK_TRY(set_stage(client, workload, local.folder(), stage));
  options.tell("timing the jobs on a local disk");
  WICK_TRY(offloaded(command.loop(), [&] { return local.time_jobs(workload); }));

  const auto network = WICK_TRY(Network::impose(command.folder(), options));
  const PoolRun run = WICK_TRY(run_on_pool(client, senders, options, workload, stage, local));
  return show(command, options, run.measured,
              {{"nodes", senders.all.size()},
               {"processors", run.processors},
               {"processors_held", run.held},
               {"network", network->description()},
               {"directory", stage.path}});
}

}  // namespace

Result<void> bench_studio_command(Command& command) {
  StudioOptions options;
  std::vector<std::string> kinds;
  bool keep = false;
  command.option("--duration", options.duration, "how long jobs and calls keep starting (30s)");
  command.option("--jobs-per-minute", options.jobs_per_minute, "from all the workstations together (2000)");
  command.option("--calls-per-second", options.calls_per_second,
                 "uncached, from all the nodes together (60000)");
  command.option("--kinds", kinds, "some of " + kind_names() + " (the first twelve)");
  command.option("--loss", options.loss_percent,
                 "percent of packets lost, in a cluster made by `wick up` (2)");
  command.option("--round-trip", options.round_trip, "added to the network's, in such a cluster (1ms)");
  command.option("--held", options.held_percent, "percent of the processors that long tasks hold (85)");
  command.option("--shows", options.shows, "each has three users (one for each 60 jobs, and at most 8)");
  command.option("--first-every", options.first_every, "one job in this many is the first of its kind (200)");
  command.option("--control", options.control_percent,
                 "percent of jobs also run locally under the load (100)");
  command.option("--seed", options.seed, "fixes the data and the schedule (1)");
  command.option("--threads", options.threads, "threads that make the calls (one for each 8,000 a second)");
  command.option("--start-at", options.start_at,
                 "wait for this time (`date +%s`), to start with other machines");
  command.option("--archive", options.archive,
                 "draw the calls, and one more kind of job, from this --tree of `wick bench names`");
  command.option("--archived-files", options.archived_files, "how many files that tree has");
  command.flag("--real-shape", options.real_shape,
               "three uneven shows, deep paths, whole environments, published folders and leases");
  command.flag("--keep", keep, "leave the data, the users and their jobs in the cluster");
  command.flag("--progress", options.progress, "name each phase on stderr as it begins");
  std::string through;
  std::string folder;
  command.option("--through", through, "measure a rival instead: the words that launch a job, such as srun");
  command.option("--folder", folder, "where the rival's file system is mounted, here and on its nodes");
  command.parse();
  options.kinds = choose_kinds(command, kinds);
  if (!options.archive.empty()) options.kinds.push_back(&archive_kind());
  check_options(command, options);
  raise_descriptor_limit();
  catch_interruptions();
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
