#include "servers/catalogue/catalogue_services.h"

#include "protocol/gates.h"
#include "protocol/safety_times.h"
#include "replica/skipped_numbers.h"
#include "servers/catalogue/departures.h"
#include "servers/catalogue/placer.h"
#include "servers/catalogue/third_copies.h"
#include "servers/common/authors.h"
#include "servers/common/callers.h"
#include "servers/common/fences.h"
#include "servers/common/pass_check.h"
#include "servers/common/silence.h"
#include "servers/storage/storage_services.h"

namespace wick::files {
namespace {

constexpr int kHoldsPerTurn = 256;

Result<proto::CatalogueCommand> command_by(const Call& call, const Group& group, Salvage& salvage) {
  proto::CatalogueCommand command;
  if (!call.message.body.empty() && is_open(Gate::fenced_removals, group.version())) {
    WICK_TRY(salvage.await_common_keys());
    *command.mutable_fences() = fences_of(WICK_TRY(origin_in(call)));
  }
  if (auto author = author_of(call)) *command.mutable_by() = *std::move(author);
  return command;
}

proto::FileAtGeneration subject_of(const Call& call) {
  proto::FileAtGeneration subject;
  subject.set_file(call.object());
  subject.set_generation(call.generation);
  subject.set_rights(call.capability.rights);
  subject.set_grant(std::to_underlying(call.capability.grant));
  return subject;
}

}  // namespace

FileObjects::FileObjects(ServerContext& context, Group& group, Reclaimer& reclaimer, Carrier& carrier,
                         Salvage& salvage, const LooseFiles& loose_files)
    : FileCatalogueService(context.keys.mint()),
      context_(context),
      group_(group),
      reclaimer_(reclaimer),
      carrier_(carrier),
      salvage_(salvage),
      loose_files_(loose_files) {}

Result<proto::FileRecord> FileObjects::record_of(uint64_t file) {
  return group_.query([&](View& view) {
    view.observe({file});
    return read_record(view, file);
  });
}

Result<uint64_t> FileObjects::generation(uint64_t object) { return WICK_TRY(record_of(object)).generation(); }

Result<void> FileObjects::verify(Call& call) {
  if (call.operation == kHoldCall) return {};
  if (call.operation == kCreateCall) {
    // By then a leader that is cut off has stepped down.
    return check_pass(context_, call.capability, ObjectKind::file_pass, kWrite);
  }
  if (call.capability.port == group_.port() && kind_of(call.object()) == ObjectKind::directory) {
    WICK_TRY(call.server->verify(call.capability));
    return fail(Code::is_directory, "that is a directory, not a file");
  }
  if (call.capability.port != group_.port()) return Service::verify(call);
  call.generation = WICK_TRY(generation(call.object()));
  return verify_capability(context_, call.capability, call.generation);
}

Result<proto::Info> FileObjects::info(Call& call) {
  call.allow_reuse();
  proto::Info info;
  info.set_kind("file");
  info.set_size(WICK_TRY(record_of(call.object())).size());
  return info;
}

Result<proto::Granted> FileObjects::revoke(Call& call) {
  proto::CatalogueCommand command = WICK_TRY(command_by(call, group_, salvage_));
  *command.mutable_revoke() = subject_of(call);
  command.mutable_revoke()->set_skipped(WICK_TRY(skipped_numbers(group_)));
  return commit_to_catalogue<proto::Granted>(group_, command, &call);
}

Result<proto::Nothing> FileObjects::destroy(Call& call) {
  proto::CatalogueCommand command = WICK_TRY(command_by(call, group_, salvage_));
  *command.mutable_destroy() = subject_of(call);
  return commit_to_catalogue(group_, command, &call);
}

Result<proto::FileDescription> FileObjects::create(Call& call, const proto::UploadProof& proof) {
  WICK_TRY(group_.require_room());
  WICK_TRY(salvage_.await_common_keys());
  const uint64_t owner = sequence_of(call.object());
  const bool is_log = proof.provisional() && call.pass && kind_of(call.pass->object) == ObjectKind::pool_pass;
  WICK_TRY(loose_files_.require_room(call, owner, is_log ? LooseFiles::Kind::log : LooseFiles::Kind::bare));
  proto::CatalogueCommand command;
  if (is_open(Gate::totals, group_.version())) command.set_owner(owner);
  *command.mutable_create() = WICK_TRY(busy_if_silent(carrier_.admit(proof, call.message.bulk)));
  command.mutable_create()->set_provisional(proof.provisional());
  return commit_to_catalogue<proto::FileDescription>(group_, command, &call);
}

Result<proto::KeptFile> FileObjects::keep(Call& call, const proto::Nothing& /*request*/) {
  proto::CatalogueCommand command;
  *command.mutable_keep() = subject_of(call);
  // A repeat need not wait for the disks again.
  if (const proto::FileRecord record = WICK_TRY(record_of(call.object()));
      !record.bare() || record.orphaned_at() != 0)
    WICK_TRY(commit_to_catalogue(group_, command));
  proto::KeptFile kept;
  kept.set_generation(call.generation);
  return kept;
}

Result<proto::FileDescription> FileObjects::open(Call& call, const proto::Nothing& /*request*/) {
  call.allow_reuse();
  return group_.query([&](View& view) -> Result<proto::FileDescription> {
    view.observe({call.object()});
    const proto::FileRecord record = WICK_TRY(read_record(view, call.object()));
    if (record.carried()) call.reply_bulk = carried_bytes(view, call.object());
    return describe({call.capability, record.size(), record.content()});
  });
}

Result<proto::Nothing> FileObjects::hold(Call& /*call*/, const proto::HoldRequest& request) {
  std::vector<uint64_t> orphans;
  for (int index = 0; index < request.capabilities_size(); ++index) {
    const Capability file = WICK_TRY(Capability::from_wire(request.capabilities(index)));
    const Result<proto::FileRecord> record = record_of(file.object);
    if (!record && record.error().code != Code::not_found) return fail(record.error());
    if (record && record->orphaned_at() != 0 && verify_capability(context_, file, record->generation()))
      orphans.push_back(file.object);
    if ((index + 1) % kHoldsPerTurn != 0) continue;
    WICK_TRY(reclaimer_.hold(std::exchange(orphans, {})));
    context_.loop().yield();
  }
  WICK_TRY(reclaimer_.hold(orphans));
  return proto::Nothing();
}

Result<proto::FileDescription> Ledger::claim(Call& /*call*/, const proto::FileReference& request) {
  const Capability file = WICK_TRY(Capability::from_wire(request.capability()));
  if (file.port != group_.port()) return fail(Code::bad_capability, "the capability is not for a file");
  const proto::FileRecord record = WICK_TRY(group_.query([&](View& view) {
    view.observe({file.object});
    return read_record(view, file.object);
  }));
  WICK_TRY(mint().verify(file, record.generation()));
  // The debts may have been called in already, without this new link. So an orphan's grace time starts again.
  if (record.orphaned_at() != 0) {
    proto::CatalogueCommand command;
    command.set_restart_grace(file.object);
    WICK_TRY(commit_to_catalogue(group_, command));
  }
  return files::describe(File{file, record.size(), record.content()});
}

Result<proto::Nothing> Ledger::pay(Call& /*call*/, const proto::Debts& request) {
  proto::CatalogueCommand command;
  *command.mutable_payment() = request;
  return commit_to_catalogue(group_, command);
}

Result<proto::Collected> Ledger::collect(Call& /*call*/, const proto::Collection& request) {
  if (request.has_creditor()) {
    proto::CatalogueCommand command;
    command.set_call_in(request.creditor());
    WICK_TRY(commit_to_catalogue(group_, command));
  }
  WICK_TRY(debts_.pay());
  return group_.query([](View& view) -> Result<proto::Collected> {
    proto::Collected collected;
    collected.set_skipped(skipped_numbers(view));
    return collected;
  });
}

Result<proto::Nothing> Ledger::tell_of_loss(Call& /*call*/, const proto::Collected& request) {
  WICK_TRY(salvage_.hear_of_loss(request.skipped()));
  return proto::Nothing();
}

Result<proto::Nothing> Ledger::start_run(Call& /*call*/, const proto::NewRun& request) {
  proto::CatalogueCommand command;
  *command.mutable_start_run() = request;
  return commit_to_catalogue(group_, command);
}

Result<proto::Nothing> Ledger::drop_reference(Call& /*call*/, const proto::FileReference& request) {
  proto::CatalogueCommand command;
  *command.mutable_drop_reference() = request;
  return commit_to_catalogue(group_, command);
}

Result<proto::Nothing> Ledger::raise_horizon(Call& /*call*/, const proto::Horizon& request) {
  proto::CatalogueCommand command;
  *command.mutable_raise_horizon() = request;
  return commit_to_catalogue(group_, command);
}

Result<proto::CopiesPage> Ledger::list_copies(Call& /*call*/, const proto::CopiesRequest& request) {
  return group_.query([&](View& view) -> Result<proto::CopiesPage> {
    return files::list_copies(view, request.server(), request.from(), kCopiesPerPage);
  });
}

Result<proto::CopiesPage> Ledger::find_copies(Call& /*call*/, const proto::CopiesRequest& request) {
  if (std::cmp_greater(request.blobs_size(), kCopiesPerPage))
    return fail(Code::too_large, "too many blobs in one call");
  return group_.query(
      [&](View& view) -> Result<proto::CopiesPage> { return files::find_copies(view, request); });
}

Result<proto::DroppedPage> Ledger::list_dropped(Call& /*call*/, const proto::DroppedRequest& request) {
  return group_.query([&](View& view) -> Result<proto::DroppedPage> { return dropped_.list(view, request); });
}

Result<proto::FileRecord> Ledger::describe(Call& /*call*/, const proto::FileReference& request) {
  return group_.query([&](View& view) { return read_record(view, request.file()); });
}

Result<proto::HolderTotals> Ledger::totals(Call& /*call*/, const proto::Departures& request) {
  WICK_TRY(learn_departures(group_, request));
  return group_.query([](View& view) -> Result<proto::HolderTotals> { return holder_totals(view); });
}

Result<proto::Surplus> Ledger::relieve(Call& /*call*/, const proto::Surplus& request) {
  return Placer(context_, group_, survey_).relieve(request);
}

Result<proto::Surplus> Ledger::drop_surplus(Call& /*call*/, const proto::Surplus& request) {
  proto::Surplus dropped;
  dropped.set_bytes(WICK_TRY(files::drop_surplus(context_, group_, request)));
  return dropped;
}

}  // namespace wick::files
