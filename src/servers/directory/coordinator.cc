#include "servers/directory/coordinator.h"

#include <map>

#include "client/claims/claimant.h"
#include "protocol/gates.h"
#include "protocol/revoked_lock.h"
#include "replica/leases/lease_table.h"
#include "servers/common/authors.h"
#include "servers/directory/claims/closed_edits.h"
#include "servers/directory/entries.h"
#include "servers/directory/keys.h"
#include "servers/directory/reading.h"

namespace wick::directory {
namespace {

using proto::DirectoryPeersStub;
using stored::DirectoryCommand;

constexpr size_t kMaxTransactions = 256;
constexpr size_t kPartsAtOnce = 32;
constexpr Duration kRecoveryInterval = 1s;
// A move that gives up its place comes back at the end of the queue, so this is most of a usual timeout.
constexpr Duration kLongestWaitToMove = 20s;

stored::PartId part_id(uint64_t transaction, size_t part) {
  stored::PartId id;
  id.set_transaction(transaction);
  id.set_part(part);
  return id;
}

void note_origin(stored::Step& step, const proto::ChangeOrigin& origin,
                 const std::optional<proto::Author>& author) {
  step.set_claimant(origin.claimant());
  for (const proto::ChangeOrigin::Membership& membership : origin.memberships()) {
    if (step.grant() != 0 && membership.shared() == step.grant()) step.set_membership(membership.own());
  }
  if (author && !step.has_by() &&
      (step.has_put() || step.has_remove() || step.has_revoke() || step.has_destroy()))
    *step.mutable_by() = *author;
  if (step.remove().has_moved()) *step.mutable_remove()->mutable_moved()->mutable_fence() = origin.fence();
  if (!step.has_put() || origin.command() == 0) return;
  step.mutable_put()->set_command(origin.command());
  if (origin.has_fence()) *step.mutable_put()->mutable_fence() = origin.fence();
}

// Has caches drop what the step will make stale while it is being committed.
std::shared_ptr<void> forewarn(LeaseTable& leases, const stored::Step& step,
                               const proto::ChangeOrigin& origin) {
  if (step.has_take() && step.name().empty())
    return leases.forewarn({.object = step.object(), .claimed_by = mark_of(step.claimant())});
  if (step.has_retire()) return leases.forewarn({.object = step.object()});
  const bool invalidates =
      step.has_put() || step.has_remove() || (step.has_take() && hides_names(step.claim()));
  return invalidates ? leases.forewarn(step.object(), step.name(), origin.changer()) : nullptr;
}

// The records from the key `from`, which it moves on. After the last record it begins again.
template <typename Record>
std::vector<Record> next_records(Group& group, std::string_view table, std::string& from) {
  std::vector<Record> records;
  std::ignore = group.read([&](View& view) -> Result<void> {
    view.scan(std::exchange(from, std::string(table)), prefix_end(table),
              [&](std::string_view key, std::string_view value) {
                if (records.size() == 4 * kMaxTransactions) {
                  from = key;
                  return false;
                }
                records.push_back(parse_record<Record>(value));
                return true;
              });
    return {};
  });
  return records;
}

}  // namespace

Coordinator::Coordinator(NameGroup& names)
    : names_(names),
      one_ended_(names.loop()),
      room_(names.loop(), kMaxTransactions),
      room_to_relink_(names.loop(), kMaxTransactions),
      moving_(names.loop(), 1),
      ancestry_(names) {
  names.commit_relinking = std::bind_front(&Coordinator::commit_relinking, this);
}

template <typename Operation, typename Request>
auto Coordinator::ask_unless_silent(GroupId group, Operation operation, const Request& request) {
  using Reply = decltype(names_.ask(group, operation, request));
  if (!names_.seems_silent(group)) return names_.ask(group, operation, request);
  if (!probed_.insert(group).second) return Reply(held_up());
  const Finally answered([&] { probed_.erase(group); });
  return names_.ask(group, operation, request);
}

Result<std::string> Coordinator::commit(Plan plan, const Call& call, const proto::ChangeOrigin& origin) {
  // Servers of 0.5.0 announce no moves, so while there may be one, all movers take the cluster's one lock.
  const bool takes_lock = plan.move && !is_open(Gate::announced_moves, names_.group().version());
  if (takes_lock) plan.add(kRootDirectory).mutable_serialise();
  // Even the coordinator holds that lock as a part, since it must have it while it looks for cycles.
  const auto is_part = [&](const stored::Step& step) {
    return step.has_serialise() || group_of(step.object()) != names_.id();
  };
  const std::optional<proto::Author> author = author_of(call, origin);
  std::vector<size_t> parts;
  for (size_t index = 0; index < plan.steps.size(); ++index) {
    note_origin(plan.steps[index], origin, author);
    if (is_part(plan.steps[index])) {
      parts.push_back(index);
    } else {
      WICK_TRY(names_.recalls().make_way(plan.steps[index]));
      WICK_TRY(name_closed_edits(names_, plan.steps[index]));
    }
  }

  DirectoryCommand command;
  DirectoryCommand::Perform& perform = *command.mutable_perform();
  const auto decide = [&]() -> Result<std::string> {
    CommitOptions options{.answers = &call, .changer = origin.changer()};
    // Another group's directory has been announced by its part.
    std::optional<std::multiset<uint64_t>::iterator> announced;
    const Finally withdraw([&] {
      if (announced) names_.moving().erase(*announced);
    });
    if (plan.move && group_of(plan.move->directory) == names_.id()) {
      announced = names_.moving().insert(plan.move->directory);
      options.term = names_.group().term();
    }
    if (plan.move) WICK_TRY(ancestry_.check_move(plan.move->directory, plan.move->into));
    if (origin.has_era_of_locks() && !origin.locks().empty() &&
        origin.era_of_locks() < names_.context().replicas.era())
      return fail(Code::fenced, std::string(kLocksOfAnEarlierEra));
    std::vector<std::shared_ptr<void>> warnings;
    for (stored::Step& step : plan.steps) {
      if (is_part(step)) continue;
      if (auto warning = forewarn(names_.group().leases(), step, origin))
        warnings.push_back(std::move(warning));
      *perform.add_steps() = std::move(step);
    }
    if (origin.has_fence()) *perform.mutable_fence() = origin.fence();
    *perform.mutable_instances() = origin.instances();
    *perform.mutable_locks() = origin.locks();
    if (origin.mark() != 0) perform.add_locks(origin.mark());
    *perform.mutable_directories() = origin.directories();
    perform.mutable_releases()->Assign(plan.releases.begin(), plan.releases.end());
    if (plan.reply) perform.set_reply(std::move(*plan.reply));
    if (!plan.ended_links.links().empty()) *perform.mutable_ended_links() = std::move(plan.ended_links);
    plan.steps = {};
    return names_.commit(std::move(command), options);
  };
  if (plan.move) ancestry_.learn(plan.move->into);
  if (parts.empty()) return decide();

  Semaphore::Held turn_to_move;
  if (takes_lock) {
    turn_to_move = moving_.acquire(1, names_.loop().now() + kLongestWaitToMove);
    if (!turn_to_move) return held_up();
  }
  return transact(room_, plan, parts, *perform.mutable_decides(), origin, decide);
}

Result<std::string> Coordinator::commit_relinking(const std::string& command, const CommitOptions& options,
                                                  const stored::Links& changes) {
  std::map<GroupId, stored::Links> by_group;
  for (const stored::Link& link : changes.links())
    *by_group[group_of_link_set(link.set())].add_links() = link;
  Plan plan;
  std::vector<size_t> parts;
  for (auto& [group, links] : by_group) {
    parts.push_back(plan.steps.size());
    *plan.add(link_sets_object(group)).mutable_relink() = std::move(links);
  }
  DirectoryCommand addition;
  DirectoryCommand::Relinking& relinking = *addition.mutable_relinking();
  *relinking.mutable_held() = changes;
  return transact(room_to_relink_, plan, parts, *relinking.mutable_decides(), {}, [&] {
    names_.cuts().pause.wait();
    // Two serialised messages, one after the other, are read as one with the fields of both.
    return names_.group().commit(MachineId::directory, command + addition.SerializeAsString(), options);
  });
}

Result<std::string> Coordinator::transact(Semaphore& room, Plan& plan, const std::vector<size_t>& parts,
                                          stored::Transaction& transaction, const proto::ChangeOrigin& origin,
                                          const std::function<Result<std::string>()>& decide) {
  const Semaphore::Held place = room.acquire(1, names_.loop().now() + kPeerTimeout);
  if (!place) return held_up();
  const uint64_t id = names_.loop().random_below(UINT64_MAX) + 1;
  running_.insert(id);
  const Finally hand_over([&] {
    running_.erase(id);
    // A transaction that does not fit in this list is found in the store later.
    if (ended_.size() < kMaxTransactions) ended_.push_back(id);
    one_ended_.notify_all();
  });
  transaction.set_id(id);
  for (const size_t index : parts) transaction.add_groups(group_of(plan.steps[index].object()));
  DirectoryCommand begin;
  *begin.mutable_begin() = transaction;
  WICK_TRY(busy_if_silent(names_.commit(begin)));
  ++names_.loop().counter("directory_transactions_total");

  WICK_TRY(prepare_all(plan, parts, transaction, origin));
  transaction.set_state(stored::Transaction::COMMITTED);
  return decide();
}

Result<void> Coordinator::prepare_all(Plan& plan, const std::vector<size_t>& parts,
                                      stored::Transaction& transaction, const proto::ChangeOrigin& origin) {
  transaction.mutable_tickets()->Resize(static_cast<int>(parts.size()), 0);
  const auto prepare = [&](size_t part) -> Result<void> {
    const stored::Step& step = plan.steps[parts[part]];
    proto::PrepareRequest request;
    *request.mutable_origin() = origin;
    *request.mutable_part()->mutable_id() = part_id(transaction.id(), part);
    *request.mutable_part()->mutable_step() = step;
    if (!is_open(Gate::kinds_of_change, names_.group().version()))
      fit_to_format_5(*request.mutable_part()->mutable_step());
    request.mutable_part()->set_coordinator(names_.id());
    const auto reply = WICK_TRY(names_.ask(group_of(step.object()), &DirectoryPeersStub::prepare, request));
    if (reply.ticket() == 0) return held_up();
    plan.ended_links.MergeFrom(reply.ended_links());
    transaction.set_tickets(static_cast<int>(part), reply.ticket());
    if (step.has_create()) {
      stored::Entry& home = *plan.steps[parts[part] + 1].mutable_put()->mutable_entry();
      home.set_object(reply.object());
      home.set_generation(reply.generation());
    }
    return {};
  };
  size_t left = parts.size();
  if (plan.steps[parts.back()].has_serialise()) WICK_TRY(prepare(--left));
  return parallel_for(names_.loop(), left, kPartsAtOnce, prepare);
}

Result<void> Coordinator::settle(uint64_t id) {
  auto transaction = WICK_TRY(names_.group().query([&](View& view) -> Result<stored::Transaction> {
    // Finishing a part reveals the decision. If an earlier leader made it, caches may still lack this group's
    // half. Observing anything makes the read wait until that leader's leases have ended.
    view.observe({});
    return get_record<stored::Transaction>(view, key::transaction(id)).value_or(stored::Transaction());
  }));
  DirectoryCommand command;
  if (transaction.state() == stored::Transaction::UNDECIDED) {
    command.set_abandon(id);
    transaction = parse_record<stored::Transaction>(WICK_TRY(names_.commit(command)));
    ++names_.loop().counter("directory_transactions_abandoned_total");
  }
  // One silent group must not keep the others waiting, so errors are only counted.
  bool told_all = true;
  WICK_TRY(parallel_for(names_.loop(), transaction.groups_size(), kPartsAtOnce, [&](size_t part) {
    const int index = static_cast<int>(part);
    stored::PartOutcome outcome;
    *outcome.mutable_id() = part_id(id, part);
    if (transaction.state() == stored::Transaction::COMMITTED) outcome.set_ticket(transaction.tickets(index));
    if (!ask_unless_silent(transaction.groups(index), &DirectoryPeersStub::finish, outcome)) told_all = false;
    return Result<void>();
  }));
  if (!told_all) return held_up();
  command.set_forget(id);
  WICK_TRY(names_.commit(command));
  return {};
}

void Coordinator::settle_transactions() {
  std::set<uint64_t> settling;
  Threads threads(names_.loop());
  const auto start = [&](uint64_t id) {
    if (running_.contains(id) || settling.size() >= 8 * kMaxTransactions || !settling.insert(id).second)
      return;
    threads.spawn([this, &settling, id] {
      std::ignore = settle(id);  // The next round tries again.
      settling.erase(id);
    });
  };
  for (std::string from(key::kTransactions);;) {
    for (const auto& transaction :
         next_records<stored::Transaction>(names_.group(), key::kTransactions, from)) {
      start(transaction.id());
    }
    const Instant next_round = names_.loop().now() + kRecoveryInterval;
    while (names_.loop().now() < next_round &&
           one_ended_.wait_for([&] { return !ended_.empty(); }, next_round)) {
      for (const uint64_t id : std::exchange(ended_, {})) start(id);
    }
  }
}

void Coordinator::release_strays() {
  for (std::string from(key::kParts);;) {
    names_.loop().sleep_for(kRecoveryInterval);
    const auto parts = next_records<stored::PreparedPart>(names_.group(), key::kParts, from);
    std::ignore = parallel_for(names_.loop(), parts.size(), kPartsAtOnce, [&](size_t index) {
      const stored::PreparedPart& part = parts[index];
      const auto transaction = ask_unless_silent(part.coordinator(), &DirectoryPeersStub::inquire, part.id());
      if (transaction && transaction->state() == stored::Transaction::ABORTED) {
        DirectoryCommand command;
        *command.mutable_finish()->mutable_id() = part.id();
        std::ignore = names_.commit(command);
      }
      return Result<void>();
    });
  }
}

}  // namespace wick::directory
