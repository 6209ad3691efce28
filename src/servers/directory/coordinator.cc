#include "servers/directory/coordinator.h"

#include "client/claims/claimant.h"
#include "replica/leases/lease_table.h"
#include "servers/directory/keys.h"
#include "servers/directory/reading.h"

namespace wick::directory {
namespace {

using proto::DirectoryPeersStub;
using stored::DirectoryCommand;

constexpr size_t kMaxTransactions = 256;
constexpr size_t kPartsAtOnce = 32;
constexpr size_t kAncestorsInATurn = 256;
constexpr Duration kRecoveryInterval = 1s;

stored::PartId part_id(uint64_t transaction, size_t part) {
  stored::PartId id;
  id.set_transaction(transaction);
  id.set_part(part);
  return id;
}

// Has caches drop what the step will make stale while it is being committed.
std::shared_ptr<void> forewarn(LeaseTable& leases, const stored::Step& step,
                               const proto::ChangeOrigin& origin) {
  if (step.has_take() && step.name().empty())
    return leases.forewarn({.object = step.object(), .claimed_by = mark_of(step.claimant())});
  const bool invalidates =
      step.has_put() || step.has_remove() || (step.has_take() && hides_names(step.claim()));
  return invalidates ? leases.forewarn(step.object(), step.name(), origin.changer()) : nullptr;
}

template <typename Record>
std::vector<Record> first_records(Group& group, std::string_view table) {
  std::vector<Record> records;
  std::ignore = group.read([&](View& view) -> Result<void> {
    view.scan(table, prefix_end(table), [&](std::string_view, std::string_view value) {
      records.push_back(parse_record<Record>(value));
      return records.size() < 4 * kMaxTransactions;
    });
    return {};
  });
  return records;
}

}  // namespace

Coordinator::Coordinator(NameGroup& names)
    : names_(names), one_ended_(names.loop()), room_(names.loop(), kMaxTransactions) {}

Result<std::string> Coordinator::commit(Plan plan, const Call& call, const proto::ChangeOrigin& origin) {
  if (plan.move) plan.add(kRootDirectory).mutable_serialise();
  // Even the coordinator holds the lock on moves as a part, since it must have it while it looks for cycles.
  const auto is_part = [&](const stored::Step& step) {
    return step.has_serialise() || group_of(step.object()) != names_.id();
  };
  std::vector<size_t> parts;
  for (size_t index = 0; index < plan.steps.size(); ++index) {
    plan.steps[index].set_claimant(origin.claimant());
    if (is_part(plan.steps[index])) {
      parts.push_back(index);
    } else {
      WICK_TRY(names_.recalls().make_way(plan.steps[index]));
    }
  }

  DirectoryCommand command;
  DirectoryCommand::Perform& perform = *command.mutable_perform();
  const auto decide = [&] {
    std::vector<std::shared_ptr<void>> warnings;
    for (stored::Step& step : plan.steps) {
      if (is_part(step)) continue;
      if (auto warning = forewarn(names_.group().leases(), step, origin))
        warnings.push_back(std::move(warning));
      *perform.add_steps() = std::move(step);
    }
    if (origin.has_fence()) *perform.mutable_fence() = origin.fence();
    *perform.mutable_locks() = origin.locks();
    *perform.mutable_directories() = origin.directories();
    perform.mutable_releases()->Assign(plan.releases.begin(), plan.releases.end());
    if (plan.reply) perform.set_reply(std::move(*plan.reply));
    plan.steps = {};
    return names_.commit(std::move(command), {.answers = &call, .changer = origin.changer()});
  };
  if (parts.empty()) return decide();

  const Semaphore::Held room = room_.acquire(1, names_.loop().now() + kPeerTimeout);
  if (!room) return held_up();
  const uint64_t id = names_.loop().random_below(UINT64_MAX) + 1;
  running_.insert(id);
  const Finally hand_over([&] {
    running_.erase(id);
    // A transaction that does not fit in this list is found in the store later.
    if (ended_.size() < kMaxTransactions) ended_.push_back(id);
    one_ended_.notify_all();
  });
  stored::Transaction& transaction = *perform.mutable_decides();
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
    request.mutable_part()->set_coordinator(names_.id());
    const auto reply = WICK_TRY(names_.ask(group_of(step.object()), &DirectoryPeersStub::prepare, request));
    if (reply.ticket() == 0) return held_up();
    transaction.set_tickets(static_cast<int>(part), reply.ticket());
    if (step.has_create())
      plan.steps[parts[part] + 1].mutable_put()->mutable_entry()->set_object(reply.object());
    return {};
  };
  size_t left = parts.size();
  if (plan.move) {
    WICK_TRY(prepare(--left));
    WICK_TRY(check_no_cycle(*plan.move));
  }
  return parallel_for(names_.loop(), left, kPartsAtOnce, prepare);
}

// The check is safe because this holds the lock on moves. No other directory can move now, and one that has
// just moved is held until its record names its new parent.
Result<void> Coordinator::check_no_cycle(const Plan::Move& move) {
  for (uint64_t ancestor = move.into, steps = 1; ancestor != kRootDirectory; ++steps) {
    if (steps % kAncestorsInATurn == 0) names_.loop().yield();
    if (ancestor == move.directory) return fail(Code::invalid, "a directory cannot be moved into itself");
    const auto found = WICK_TRY(names_.inspect(ancestor));
    if (!found.exists()) return held_up();
    ancestor = found.directory().parent();
  }
  return {};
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
    if (!names_.ask(transaction.groups(index), &DirectoryPeersStub::finish, outcome)) told_all = false;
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
    if (running_.contains(id) || settling.size() >= 4 * kMaxTransactions || !settling.insert(id).second)
      return;
    threads.spawn([this, &settling, id] {
      std::ignore = settle(id);  // The next round tries again.
      settling.erase(id);
    });
  };
  for (;;) {
    for (const auto& transaction : first_records<stored::Transaction>(names_.group(), key::kTransactions)) {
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
  for (;;) {
    names_.loop().sleep_for(kRecoveryInterval);
    const auto parts = first_records<stored::PreparedPart>(names_.group(), key::kParts);
    std::ignore = parallel_for(names_.loop(), parts.size(), kPartsAtOnce, [&](size_t index) {
      const stored::PreparedPart& part = parts[index];
      const auto transaction = names_.ask(part.coordinator(), &DirectoryPeersStub::inquire, part.id());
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
