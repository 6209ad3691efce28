#include "servers/directory/machine.h"

#include "servers/directory/claims/claim_commands.h"
#include "servers/directory/handovers.h"
#include "servers/directory/keys.h"
#include "servers/directory/link_sets.h"
#include "servers/directory/reading.h"
#include "servers/directory/snapshots/cut_commands.h"
#include "servers/directory/snapshots/keeper.h"
#include "servers/directory/steps.h"
#include "servers/directory/sweeper.h"
#include "servers/directory/totals/totals_commands.h"
#include "servers/directory/versions.h"

namespace wick::directory {
namespace {

using stored::DirectoryCommand;

void require_known_format(uint32_t format) {
  if (format > kFormat) panic("the directories were written by a later release of Wick: upgrade this server");
}

template <typename Command>
Result<void> check_fence(Loop& loop, View& view, const Command& command) {
  if (!command.has_fence() || !is_fenced(view, command.fence())) return {};
  ++loop.counter("directory_changes_fenced_total");
  return fail(Code::fenced, "this attempt of the job has ended, so it may change nothing more");
}

void raise_fences(Transaction& transaction, const DirectoryCommand::RaiseFences& command) {
  for (const proto::Fence& fence : command.fences()) {
    if (fence.epoch() > number_at(transaction, key::fence(fence))) {
      transaction.put(key::fence(fence), big_endian(fence.epoch()));
    }
  }
}

Result<void> decide(Transaction& transaction, const stored::Transaction& decision) {
  const std::string key = key::transaction(decision.id());
  const auto record = get_record<stored::Transaction>(transaction, key);
  if (!record || record->state() != stored::Transaction::UNDECIDED) return held_up();
  transaction.put(key, decision.SerializeAsString());
  return {};
}

std::string abandon(Transaction& transaction, uint64_t id) {
  auto record = get_record<stored::Transaction>(transaction, key::transaction(id));
  if (!record) return {};
  if (record->state() == stored::Transaction::UNDECIDED) {
    record->set_state(stored::Transaction::ABORTED);
    transaction.put(key::transaction(id), record->SerializeAsString());
  }
  return record->SerializeAsString();
}

}  // namespace

void Machine::reload(View& view) {
  names_.listings().clear();
  names_.recent_changes().clear();
  names_.claims().reload(view);
  if (const auto counters = get_record<stored::DirectoryCounters>(view, key::kCounters)) {
    require_known_format(counters->format());
  }
}

Result<std::string> Machine::apply(Transaction& transaction, std::string_view bytes) {
  names_.link_changes().clear();
  Counter counter(names_, transaction);
  Keeper keeper(names_, counter);
  Result<std::string> result = execute(keeper, counter, bytes);
  if (result) counter.tallies().store();
  names_.claims().end_command(result.has_value());
  return result;
}

Result<std::string> Machine::execute(Transaction& transaction, Counter& counter, std::string_view bytes) {
  alignas(8) std::array<char, 2048> memory;  // Enough for the usual command.
  google::protobuf::Arena arena(memory.data(), memory.size());
  auto& command = *google::protobuf::Arena::CreateMessage<DirectoryCommand>(&arena);
  WICK_CHECK(command.ParseFromArray(bytes.data(), static_cast<int>(bytes.size())));
  require_known_format(command.format());
  if (command.is_after_recovery()) skip_lost_versions(transaction);
  if (command.least_retention() != 0) note_unnoted_sweeps(transaction, Duration(command.least_retention()));
  if (command.has_totals()) return apply_totals_command(names_, counter, command.totals());
  if (command.has_relinking()) WICK_TRY(decide(transaction, command.relinking().decides()));
  std::string reply = WICK_TRY(dispatch(transaction, command));
  // The sets have heard of a part's changes from its coordinator.
  if (!command.has_finish()) WICK_TRY(apply_link_changes(names_, transaction, command.relinking().held()));
  return reply;
}

Result<std::string> Machine::dispatch(Transaction& transaction, const DirectoryCommand& command) {
  switch (command.command_case()) {
    case DirectoryCommand::kPerform:
      return perform(transaction, command.perform(), command.format());
    case DirectoryCommand::kPrepare:
      return prepare(transaction, command.prepare(), command.format());
    case DirectoryCommand::kAbandon:
      return abandon(transaction, command.abandon());
    case DirectoryCommand::kBegin:
      transaction.put(key::transaction(command.begin().id()), command.begin().SerializeAsString());
      break;
    case DirectoryCommand::kForget:
      transaction.erase(key::transaction(command.forget()));
      break;
    case DirectoryCommand::kFinish:
      finish(transaction, command.finish(), command.format());
      break;
    case DirectoryCommand::kRaiseFences:
      raise_fences(transaction, command.raise_fences());
      break;
    case DirectoryCommand::kExpire:
      for (const std::string& key : command.expire().keys())
        expire(names_, transaction, key, command.format());
      break;
    case DirectoryCommand::kForgetVersions:
      forget_versions(names_, transaction, command.forget_versions(), command.format());
      return command.forget_versions().reply();
    case DirectoryCommand::kReleaseClaims:
      for (const uint64_t id : command.release_claims().ids()) release_claim(names_, transaction, id);
      break;
    case DirectoryCommand::kRevokeClaims:
      WICK_TRY(revoke_claims(names_, transaction, command.revoke_claims(), command.format(), false));
      break;
    case DirectoryCommand::kRevokeSilent:
      WICK_TRY(revoke_claims(names_, transaction, command.revoke_silent(), command.format(), true));
      break;
    case DirectoryCommand::kAmendClaim:
      amend_claim(names_.claims(), transaction, command.amend_claim());
      break;
    case DirectoryCommand::kNoteSilence:
      note_silence(names_.claims(), transaction, command.note_silence());
      break;
    case DirectoryCommand::kFenceLocks:
      fence_locks(transaction, command.fence_locks());
      break;
    case DirectoryCommand::kChangeLock:
      return change_lock(names_.claims(), transaction, command.change_lock());
    case DirectoryCommand::kSharesEnded:
      transaction.erase(command.shares_ended());
      break;
    case DirectoryCommand::kCut:
      return apply_cut_command(names_, transaction, command.cut(), command.format());
    case DirectoryCommand::kTotals:
    case DirectoryCommand::COMMAND_NOT_SET:
      panic("a directory command is empty");
  }
  return std::string();
}

Result<std::string> Machine::perform(Transaction& transaction, const DirectoryCommand::Perform& command,
                                     uint32_t format) {
  WICK_TRY(check_fence(names_.loop(), transaction, command));
  for (const proto::Fence& instance : command.instances()) {
    if (is_fenced(transaction, instance))
      return fail(Code::fenced,
                  "a newer instance of the service has taken over, so this one may change nothing more");
  }
  for (const uint64_t lock : command.locks()) WICK_TRY(check_lock(transaction, lock));
  for (const uint64_t id : command.directories()) {
    if (names_.claims().find(id) == nullptr)
      return fail(Code::fenced,
                  "a name that the job had changed was wanted elsewhere while the servers could not reach "
                  "this machine");
  }
  if (command.has_decides()) WICK_TRY(decide(transaction, command.decides()));
  std::ranges::copy(command.ended_links().links(), std::back_inserter(names_.link_changes()));
  Steps steps(names_, transaction, format);
  for (const stored::Step& step : command.steps()) WICK_TRY(steps.run(step));
  for (const uint64_t id : command.releases()) release_claim(names_, transaction, id);
  return command.has_reply() ? command.reply() : steps.reply().SerializeAsString();
}

Result<std::string> Machine::prepare(Transaction& transaction, const DirectoryCommand::Prepare& command,
                                     uint32_t format) {
  const std::string key = key::part(command.part().id());
  auto part = get_record<stored::PreparedPart>(transaction, key);
  if (part) {
    // The first preparation's reply may still be waiting for caches, so this one must too.
    transaction.observe({part->step().object(), part->step().name()});
  } else {
    WICK_TRY(check_fence(names_.loop(), transaction, command));
    part = command.part();
    part->set_ticket(transaction.index());
    Steps steps(names_, transaction, format);
    WICK_TRY(steps.hold(*part->mutable_step()));
    *part->mutable_ended_links() = steps.ended_links();
    transaction.put(key, part->SerializeAsString());
  }
  proto::PrepareReply reply;
  reply.set_ticket(part->ticket());
  reply.set_object(part->step().object());
  reply.set_generation(part->step().create().generation());
  *reply.mutable_ended_links() = part->ended_links();
  return reply.SerializeAsString();
}

void Machine::finish(Transaction& transaction, const stored::PartOutcome& outcome, uint32_t format) {
  const std::string key = key::part(outcome.id());
  const auto part = get_record<stored::PreparedPart>(transaction, key);
  if (!part) return;
  const bool commits = outcome.ticket() == part->ticket();
  if (commits) note_handover(transaction, part->step());
  Steps(names_, transaction, format).finish(part->step(), commits);
  transaction.erase(key);
  names_.released();
}

}  // namespace wick::directory
