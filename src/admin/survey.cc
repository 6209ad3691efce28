// Only a server that holds a group's lease counts as its leader: what the others believe may be old.
#include "admin/survey.h"

#include <fmt/format.h>

#include <set>

#include "admin/observer.h"
#include "client/connect/connect.h"
#include "client/connect/faults.h"
#include "client/locate/locator.h"
#include "node/local/node_process.h"
#include "protocol/retry.h"
#include "wick/jobs.h"

namespace wick {
namespace {

struct Witness {
  Survey::Node* node;
  proto::NodeStatus status;
};

Survey::Node& row_for(Survey& survey, const ListedNode& node) {
  const auto found = std::ranges::find_if(
      survey.nodes, [&](const Survey::Node& row) { return row.name == node.name && row.role == node.role; });
  return found != survey.nodes.end() ? *found : survey.nodes.emplace_back(node);
}

void add_processors(Survey& survey, const proto::PoolStatus& pool) {
  using proto::ProcessorStatus;
  for (const ProcessorStatus& processor : pool.processors()) {
    Survey::Node& row =
        row_for(survey, {{Role::processor, Address::unpack(processor.address())}, processor.name()});
    if (!row.here)
      row.up = processor.state() != ProcessorStatus::DOWN && processor.state() != ProcessorStatus::SILENT;
  }
}

// A new leader of the job queue counts every processor as silent until it has probed it, so that is asked
// again.
proto::PoolStatus settled_pool(const Client& client) {
  constexpr Duration kTimeToProbe = 1s;
  Loop& loop = client.session.loop();
  const Instant deadline = loop.now() + kTimeToProbe;
  proto::PoolStatus pool;
  const auto ask = [&]() -> Result<void> {
    pool = WICK_TRY(Jobs(client).pool());
    if (std::ranges::count(pool.processors(), proto::ProcessorStatus::SILENT,
                           &proto::ProcessorStatus::state) > 0)
      return fail(Code::unavailable);
    return {};
  };
  std::ignore = retry({loop, 100ms}, ask, [&](const Error&) { return loop.now() < deadline; });
  return pool;
}

// The other machines of a deployed cluster: servers from the roster and, given a login, the pool.
Result<void> add_other_machines(Survey& survey, LinuxLoop& loop, const Folder& folder, Duration patience) {
  const auto login = read_client_settings(folder);
  const ClusterAddress cluster = login ? login->cluster : WICK_TRY(read_cluster_address(folder));
  const auto session = WICK_TRY(Session::open(loop, cluster, {}));
  const auto map = session->locator().map(loop.now() + patience);
  if (!map) return survey.nodes.empty() ? fail(map.error()) : Result<void>();
  WICK_TRY(add_servers(survey, **map));
  if (login) add_processors(survey, settled_pool({*session, login->login, patience}));
  std::ranges::sort(survey.nodes, listed_before);
  return {};
}

// A cluster of `wick up` may have been joined by servers from other folders. Only then is the roster read, so
// that the usual survey does not wait for it in an outage. Returns whether a row was added.
Result<bool> add_joined_servers(Survey& survey, LinuxLoop& loop, const Folder& folder, Duration patience) {
  const auto has_stranger = [](const Survey::Group& group) {
    return std::ranges::any_of(group.members, [](const std::string& name) { return name.starts_with('#'); });
  };
  if (std::ranges::none_of(survey.groups, has_stranger)) return false;
  const auto session =
      WICK_TRY(Session::open(loop, WICK_TRY(read_cluster_address(folder)), {.address = {kObserverIp}}));
  const size_t rows = survey.nodes.size();
  if (const auto map = session->locator().map(loop.now() + patience)) WICK_TRY(add_servers(survey, **map));
  std::ranges::sort(survey.nodes, listed_before);
  return survey.nodes.size() > rows;
}

// Returns the servers that have said how they see the groups.
std::vector<Witness> ask_nodes(Survey& survey, Observer& observer, Duration patience) {
  std::vector<ListedNode> asked;
  std::vector<Survey::Node*> rows;
  for (Survey::Node& node : survey.nodes) {
    if (node.here ? !node.up : node.role != Role::server) continue;
    asked.push_back(node);
    rows.push_back(&node);
  }
  auto statuses = observer.statuses(asked, patience);
  std::vector<Witness> witnesses;
  for (size_t index = 0; index < asked.size(); ++index) {
    Survey::Node& row = *rows[index];
    auto& status = statuses[index];
    if (!status) {
      const std::string& message = status.error().message;
      row.waiting_for = message.contains("protocol version") ? message : "does not answer";
      continue;
    }
    row.up = true;
    row.waiting_for = status->waiting_for();
    row.version = status->version();
    row.protocol = status->newest_protocol();
    row.caution = status->caution();
    if (status->cluster_protocol() > survey.protocol.value_or(0))
      survey.protocol = status->cluster_protocol();
    row.retiring = status->retiring();
    if (!status->groups().empty()) witnesses.push_back({&row, std::move(*status)});
  }
  return witnesses;
}

Survey::Group survey_group(GroupId id, std::span<const Witness> witnesses,
                           std::span<const Survey::Node> nodes) {
  Survey::Group group{group_name(id)};
  const auto view = [id](const Witness& witness) -> const auto& {
    // A server may not have heard of the newest groups yet.
    return id < witness.status.groups_size() ? witness.status.groups(id)
                                             : proto::NodeStatus::Group::default_instance();
  };
  const auto best = std::ranges::max_element(witnesses, {}, [&](const Witness& witness) {
    return std::tuple(view(witness).leading(), view(witness).applied(), view(witness).members_size());
  });
  if (best == witnesses.end()) return group;
  for (const ServerId member : view(*best).members()) {
    const auto node = std::ranges::find(nodes, std::optional(member), &Survey::Node::id);
    group.members.push_back(node != nodes.end() ? node->name : fmt::format("#{}", member));
  }
  if (view(*best).leading()) {
    group.leader = best->node->name;
    best->node->leads.push_back(group.name);
  }
  return group;
}

bool is_checking(const Survey& survey) {
  return std::ranges::any_of(survey.nodes, &Survey::Node::is_checking);
}

void ask_about_storage(Survey& survey, Observer& observer, std::span<const Witness> witnesses,
                       Duration patience) {
  std::vector<ListedNode> servers;
  for (const Witness& witness : witnesses) servers.push_back(*witness.node);
  const auto storages = observer.storages(servers, patience);
  std::set<size_t> counted;
  std::set<ServerId> relied_on;
  std::set<ServerId> answered;
  uint64_t short_files = 0;
  uint64_t with_two = 0;
  for (size_t index = 0; index < servers.size(); ++index) {
    Survey::Node& node = *witnesses[index].node;
    if (!storages[index]) continue;
    node.disk = {storages[index]->disk_total(), storages[index]->disk_free()};
    node.disks.assign(storages[index]->disks().begin(), storages[index]->disks().end());
    if (storages[index]->has_files_to_move()) node.files_to_move = storages[index]->files_to_move();
    node.is_checking = storages[index]->is_checking();
    short_files += storages[index]->files_short_of_copies();
    with_two += storages[index]->files_with_two_copies();
    counted.insert(storages[index]->groups_counted().begin(), storages[index]->groups_counted().end());
    relied_on.insert(storages[index]->relied_on().begin(), storages[index]->relied_on().end());
    answered.insert(node.id.value_or(0));
  }
  bool complete = std::ranges::includes(answered, relied_on);
  for (size_t group = kFirstNameGroup; group < survey.groups.size(); ++group)
    complete &= counted.contains(group);
  if (!complete || (short_files == 0 && is_checking(survey))) return;
  survey.files_short_of_copies = short_files;
  survey.files_short_of_third_copy = short_files + with_two;
}

std::string trouble_in(const Survey& survey) {
  for (const Survey::Node& node : survey.nodes) {
    if (node.role != Role::server) continue;
    if (!node.up) return node.name + " is down";
    if (!node.waiting_for.empty()) return fmt::format("{} ({})", node.name, node.waiting_for);
  }
  for (const Survey::Group& group : survey.groups) {
    if (!group.leader) return group.name + " has no leader";
  }
  return {};
}

Result<Survey> look_once(LinuxLoop& loop, const Folder& folder, Duration patience) {
  Survey survey;
  for (const ListedNode& node : WICK_TRY(list_nodes(folder))) {
    const auto pid = node_pid(folder, node.name);
    survey.nodes.push_back({node, true, pid == 0 ? std::nullopt : pid, pid.has_value()});
  }
  Observer observer = WICK_TRY(Observer::open(loop, folder));
  if (!is_made_by_up(folder)) WICK_TRY(add_other_machines(survey, loop, folder, patience));
  question_nodes(survey, observer, patience);
  // The settings may be unreadable, which must not hide the folder's own nodes.
  if (is_made_by_up(folder) && add_joined_servers(survey, loop, folder, patience).value_or(false)) {
    survey = {.nodes = std::move(survey.nodes)};
    for (Survey::Node& node : survey.nodes) node.leads.clear();
    question_nodes(survey, observer, patience);
  }
  return survey;
}

// On a busy machine a lease lapses, or a group is handed over, for a moment. That is no outage.
bool is_between_leaders(const Survey& survey) {
  const auto answered = [](const Survey::Node& node) {
    return node.role != Role::server || !node.version.empty();
  };
  const auto led = [](const Survey::Group& group) { return group.leader.has_value(); };
  return std::ranges::all_of(survey.nodes, answered) &&
         !((survey.files_short_of_copies || is_checking(survey)) && std::ranges::all_of(survey.groups, led));
}

}  // namespace

Result<void> add_servers(Survey& survey, const proto::ClusterMap& map) {
  for (const proto::ServerRecord& server : map.servers()) {
    if (server.state() == proto::ServerRecord::GONE) continue;
    const Port port = WICK_TRY(Port::from_wire(server.port()));
    row_for(survey, {{Role::server, Address::unpack(server.address()), port, server.id()}, server.name()});
  }
  return {};
}

void question_nodes(Survey& survey, Observer& observer, Duration patience) {
  const std::vector<Witness> witnesses = ask_nodes(survey, observer, patience);
  int groups = kFoundedGroups;
  for (const Witness& witness : witnesses) groups = std::max(groups, witness.status.groups_size());
  for (GroupId id = 0; id < std::min<int>(groups, kMostGroups); ++id)
    survey.groups.push_back(survey_group(id, witnesses, survey.nodes));
  ask_about_storage(survey, observer, witnesses, patience);
}

Result<Survey> survey_cluster(LinuxLoop& loop, const Folder& folder, Duration patience) {
  const Instant deadline = loop.now() + 2 * patience;
  while (true) {
    Survey survey = WICK_TRY(look_once(loop, folder, patience));
    if (!is_between_leaders(survey) || loop.now() >= deadline) return survey;
    loop.sleep_for(100ms);
  }
}

Result<Survey> survey_when_whole(LinuxLoop& loop, const Folder& folder, Instant deadline) {
  while (true) {
    Survey survey = WICK_TRY(look_once(loop, folder, kUsualPatience));
    const std::string trouble = trouble_in(survey);
    if (trouble.empty()) return survey;
    if (loop.now() >= deadline) return fail(Code::timeout, "the cluster is not whole: " + trouble);
    loop.sleep_for(100ms);
  }
}

}  // namespace wick
