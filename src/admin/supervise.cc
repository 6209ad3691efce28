// A node counts as started once its monitor says so.
#include "admin/supervise.h"

#include <fmt/format.h>

#include <csignal>
#include <map>
#include <set>

#include "admin/observer.h"
#include "admin/survey.h"
#include "node/local/deployed.h"
#include "node/local/node_process.h"

namespace wick {
namespace {

constexpr Duration kLookInterval = 10ms;
constexpr Duration kAnswerTime = 250ms;
constexpr Duration kTimeToStop = 5s;
constexpr Duration kTimeToDie = 30s;

class Starter {
 public:
  Starter(LinuxLoop& loop, const Folder& folder, Observer observer, EndedNodes* ended)
      : loop_(loop), folder_(folder), observer_(std::move(observer)), ended_(ended) {}

  // Starts each node that is not running, including one that was still dying at the last check. It fails if a
  // node that was started here has ended, unless that can be dropped from `nodes`.
  Result<void> keep_running(std::vector<ListedNode>& nodes) {
    for (const ListedNode& node : std::vector(nodes)) {
      const auto started = started_.find(node.name);
      if (started == started_.end()) {
        if (!node_pid(folder_, node.name))
          started_.emplace(node.name, WICK_TRY(NodeProcess::start(folder_, node.name)));
      } else if (started->second.wait_for_exit(0s)) {
        const std::string words = last_words(folder_, node.name);
        if (ended_ == nullptr || node.role != Role::server ||
            std::ranges::count(nodes, Role::server, &ListedNode::role) == 1)
          return fail(Code::unavailable, fmt::format("{} ended: {}", node.name, words));
        (*ended_)[node.name] = words;
        std::erase_if(nodes, [&](const ListedNode& each) { return each.name == node.name; });
      }
    }
    return {};
  }

  // Leaves in `pending` the nodes that must be asked again, and returns the first reason.
  std::string look(std::vector<ListedNode>& pending, Goal goal) {
    // A node whose address is not this machine's is about to move. Until then only its twin could answer.
    for (ListedNode& node : pending) {
      if (check_free({node.address.ip})) continue;
      if (const auto file = read_node_file(folder_, node.name)) node.address = file->address;
      if (!check_free({node.address.ip})) return node.name + " (no answer yet)";
    }
    const auto answers = observer_.statuses(pending, kAnswerTime);
    std::vector<std::string> reasons;
    std::vector<ListedNode> again;
    std::vector<bool> led(kFoundedGroups);
    std::set<ServerId> members;
    for (size_t index = 0; index < answers.size(); ++index) {
      const auto& answer = answers[index];
      const std::string reason = answer ? answer->waiting_for() : "no answer yet";
      if (!reason.empty()) reasons.push_back(fmt::format("{} ({})", pending[index].name, reason));
      if (!reason.empty() || pending[index].role == Role::server) again.push_back(pending[index]);
      for (int group = 0; answer && group < answer->groups_size(); ++group) {
        if (group == std::ssize(led)) led.push_back(false);
        if (answer->groups(group).leading()) led[group] = true;
        members.insert(answer->groups(group).members().begin(), answer->groups(group).members().end());
      }
    }
    pending = std::move(again);

    constexpr size_t kMostNamed = 3;
    if (reasons.size() > kMostNamed + 1) {
      reasons[kMostNamed] = fmt::format("{} more", reasons.size() - kMostNamed);
      reasons.resize(kMostNamed + 1);
    }
    const size_t leaderless = std::ranges::find(led, false) - led.begin();
    if (reasons.empty() && goal == Goal::cluster_serves && leaderless < led.size()) {
      // Only servers are still pending. Any further member is in another folder, and may lead.
      if (members.size() > pending.size() && all_groups_are_led()) return {};
      return "a leader for " + group_name(leaderless);
    }
    return fmt::format("{}", fmt::join(reasons, ", "));
  }

 private:
  bool all_groups_are_led() {
    const Result<Survey> survey = survey_cluster(loop_, folder_);
    return survey && !survey->groups.empty() &&
           std::ranges::all_of(survey->groups,
                               [](const Survey::Group& one) { return one.leader.has_value(); });
  }

  LinuxLoop& loop_;
  const Folder& folder_;
  Observer observer_;
  EndedNodes* ended_;
  std::map<std::string, NodeProcess> started_;
};

}  // namespace

Result<std::string> start_nodes(LinuxLoop& loop, const Folder& folder, std::span<const ListedNode> nodes,
                                Goal goal, Instant deadline, EndedNodes* ended) {
  WICK_TRY(require_owner(folder));
  raise_descriptor_limit();
  std::error_code ignored;
  std::filesystem::remove(folder.stopped_mark(), ignored);
  Starter starter(loop, folder, WICK_TRY(Observer::open(loop, folder)), ended);
  std::vector<ListedNode> pending(nodes.begin(), nodes.end());
  WICK_TRY(starter.keep_running(pending));
  while (true) {
    loop.sleep_for(kLookInterval);
    std::string reason = starter.look(pending, goal);
    WICK_TRY(starter.keep_running(pending));
    if (reason.empty() || loop.now() >= deadline) return reason;
  }
}

Result<size_t> stop_nodes(const Folder& folder, std::span<const ListedNode> nodes, int signal) {
  raise_descriptor_limit();
  std::vector<std::pair<std::string, NodeProcess>> running;
  for (const ListedNode& node : nodes) {
    auto process = NodeProcess::find(folder, node.name);
    if (!process && process.error().code == Code::not_found) continue;
    running.emplace_back(node.name, WICK_TRY(std::move(process)));
  }
  for (const auto& [name, process] : running) {
    WICK_TRY(process.signal(signal));
    WICK_TRY(process.signal(SIGCONT));
  }
  const auto deadline = std::chrono::steady_clock::now() + kTimeToStop;
  for (const auto& [name, process] : running) {
    if (!process.wait_for_exit(deadline - std::chrono::steady_clock::now()))
      WICK_TRY(process.signal(SIGKILL));
  }
  for (const auto& [name, process] : running) {
    if (!process.wait_for_exit(kTimeToDie))
      return fail(Code::incomplete, name + " was killed, but is stuck in Linux");
  }
  return running.size();
}

}  // namespace wick
