#include "admin/departure.h"

#include <fmt/format.h>

#include <csignal>
#include <set>

#include "admin/membership.h"
#include "admin/supervise.h"
#include "admin/survey.h"
#include "client/connect/admin.h"
#include "client/leases/permits.h"
#include "client/locate/locator.h"
#include "client/names/after_change.h"

namespace wick {
namespace {

using proto::ServerRecord;

constexpr Duration kLookInterval = 250ms;
constexpr Duration kTimeToElect = 10s;
constexpr Duration kReportInterval = 10s;
// How long a retirement may stand still, with its server down or with one large file on its way.
constexpr Duration kPatienceWhileDown = 30s;
constexpr Duration kPatienceWhileUp = 10min;

// Looks at the roster until `obstacle` finds nothing. Returns what it found last.
Result<std::string> await_roster(const Client& admin, Instant deadline,
                                 const std::function<std::string(const proto::Roster&)>& obstacle) {
  Loop& loop = admin.session.loop();
  for (;; loop.sleep_for(kLookInterval)) {
    std::string found = obstacle(WICK_TRY(WICK_TRY(Admin::of(admin)).roster()));
    if (found.empty() || loop.now() + 2 * kLookInterval >= deadline) return found;
  }
}

std::string group_without_leader(const proto::Roster& roster) {
  const auto group = std::ranges::find(roster.groups(), 0U, &proto::Roster::Group::leader);
  return group == roster.groups().end() ? "" : group_name(group - roster.groups().begin());
}

std::string group_that_counts_on(const proto::Roster& roster, const std::string& name) {
  for (int group = 0; group < roster.groups_size(); ++group) {
    for (const ServerId voter : roster.groups(group).voters()) {
      if (has_gone(roster.map(), voter) && find_server(roster.map(), voter)->name() == name)
        return group_name(group);
    }
  }
  return {};
}

// Only a leader can drop a voter, and a group that has none may be waiting for changes that only this server
// has.
Result<void> take_off_roster(const Client& admin, const std::string& name) {
  const Instant deadline = std::min(admin.deadline(), admin.session.loop().now() + kTimeToElect);
  if (const std::string group = WICK_TRY(await_roster(admin, deadline, group_without_leader));
      !group.empty()) {
    return fail(Code::unavailable,
                fmt::format("{0} has no leader, and may need {1}; start every server, or if {1} is lost for "
                            "good, name the others to `wick recover`, and then expel it",
                            group, name));
  }
  return WICK_TRY(Admin::of(admin)).set_server_state(name, ServerRecord::GONE);
}

Result<void> finish_expulsion(const Client& admin, const std::string& name) {
  WICK_TRY(WICK_TRY(Admin::of(admin)).finish_removals());
  const std::string group = WICK_TRY(await_roster(admin, admin.deadline(), [&](const proto::Roster& roster) {
    return group_that_counts_on(roster, name);
  }));
  return group.empty() ? Result<void>() : fail(Code::timeout, "it is still a member of " + group);
}

Result<void> expel_server(const Client& admin, const proto::ClusterMap& roster, const std::string& name) {
  if (present_server(roster, name) != nullptr) WICK_TRY(take_off_roster(admin, name));
  const Result<void> finished = finish_expulsion(admin, name);
  if (finished) return {};
  return fail(
      Code::outcome_unknown,
      fmt::format("{} is expelled, but not every group knows that yet ({}); give the command again to "
                  "wait for that",
                  name, finished.error().message));
}

bool has_gone(const proto::ClusterMap& map, const ListedNode& node) {
  return std::ranges::any_of(map.servers(), [&](const ServerRecord& server) {
    return server.port() == node.port.wire() && server.state() == ServerRecord::GONE;
  });
}

Result<void> stop_and_forget(Loop& loop, const Folder& folder, const ListedNode& node) {
  Result<size_t> stopped;
  loop.offload([&] { stopped = stop_nodes(folder, {&node, 1}, SIGTERM); });
  WICK_TRY(stopped);
  return forget_node(folder, node.name);
}

Result<Role> role_meant(const std::string& name, const std::set<Role>& roles, std::optional<Role> given) {
  if (given ? !roles.contains(*given) : roles.empty()) {
    return fail(
        Code::not_found,
        fmt::format("the cluster has no {} '{}'; a workstation holds no authority, so remove its users "
                    "instead",
                    given ? role_name(*given) : "server or processor", name));
  }
  if (given || roles.size() == 1) return given.value_or(*roles.begin());
  return fail(Code::invalid, fmt::format("{} is both a {} and a {}; say which with --role", name,
                                         role_name(*roles.begin()), role_name(*roles.rbegin())));
}

// What keeps a retiring server from going.
struct Duties {
  std::string text;             // It is empty if nothing does.
  uint64_t count = UINT64_MAX;  // Of its groups and files, if they are known.
  bool is_down = false;
};

Duties duties_of(const Survey& survey, const std::string& name) {
  const auto server = std::ranges::find_if(
      survey.nodes, [&](const Survey::Node& node) { return node.name == name && node.role == Role::server; });
  if (server == survey.nodes.end() || !server->up)
    return {.text = "it is down; start it, or `wick node expel` it if it is lost for good", .is_down = true};
  Duties duties{.count = 0};
  for (const Survey::Group& group : survey.groups) {
    if (!group.leader) return {group.name + " has no leader"};
    if (std::ranges::count(group.members, name) != 0 && duties.count++ == 0)
      duties.text = "it is still a member of " + group.name;
  }
  if (!server->files_to_move) return {"it does not say what it holds"};
  duties.count += *server->files_to_move;
  if (duties.text.empty() && duties.count > 0)
    duties.text = fmt::format("{} files are still to be copied", duties.count);
  return duties;
}

std::string likely_cause(const Survey& survey) {
  for (const Survey::Node& node : survey.nodes) {
    if (node.role == Role::server && !node.up) return fmt::format(", and {} is down", node.name);
  }
  return "; the other servers may lack room, or `wick fsck` may find the files lost";
}

}  // namespace

Result<void> expel_node(const Client& admin, const Folder& folder, const std::string& name,
                        std::optional<Role> role) {
  Admin calls = WICK_TRY(Admin::of(admin));
  const proto::ClusterMap roster = WICK_TRY(calls.roster()).map();
  const auto here = find_nodes(folder, {&name, 1});
  const bool has_account = WICK_TRY(has_processor(calls, name));
  std::set<Role> roles;
  if (present_server(roster, name) != nullptr) roles.insert(Role::server);
  if (has_account) roles.insert(Role::processor);
  if (here) roles.insert(here->front().role);
  // An earlier expulsion may have been interrupted.
  if ((roles.empty() || role == Role::server) &&
      std::ranges::count(roster.servers(), name, &ServerRecord::name) > 0)
    roles.insert(Role::server);
  if (roles.empty()) WICK_TRY(calls.finish_removals());
  role = WICK_TRY(role_meant(name, roles, role));

  if (role == Role::server) WICK_TRY(expel_server(admin, roster, name));
  if (role == Role::processor)
    WICK_TRY(has_account ? calls.remove_account(processor_account(name)) : calls.finish_removals());
  if (!here || here->front().role != role) return {};
  if (role == Role::server && !has_gone(*admin.session.locator().known(), here->front())) {
    return fail(Code::incomplete,
                fmt::format("the roster has never listed the {} in {}, so it is left as it is", name,
                            folder.path.string()));
  }
  return after_change(stop_and_forget(admin.session.loop(), folder, here->front()),
                      name + " is expelled, but still in this folder; give the command again to finish");
}

Result<void> retire_server(LinuxLoop& loop, const Client& admin, const Folder& folder,
                           const std::string& name, Instant deadline,
                           const std::function<void(std::string_view)>& report) {
  Admin calls = WICK_TRY(Admin::of(admin));
  if (present_server(WICK_TRY(calls.roster()).map(), name) == nullptr)
    return expel_node(admin, folder, name, Role::server);
  WICK_TRY(calls.set_server_state(name, ServerRecord::RETIRING));
  const std::string state = name + " goes on retiring; give the command again to finish, or with --undo";
  uint64_t fewest = UINT64_MAX;
  Instant moved = loop.now();
  for (Instant next_report = loop.now() + kReportInterval;;) {
    loop.sleep_for(kLookInterval);
    const Survey survey = WICK_TRY(after_change(survey_cluster(loop, folder), state));
    Duties duties = duties_of(survey, name);
    // The roster is read last, since a count of 0 is final only while the server is retiring.
    const Result<proto::Roster> roster = calls.roster();
    const ServerRecord* record = roster ? present_server(roster->map(), name) : nullptr;
    if (record != nullptr && record->state() == ServerRecord::ACTIVE)
      return fail(Code::version_conflict, name + "'s retirement has been undone");
    if (roster && (record == nullptr || duties.text.empty()))
      return after_change(expel_node(admin, folder, name, Role::server), state);

    const Instant now = loop.now();
    if (duties.count < fewest) std::tie(fewest, moved) = std::pair(duties.count, now);
    if (duties.text.empty()) duties.text = "the roster cannot be read";
    if (now >= moved + kReportInterval && !duties.is_down) duties.text += likely_cause(survey);
    const Duration patience = duties.is_down ? kPatienceWhileDown : kPatienceWhileUp;
    if (now >= (deadline == kNever ? moved + patience : deadline)) {
      return fail(Code::incomplete,
                  fmt::format("{} goes on retiring, but {}; give the command again to finish, or with --undo",
                              name, duties.text));
    }
    if (now < next_report) continue;
    next_report = now + kReportInterval;
    report(fmt::format("{} is retiring, but {}", name, duties.text));
  }
}

Result<void> forget_expelled_nodes(Session& session, const Folder& folder, Instant deadline) {
  for (const ListedNode& node : WICK_TRY(list_nodes(folder))) {
    bool expelled = has_gone(*session.locator().known(), node);
    if (const auto identity = read_toml<Identity>(folder.identity(node.name));
        identity && identity->pool_pass) {
      const auto valid = session.permits().check(*identity->pool_pass, ObjectKind::pool_pass, 0, deadline);
      expelled = !valid && valid.error().code == Code::bad_capability;
    }
    if (expelled) WICK_TRY(stop_and_forget(session.loop(), folder, node));
  }
  return {};
}

}  // namespace wick
