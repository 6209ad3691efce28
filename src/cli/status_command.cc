// `wick status`: prints a survey of the cluster, or what each node holds in memory.
#include <fmt/format.h>

#include <map>

#include "admin/survey.h"
#include "cli/command.h"
#include "cli/output.h"
#include "protocol/disk_reserve.h"
#include "servers/storage/disk_list.h"

namespace wick::cli {
namespace {

constexpr size_t kMostListed = 40;

template <typename T>
Json or_null(const std::optional<T>& value) {
  return value ? Json(*value) : Json();
}

Json json_of(const proto::DiskState& disk) {
  return {
      {"path", printable(disk.path())}, {"state", state_name(disk)}, {"trouble", printable(disk.trouble())},
      {"total", disk.total()},          {"free", disk.free()},       {"stored", disk.stored()}};
}

Json json_of(const Survey& survey) {
  Json nodes = Json::array();
  for (const Survey::Node& node : survey.nodes) {
    nodes.push_back({{"name", node.name},
                     {"role", role_name(node.role)},
                     {"address", node.address.text()},
                     {"pid", or_null(node.pid)},
                     {"up", node.up},
                     {"leads", node.leads},
                     {"waiting_for", node.waiting_for},
                     {"version", node.version},
                     {"protocol", or_null(node.protocol)}});
    if (node.role != Role::server) continue;
    Json disks = Json::array();
    for (const proto::DiskState& disk : node.disks) disks.push_back(json_of(disk));
    nodes.back().update({{"retiring", node.retiring},
                         {"checking", node.is_checking},
                         {"caution", printable(node.caution)},
                         {"disk_total", node.disk.total},
                         {"disk_free", node.disk.free},
                         {"disks", disks}});
  }
  Json groups = Json::array();
  for (const Survey::Group& group : survey.groups) {
    groups.push_back({{"name", group.name}, {"members", group.members}, {"leader", or_null(group.leader)}});
  }
  return {{"nodes", nodes},
          {"groups", groups},
          {"protocol", or_null(survey.protocol)},
          {"files_short_of_copies", or_null(survey.files_short_of_copies)},
          {"files_short_of_third_copy", or_null(survey.files_short_of_third_copy)}};
}

std::string line_of(const Survey::Node& node) {
  std::vector<std::string> notes;
  if (node.retiring) notes.emplace_back("retiring");
  if (node.is_checking) notes.emplace_back("checking its copies");
  if (!node.waiting_for.empty()) notes.push_back(printable(node.waiting_for));
  if (!node.leads.empty()) notes.push_back(fmt::format("leads {}", fmt::join(node.leads, " ")));
  if (node.disk.total > 0) notes.push_back(size_text(node.disk.free) + " free");
  if (node.disk.free < headroom_of(node.disk.total))
    notes.push_back(fmt::format("over {}% full, so it takes no third copies", kThirdCopiesStopAtPercent));
  std::string line = fmt::format(
      "{:<8} {:<12} {:<22} {:<8} {:<5} {}", printable(node.name), role_name(node.role), node.address.text(),
      node.pid ? std::to_string(*node.pid) : "-", node.up ? "up" : "down", fmt::join(notes, "; "));
  return line.erase(line.find_last_not_of(' ') + 1) += '\n';
}

// A server with many disks, among many servers, lists only those that need attention.
std::string disk_lines(const Survey::Node& server, bool all) {
  if (server.disks.size() == 1 && server.disks.front().path() == kOwnFolder) return {};
  std::string text;
  for (const proto::DiskState& disk : server.disks) {
    if (!all && disk.state() == proto::DiskState::WORKING) continue;
    const std::string use =
        fmt::format("{} stored, {} free", size_text(disk.stored()), size_text(disk.free()));
    text += fmt::format("  {:<19} {:<9} {}\n", printable(disk.path()), state_name(disk),
                        disk.trouble().empty() ? use : printable(disk.trouble()));
  }
  return text;
}

std::string versions_in(const Survey& survey) {
  constexpr size_t kMostNamed = 12;
  std::map<std::pair<uint32_t, std::string>, std::vector<std::string>> releases;
  for (const Survey::Node& node : survey.nodes) {
    if (node.protocol) releases[{*node.protocol, printable(node.version)}].push_back(printable(node.name));
  }
  std::string text;
  for (const auto& [release, names] : releases) {
    text += fmt::format("\nRelease {}, for protocols up to {}: {}", release.second, release.first,
                        names.size() > kMostNamed ? fmt::format("{} nodes", names.size())
                                                  : fmt::to_string(fmt::join(names, " ")));
  }
  return survey.protocol ? text + fmt::format("\nThe cluster uses protocol {}", *survey.protocol) : text;
}

std::string text_of(const Survey& survey, bool all) {
  std::string text = fmt::format("{:<8} {:<12} {:<22} {:<8} STATE\n", "NODE", "ROLE", "ADDRESS", "PID");
  size_t left_out = 0;
  size_t disks = 0;
  for (const Survey::Node& node : survey.nodes) disks += node.disks.size();
  for (const Survey::Node& node : survey.nodes) {
    const bool plain = node.role != Role::server && node.up && node.waiting_for.empty();
    if (plain && !all && survey.nodes.size() > kMostListed) {
      ++left_out;
    } else {
      text += line_of(node) + disk_lines(node, all || disks <= kMostListed);
    }
  }
  if (left_out > 0) text += fmt::format("and {} more that are up; --all lists them\n", left_out);
  for (const Survey::Node& node : survey.nodes) {
    if (!node.caution.empty())
      text += fmt::format("warning: {}: {}\n", printable(node.name), printable(node.caution));
  }
  text += versions_in(survey);

  std::vector<std::string> leaderless;
  for (const Survey::Group& group : survey.groups) {
    if (!group.leader) leaderless.push_back(group.name);
  }
  if (!leaderless.empty())
    return text + fmt::format("\nGroups with no leader: {}\n", fmt::join(leaderless, " "));
  const auto shown = [](std::optional<uint64_t> count) { return count ? std::to_string(*count) : "unknown"; };
  return text +
         fmt::format("\nFiles with no third copy: {}\nEvery group has a leader. Files short of copies: {}\n",
                     shown(survey.files_short_of_third_copy), shown(survey.files_short_of_copies));
}

// A figure that never falls ends in `_total`; the rest say what a node holds now.
enum class Figures : uint8_t { held, all };

Result<void> print_figures(Command& command, const Survey& survey, Duration patience, Figures wanted) {
  std::vector<ListedNode> asked;
  for (const Survey::Node& node : survey.nodes) {
    if (node.up && (node.here || node.role == Role::server)) asked.push_back(node);
  }
  const auto answers = WICK_TRY(Observer::open(command.loop(), command.folder())).counters(asked, patience);
  Json nodes = Json::object();
  std::string text;
  for (size_t index = 0; index < asked.size(); ++index) {
    Json& figures = nodes[asked[index].name];
    text += printable(asked[index].name) + (answers[index] ? "\n" : " does not answer\n");
    if (!answers[index]) continue;
    for (const auto& counter : answers[index]->counters()) {
      if (wanted == Figures::held && counter.name().ends_with("_total")) continue;
      figures[counter.name()] = counter.value();
      const bool is_size = counter.name().ends_with("_bytes");
      text += fmt::format("  {:<28} {}\n", printable(counter.name()),
                          is_size ? size_text(counter.value()) : std::to_string(counter.value()));
    }
  }
  return command.json() ? print_json(nodes) : write_out(text);
}

}  // namespace

Result<void> status_command(Command& command) {
  bool all = false;
  bool wait = false;
  bool memory = false;
  bool counters = false;
  command.flag("--wait", wait, "first wait until every server votes and every group has a leader");
  command.flag("--all", all, "list every node and disk, however many there are");
  command.flag("--memory", memory, "say instead what each node holds in memory");
  command.flag("--counters", counters, "give those figures, and all that each node has counted");
  command.parse();
  return command.on_loop([&]() -> Result<void> {
    LinuxLoop& loop = command.loop();
    const Duration patience = command.given_timeout().value_or(kUsualPatience);
    const Survey survey =
        WICK_TRY(wait ? survey_when_whole(loop, command.folder(), loop.now() + command.timeout())
                      : survey_cluster(loop, command.folder(), patience));
    if (memory || counters)
      return print_figures(command, survey, patience, counters ? Figures::all : Figures::held);
    return command.json() ? print_json(json_of(survey)) : write_out(text_of(survey, all));
  });
}

}  // namespace wick::cli
