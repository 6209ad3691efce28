#include "servers/locate/table_service.h"

#include <fmt/format.h>

#include "client/names/fences.h"
#include "client/names/instance_fences.h"
#include "protocol/group_counts.h"
#include "protocol/port_proof.h"
#include "protocol/retry.h"
#include "protocol/run.wick.h"
#include "replica/skipped_numbers.h"
#include "servers/common/callers.h"
#include "servers/common/shared_settings.h"
#include "servers/common/silence.h"
#include "servers/locate/group_founder.h"
#include "servers/storage/roster_news.h"

namespace wick::locate {
namespace {

constexpr uint32_t kGenerationsPerPage = 4096;
constexpr size_t kMaxNodeName = 255;
constexpr Duration kRemovalRetryPause = 200ms;
constexpr Duration kPoolPatience = 5s;
constexpr Duration kFencePatience = 2s;
constexpr uint64_t kUsedTicket = UINT64_MAX;  // No pass has this generation.

Result<void> require_admin(const Call& call) {
  if (kind_of(call.object()) == ObjectKind::admin_pass) return {};
  return fail(Code::denied, "this needs an administrator's login");
}

// Empty unless the ticket has been used, by a join that may be repeated.
Result<std::string> joiner_with(View& view, uint64_t ticket) {
  return load_account(view, sequence_of(ticket)).value_or(AccountRecord()).joiner();
}

}  // namespace

template <typename Reply>
Result<Reply> TableService::commit(Call& call, Command& command) {
  command.set_format(kFormat);
  command.set_pass(call.object());
  command.set_pass_generation(call.generation);
  return group_.change<Reply>(MachineId::locate, command, {.answers = &call});
}

Result<std::string> TableService::proven(const proto::PortProof& proof) const {
  return WICK_TRY(proven_port(proof, context_.keys.group_key(kLocateGroup))).wire();
}

Result<void> TableService::require_roster() {
  return group_.read([](View& view) -> Result<void> {
    if (roster(view).servers().empty()) return fail(Code::busy);
    return {};
  });
}

Result<void> TableService::verify(Call& call) {
  const ObjectKind kind = kind_of(call.object());
  if (kind == ObjectKind::ticket && call.operation != kRedeemCall)
    return fail(Code::bad_capability, "a ticket is no pass, and is good only for joining");
  Result<void> verdict = LocateService::verify(call);
  // `redeem` compares a used ticket with the one that was used.
  if (!verdict && kind == ObjectKind::ticket &&
      !WICK_TRY(group_.query([&](View& view) { return joiner_with(view, call.object()); })).empty()) {
    call.generation = kUsedTicket;
    return {};
  }
  // Restricting a job's pass would give its login's.
  if (verdict || verdict.error().code != Code::bad_capability || call.operation == kRestrictOperation ||
      (kind != ObjectKind::file_pass && kind != ObjectKind::run_pass))
    return verdict;
  return group_.read([&](View& view) -> Result<void> {
    call.generation = WICK_TRY(pass_generation(view, call.object()));
    const auto is_shown = [&](const Capability& pass) {
      return pass.restricted(call.capability.rights) == call.capability;
    };
    return std::ranges::any_of(WICK_TRY(job_passes(view, context_.keys, call.object())), is_shown)
               ? Result<void>()
               : verdict;
  });
}

Result<uint64_t> TableService::generation(uint64_t object) {
  if (object == context_.keys.server_pass().object) return 0;
  if (!owns(object)) return fail(Code::bad_capability, "the capability is not a pass");
  return group_.query([&](View& view) { return pass_generation(view, object); });
}

Result<proto::Info> TableService::info(Call& /*call*/) {
  proto::Info info;
  info.set_kind("pass");
  return info;
}

// It comes before the change, whose reply leaves as soon as that is applied, and is harmless without it. A
// group that is down must not keep a leaked pass in force, so it is told later.
void TableService::mark_as_revoked(uint64_t account) {
  std::ignore = shut_out(context_, std::array{revocation_mark(account)});
}

void TableService::spread_soon() {
  ++removals_;
  removed_.notify_all();
}

Result<proto::Granted> TableService::revoke(Call& call) {
  mark_as_revoked(sequence_of(call.object()));
  Command command;
  command.set_revoke_pass(call.capability.rights);
  command.set_skipped(WICK_TRY(skipped_numbers(group_)));
  Result<proto::Granted> granted = commit<proto::Granted>(call, command);
  spread_soon();
  return granted;
}

Result<proto::Nothing> TableService::destroy(Call& call) {
  mark_as_revoked(sequence_of(call.object()));
  Command command;
  command.set_destroy_pass(true);
  Result<proto::Nothing> destroyed = commit<proto::Nothing>(call, command);
  spread_soon();
  return destroyed;
}

Result<proto::PortAddress> TableService::look_up(Call& /*call*/, const proto::PortQuery& query) {
  return group_.query([&](View& view) { return address_of(view, query.port()); });
}

Result<proto::TenureState> TableService::enlist(Call& call, const proto::Registration& registration) {
  if (registration.node_name().size() > kMaxNodeName)
    return fail(Code::name_too_long, "the node's name is too long");
  Command command;
  command.mutable_enlist()->set_port(WICK_TRY(proven(registration.proof())));
  command.mutable_enlist()->set_address(call.from.packed());
  command.mutable_enlist()->set_node_name(registration.node_name());
  command.mutable_enlist()->set_job(registration.job());
  // An existing record may be replaced even when the disks are full, because a service that moves or a node
  // that restarts must be found again.
  WICK_TRY(group_.read([&](View& view) -> Result<void> {
    command.set_skipped(skipped_numbers(view));
    return was_enlisted(view, sequence_of(call.object()), command.enlist()) ? Result<void>()
                                                                            : group_.require_room();
  }));
  return commit<proto::TenureState>(call, command);
}

Result<proto::TenureState> TableService::renew(Call& call, const proto::Tenure& tenure) {
  const std::string port = WICK_TRY(proven(tenure.proof()));
  if (tenure.finishing()) finishing_.note(port, tenure, context_.loop().now());
  bool has_moved = false;
  uint64_t skipped = 0;
  proto::TenureState state = WICK_TRY(group_.query([&](View& view) {
    skipped = skipped_numbers(view);
    const auto recorded = address_of(view, port);
    has_moved = recorded && recorded->address() != call.from.packed();
    return tenure_of(view, port, tenure.epoch());
  }));
  state.set_generations_to_skip(skipped);
  state.set_can_fence(true);
  finishing_.describe_those_before(port, tenure, context_.loop().now(), state);
  if (!has_moved) return state;
  Command command;
  command.set_format(kFormat);
  command.mutable_move()->set_port(port);
  command.mutable_move()->set_epoch(tenure.epoch());
  command.mutable_move()->set_address(call.from.packed());
  // The renewal is good in any case, and the next one tries again.
  std::ignore = group_.commit(MachineId::locate, command.SerializeAsString(), {});
  return state;
}

Result<proto::Nothing> TableService::fence_predecessors(Call& call, const proto::Tenure& tenure) {
  const std::string port = WICK_TRY(proven(tenure.proof()));
  WICK_TRY(group_.query([&](View& view) { return tenure_of(view, port, tenure.epoch()); }));
  const Fence fence = instance_fence(WICK_TRY(Port::from_wire(port)), tenure.epoch());
  WICK_TRY(busy_if_silent(raise_fences(context_.session, context_.keys.server_pass(), {&fence, 1},
                                       context_.loop().now() + kFencePatience)));
  Command command;
  command.mutable_release()->set_port(port);
  command.mutable_release()->set_epoch(tenure.epoch() - 1);
  return commit<proto::Nothing>(call, command);
}

Result<proto::Nothing> TableService::release(Call& call, const proto::Tenure& tenure) {
  const std::string port = WICK_TRY(proven(tenure.proof()));
  WICK_TRY(group_.read([&](View& view) { return require_awaited(view, port, tenure.epoch()); }));
  Command command;
  command.mutable_release()->set_port(port);
  command.mutable_release()->set_epoch(tenure.epoch());
  return commit<proto::Nothing>(call, command);
}

Result<proto::Nothing> TableService::set_generation(Call& call, const proto::GenerationChange& change) {
  Command command;
  command.mutable_set_generation()->set_port(WICK_TRY(proven(change.tenure().proof())));
  proto::GenerationChange& logged = *command.mutable_set_generation()->mutable_change();
  logged = change;
  logged.mutable_tenure()->clear_proof();
  return commit<proto::Nothing>(call, command);
}

Result<proto::GenerationPage> TableService::get_generations(Call& /*call*/,
                                                            const proto::GenerationQuery& query) {
  const std::string port = WICK_TRY(proven(query.proof()));
  const uint32_t limit =
      query.limit() == 0 ? kGenerationsPerPage : std::min(query.limit(), kGenerationsPerPage);
  return group_.query([&](View& view) -> Result<proto::GenerationPage> {
    return generations_of(view, port, query.first_object(), limit);
  });
}

Result<void> TableService::check_root(const proto::Root& root) {
  const uint64_t object = root.directory();
  if (object == 0 || !root.own()) return {};
  if (kind_of(object) != ObjectKind::directory || object == kRootDirectory ||
      group_of(object) < kFirstNameGroup || group_of(object) >= open_groups(WICK_TRY(read_roster())))
    return fail(Code::invalid, "a user's own root must be a directory that has a home");
  return {};
}

Result<proto::Account> TableService::add_account(Call& call, const proto::AccountRequest& request) {
  WICK_TRY(require_admin(call));
  WICK_TRY(group_.require_room());
  WICK_TRY(check_root(request.root()));
  Command command;
  *command.mutable_add_account() = request;
  return commit<proto::Account>(call, command);
}

Result<proto::Account> TableService::repeat_account(Call& call, const proto::AccountRequest& request) {
  WICK_TRY(require_admin(call));
  return group_.query([&](View& view) { return locate::repeat_account(view, context_.keys, request); });
}

Result<proto::Account> TableService::remove_account(Call& call, const proto::AccountRequest& request) {
  WICK_TRY(require_admin(call));
  WICK_TRY(busy_if_silent(adopt_roots(context_)));
  Command command;
  command.set_remove_account(request.name());
  command.set_spares_root(request.spares_root());
  Result<proto::Account> account = commit<proto::Account>(call, command);
  spread_soon();
  return account;
}

Result<proto::Account> TableService::renew_account(Call& call, const proto::AccountRequest& request) {
  WICK_TRY(require_admin(call));
  WICK_TRY(check_root(request.root()));
  const uint64_t number =
      WICK_TRY(group_.query([&](View& view) { return account_number(view, request.name()); }));
  mark_as_revoked(number);
  if (request.ends_grants()) WICK_TRY(grants_.end_logins_of(number));
  Command command;
  command.mutable_renew_account()->set_name(request.name());
  if (request.has_root()) *command.mutable_renew_account()->mutable_root() = request.root();
  command.mutable_renew_account()->set_generation(context_.loop().random_below(INT64_MAX) + 1);
  Result<proto::Account> account = commit<proto::Account>(call, command);
  spread_soon();
  return account;
}

Result<proto::Nothing> TableService::finish_removals(Call& call, const proto::Nothing& /*request*/) {
  WICK_TRY(require_admin(call));
  WICK_TRY(busy_if_silent(end_removed()));
  WICK_TRY(busy_if_silent(announce_departures()));
  return proto::Nothing();
}

Result<proto::ClusterMap> TableService::read_roster() {
  return group_.query(
      [&](View& view) -> Result<proto::ClusterMap> { return roster_in_force(view, context_.keys); });
}

Result<void> TableService::announce_departures() {
  return files::announce_departures(context_, WICK_TRY(read_roster()));
}

Result<void> TableService::inform_new_groups() {
  WICK_TRY(shut_out_removed());
  WICK_TRY(grants_.finish_endings());
  WICK_TRY(announce_departures());
  return grants_.tell_of_all_ended();
}

Result<void> TableService::disband_removed_fleets() {
  Command command;
  command.set_format(kFormat);
  command.set_disband(true);
  while (WICK_TRY(group_.query([](View& view) -> Result<bool> { return next_removed_fleet(view) != 0; })))
    WICK_TRY(group_.commit(MachineId::locate, command.SerializeAsString(), {}));
  return {};
}

Result<void> TableService::shut_out_removed() {
  WICK_TRY(disband_removed_fleets());
  using Page = std::optional<std::vector<uint64_t>>;
  for (uint64_t last = kFounderAccount - 1;; context_.loop().yield()) {
    const Page page =
        WICK_TRY(group_.query([&](View& view) -> Result<Page> { return removed_after(view, last); }));
    if (!page) return {};
    if (!page->empty()) WICK_TRY(shut_out(context_, *page));
  }
}

// A root's revocation tells of all that is queued, so the user's logins usually end within the same lease.
// They must end even if the root cannot be revoked yet.
Result<void> TableService::end_removed() {
  WICK_TRY(shut_out_removed());
  const uint64_t through = WICK_TRY(group_.latest_index());
  Result<void> revoked = roots_.revoke_abandoned();
  WICK_TRY(grants_.finish_endings(through));
  return revoked;
}

void TableService::spread_removals() {
  while (true) {
    const uint64_t known = removals_;
    const auto finish = [this]() -> Result<void> {
      WICK_TRY(end_removed());
      return adopt_roots(context_);
    };
    std::ignore = retry({context_.loop(), kRemovalRetryPause}, finish, any_error);
    removed_.wait_for([&] { return removals_ != known; });
  }
}

Result<proto::Nothing> TableService::find_account(Call& call, const proto::Account& account) {
  if (kind_of(call.object()) != ObjectKind::pool_pass)
    return fail(Code::denied, "this needs a processor's pass");
  return group_.query([&](View& view) -> Result<proto::Nothing> {
    if (!load_account(view, account.number())) return fail(Code::not_found, "there is no such account");
    return proto::Nothing();
  });
}

Result<proto::AccountList> TableService::list_accounts(Call& call, const proto::AccountRequest& request) {
  if (!context_.keys.require_server(call.capability)) WICK_TRY(require_admin(call));
  return group_.query(
      [&](View& view) -> Result<proto::AccountList> { return accounts_after(view, request.name()); });
}

Result<proto::AccountList> TableService::name_accounts(Call& call, const proto::AccountList& wanted) {
  WICK_TRY(context_.keys.require_server(call.capability));
  return group_.query([&](View& view) -> Result<proto::AccountList> {
    proto::AccountList named;
    for (const proto::Account& account : wanted.accounts()) {
      if (auto name = account_name(view, account.number())) (*named.add_accounts() = account).set_name(*name);
    }
    return named;
  });
}

Result<proto::Roster> TableService::get_roster(Call& call, const proto::Nothing& /*request*/) {
  WICK_TRY(require_admin(call));
  WICK_TRY(require_roster());
  proto::Roster reply;
  *reply.mutable_map() = WICK_TRY(read_roster());
  reply.mutable_map()->set_era(context_.replicas.era());
  for (GroupId group = 0; group < open_groups(reply.map()); ++group) {
    const GroupStatus status = context_.replicas.status(group);
    proto::Roster::Group& heard = *reply.add_groups();
    heard.set_leader(status.leader);
    heard.mutable_voters()->Add(status.members.begin(), status.members.end());
  }
  return reply;
}

Result<proto::SharedSettings> TableService::get_settings(Call& call, const proto::Nothing& /*request*/) {
  if (!context_.keys.require_server(call.capability)) WICK_TRY(require_admin(call));
  WICK_TRY(require_roster());
  const proto::ClusterMap committed = WICK_TRY(read_roster());
  return safest(known_settings(context_), committed).message();
}

Result<proto::PassGeneration> TableService::get_pass_generation(Call& call,
                                                                const proto::PassGeneration& request) {
  WICK_TRY(context_.keys.require_server(call.capability));
  proto::PassGeneration found = request;
  found.set_generation(WICK_TRY(generation(request.pass())));
  return found;
}

Result<proto::Standing> TableService::vet(Call& call, const proto::Applicant& applicant) {
  WICK_TRY(context_.keys.require_server(call.capability));
  return group_.query([&](View& view) { return standing_of(view, applicant); });
}

Result<proto::Granted> TableService::admit_to_fleet(Call& call, const std::string& name) {
  Command command;
  command.mutable_admit()->set_name(name);
  command.mutable_admit()->set_ip(call.from.ip);
  const uint64_t account = WICK_TRY(group_.query(
      [&](View& view) { return check_admission(view, sequence_of(call.object()), command.admit()); }));
  if (account == 0) WICK_TRY(group_.require_room());
  proto::Newcomer newcomer;
  newcomer.set_name(name);
  newcomer.set_ip(call.from.ip);
  const Via via = context_.to_group(kRunGroup, context_.loop().now() + kPoolPatience);
  WICK_TRY(busy_if_silent(
      proto::RunStub(context_.kernel()).require_vacancy(context_.keys.server_pass(), newcomer, via)));
  return commit<proto::Granted>(call, command);
}

Result<proto::Granted> TableService::repeat_redemption(uint64_t ticket, const std::string& joiner) {
  return group_.query([&](View& view) -> Result<proto::Granted> {
    if (joiner_with(view, ticket) != joiner) return fail(Code::bad_capability, "the ticket has been used");
    const uint64_t pass = object_number(kLocateGroup, ObjectKind::pool_pass, sequence_of(ticket));
    proto::Granted granted;
    granted.set_capability(context_.keys.make(pass, WICK_TRY(pass_generation(view, pass))).wire());
    return granted;
  });
}

Result<proto::Granted> TableService::redeem(Call& call, const proto::Redemption& request) {
  if (kind_of(call.object()) == ObjectKind::ticket) {
    if (WICK_TRY(group_.query(
            [&](View& view) -> Result<bool> { return is_fleet(view, sequence_of(call.object())); })))
      return admit_to_fleet(call, request.node_name());
    const std::string joiner(
        view_of(context_.keys.derive("join " + call.capability.wire() + request.secret())));
    if (call.generation == kUsedTicket) return repeat_redemption(call.object(), joiner);
    Command command;
    command.set_redeem(true);
    if (!request.secret().empty()) command.set_joiner(joiner);
    command.set_skipped(WICK_TRY(skipped_numbers(group_)));
    return commit<proto::Granted>(call, command);
  }
  // A ticket from an earlier release holds the pool pass itself.
  if (kind_of(call.object()) != ObjectKind::pool_pass || call.capability.rights != kAllRights)
    return fail(Code::denied, "this needs a processor's ticket");
  // A processor that joined under 0.1.0 runs with its ticket's own pass, which must not be taken from it.
  const uint64_t run_pass = object_number(kLocateGroup, ObjectKind::run_pass, kFounderAccount);
  if (const Result<uint64_t> now = generation(run_pass)) {
    proto::ProcessorName name;
    name.set_name(request.node_name());
    const Via via = context_.to_group(kRunGroup, context_.loop().now() + kPoolPatience);
    if (proto::RunStub(context_.kernel()).find_processor(context_.keys.make(run_pass, *now), name, via))
      return fail(Code::bad_capability, "the ticket has been used");
  }
  return revoke(call);
}

Result<proto::ServerRecord> TableService::add_server(Call& call, const proto::ServerRecord& server) {
  WICK_TRY(require_admin(call));
  WICK_TRY(require_roster());
  Command command;
  *command.mutable_add_server() = server;
  return commit<proto::ServerRecord>(call, command);
}

Result<proto::ServerRecord> TableService::set_server_state(Call& call, const proto::ServerRecord& server) {
  WICK_TRY(require_admin(call));
  WICK_TRY(require_roster());
  Command command;
  *command.mutable_set_server_state() = server;
  return commit<proto::ServerRecord>(call, command);
}

Result<proto::NameGroups> TableService::add_name_groups(Call& call, const proto::NameGroups& wanted) {
  WICK_TRY(require_admin(call));
  WICK_TRY(require_roster());
  const proto::ClusterMap map = WICK_TRY(read_roster());
  proto::NameGroups open;
  open.set_count(open_groups(map) - kFirstNameGroup);
  if (wanted.count() > kMostNameGroups)
    return fail(Code::too_large, fmt::format("a cluster can have at most {} name groups", kMostNameGroups));
  if (wanted.count() < open.count()) {
    return fail(Code::invalid,
                fmt::format("the cluster has {} name groups, and none can be taken away", open.count()));
  }
  const auto groups = static_cast<GroupId>(kFirstNameGroup + wanted.count());
  if (groups > begun_groups(map)) {
    WICK_TRY(group_.require_room());
    Command command = WICK_TRY(begin_groups_command(context_, map, groups));
    WICK_TRY(commit<proto::Nothing>(call, command));
  }
  return open;
}

}  // namespace wick::locate
