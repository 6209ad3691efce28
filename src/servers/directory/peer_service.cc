#include "servers/directory/peer_service.h"

#include "servers/directory/ancestry.h"
#include "servers/directory/claims/closed_edits.h"
#include "servers/directory/floors.h"
#include "servers/directory/handovers.h"
#include "servers/directory/keys.h"
#include "servers/directory/reading.h"
#include "servers/directory/sweeper.h"

namespace wick::directory {

Result<proto::Inspection> PeerService::inspect(Call& /*call*/, const proto::InspectRequest& request) {
  if (request.for_rename()) names_.courtesies().begin(request.object(), request.name());
  return names_.inspect(request);
}

// A transaction takes this lock first, so it holds nothing while it waits.
Result<std::string> PeerService::await_lock_on_moves(const stored::DirectoryCommand& command) {
  const Semaphore::Held turn = next_to_move_.acquire(1, names_.loop().now() + kPeerTimeout / 4);
  if (!turn) return held_up();
  return names_.persist([&] { return names_.commit(command); });
}

Result<proto::PrepareReply> PeerService::prepare(Call& /*call*/, const proto::PrepareRequest& request) {
  // Claims are recalled first only for a step that removes a directory. Any other step would wait for a
  // claim, but this one would be refused.
  if (stored::Step step = request.part().step(); step.has_retire()) WICK_TRY(names_.recalls().make_way(step));
  WICK_TRY(name_closed_edits(names_, request.part().step()));
  stored::DirectoryCommand command;
  *command.mutable_prepare()->mutable_part() = request.part();
  if (request.origin().has_fence()) *command.mutable_prepare()->mutable_fence() = request.origin().fence();
  const auto reply = request.part().step().has_serialise()
                         ? await_lock_on_moves(command)
                         : names_.commit(std::move(command), {.changer = request.origin().changer()});
  // The coordinator is told to plan again, because waiting here while the transaction holds other names could
  // deadlock.
  if (!reply && reply.error().code == Code::busy) return proto::PrepareReply();
  return parse_record<proto::PrepareReply>(WICK_TRY(reply));
}

Result<proto::Nothing> PeerService::finish(Call& /*call*/, const stored::PartOutcome& outcome) {
  stored::DirectoryCommand command;
  *command.mutable_finish() = outcome;
  WICK_TRY(names_.commit(std::move(command)));
  return proto::Nothing();
}

Result<stored::Transaction> PeerService::inquire(Call& /*call*/, const stored::PartId& id) {
  return names_.group().query([&](View& view) -> Result<stored::Transaction> {
    stored::Transaction over;
    over.set_state(stored::Transaction::ABORTED);
    return get_record<stored::Transaction>(view, key::transaction(id.transaction())).value_or(over);
  });
}

Result<proto::Nothing> PeerService::recall_silent(Call& /*call*/, const proto::SilentClaimant& silent) {
  names_.recalls().contest_new_files({silent.claimant(), silent.with_free_names()});
  return proto::Nothing();
}

Result<proto::Nothing> PeerService::fence_locks(Call& /*call*/, const proto::ClaimIds& locks) {
  stored::DirectoryCommand command;
  *command.mutable_fence_locks() = locks;
  WICK_TRY(names_.commit_fence(std::move(command)));
  return proto::Nothing();
}

Result<stored::DirectoryCounters> PeerService::read_counters(Call& /*call*/,
                                                             const proto::Nothing& /*request*/) {
  return latest_counters(names_);
}

Result<proto::Directories> PeerService::read_parents(Call& /*call*/, const proto::Directories& request) {
  return directory::read_parents(names_, request);
}

Result<proto::Nothing> PeerService::erase_handovers(Call& /*call*/, const proto::Handovers& handovers) {
  WICK_TRY(directory::erase_handovers(names_, handovers));
  return proto::Nothing();
}

Result<proto::Nothing> PeerService::forget_removed(Call& /*call*/, const proto::RemovedDirectory& request) {
  // The bound is taken first, since the directory may be restored and used right after it has been inspected.
  proto::ForgetRequest rest;
  rest.set_through(WICK_TRY(names_.group().latest_index()));
  const proto::Inspection found = WICK_TRY(names_.inspect(request.object()));
  if (found.exists() || (found.has_directory() && found.directory().version() != request.version()))
    return proto::Nothing();
  for (; !rest.done(); names_.loop().yield()) rest = WICK_TRY(forget_page(names_, request.object(), rest));
  return proto::Nothing();
}

}  // namespace wick::directory
