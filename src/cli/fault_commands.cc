// The built-in faults of a cluster made by `wick up`.
#include <csignal>
#include <ranges>

#include "admin/local_cluster.h"
#include "admin/supervise.h"
#include "cli/command.h"
#include "client/connect/faults.h"
#include "node/local/node_process.h"

namespace wick::cli {
namespace {

constexpr Duration kLongestDelay = 1min;

Result<std::shared_ptr<Faults>> faults_of(const Command& command) {
  WICK_TRY(require_local_cluster(command.folder()));
  return map_faults_to_change(command.folder().faults());
}

// The names may be given as words, or with commas between them.
Result<std::vector<ListedNode>> parse_with_nodes(Command& command) {
  std::vector<std::string> words;
  command.argument("NAME", words, "the nodes");
  command.parse();
  WICK_TRY(require_local_cluster(command.folder()));
  std::vector<std::string> names;
  for (const std::string& word : words) {
    for (const auto name : std::views::split(word, ',')) names.emplace_back(name.begin(), name.end());
  }
  return find_nodes(command.folder(), names);
}

Result<void> signal_nodes(Command& command, int signal) {
  std::vector<NodeProcess> processes;
  raise_descriptor_limit();
  for (const ListedNode& node : WICK_TRY(parse_with_nodes(command))) {
    auto process = NodeProcess::find(command.folder(), node.name);
    // A node that was killed while it was paused has no process to wake.
    if (!process && process.error().code == Code::not_found && signal == SIGCONT) continue;
    processes.push_back(WICK_TRY(std::move(process)));
  }
  for (const NodeProcess& process : processes) WICK_TRY(process.signal(signal));
  return {};
}

}  // namespace

Result<void> fault_net_command(Command& command) {
  std::array<double, 4> percents{};
  auto& [loss, duplicate, reorder, corrupt] = percents;
  Duration delay{};
  Duration jitter{};
  command.option("--loss", loss, "percent of packets that are lost");
  command.option("--duplicate", duplicate, "percent that arrive twice");
  command.option("--reorder", reorder, "percent that are held for 1ms, so that others pass them");
  command.option("--corrupt", corrupt, "percent that have a bit flipped");
  command.option("--delay", delay, "added to every packet");
  command.option("--jitter", jitter, "a random delay of up to this much more");
  command.parse();
  if (std::ranges::min(percents) < 0 || std::ranges::max(percents) > 100) {
    command.wrong_usage("a percentage must be 0 to 100");
  }
  if (delay + jitter > kLongestDelay) command.wrong_usage("the delay and jitter must come to at most 1m");

  const auto faults = WICK_TRY(faults_of(command));
  const auto chance = [](double percent) { return std::lround(percent / 100 * Faults::kAlways); };
  faults->loss = chance(loss);
  faults->duplicate = chance(duplicate);
  faults->reorder = chance(reorder);
  faults->corrupt = chance(corrupt);
  faults->delay = delay;
  faults->jitter = jitter;
  faults->any = true;
  return {};
}

Result<void> fault_partition_command(Command& command) {
  bool one_way = false;
  command.flag("--one-way", one_way, "lose only what these nodes send to the rest");
  const auto side = WICK_TRY(parse_with_nodes(command));
  const auto faults = WICK_TRY(faults_of(command));
  faults->end_partition();
  for (const ListedNode& node : side) faults->cut_off[node.address.ip & 0xffff] = true;
  faults->one_way = one_way;
  faults->any = true;
  return {};
}

Result<void> fault_heal_command(Command& command) {
  command.parse();
  WICK_TRY(faults_of(command))->heal();
  return {};
}

Result<void> fault_kill_command(Command& command) {
  const auto nodes = WICK_TRY(parse_with_nodes(command));
  WICK_TRY(stop_nodes(command.folder(), nodes, SIGKILL));
  return {};
}

Result<void> fault_pause_command(Command& command) { return signal_nodes(command, SIGSTOP); }

Result<void> fault_resume_command(Command& command) { return signal_nodes(command, SIGCONT); }

}  // namespace wick::cli
