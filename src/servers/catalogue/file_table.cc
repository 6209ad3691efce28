#include "servers/catalogue/file_table.h"

#include "platform/encoding.h"
#include "protocol/gates.h"
#include "protocol/record.h"
#include "replica/skipped_numbers.h"
#include "servers/catalogue/catalogue_keys.h"
#include "servers/catalogue/debts.h"
#include "servers/catalogue/departures.h"
#include "servers/catalogue/reclaimer.h"
#include "servers/catalogue/recount.h"
#include "servers/catalogue/salvage.h"
#include "servers/common/authors.h"
#include "servers/common/callers.h"
#include "servers/common/fences.h"
#include "servers/common/first_generation.h"

namespace wick::files {
namespace {

// A file may have any number of references, so only this many are erased with it. The others go one by one,
// as their names do.
constexpr size_t kMostKeysErased = 1024;

void write_record(Transaction& transaction, uint64_t file, const proto::FileRecord& record) {
  transaction.put(record_key(file), record.SerializeAsString());
}

Result<void> require_fresh(View& view, const proto::Receipt& receipt) {
  if (is_departing(read_departures(view), receipt.server()))
    return fail(Code::busy, "a server that holds the upload is leaving the cluster");
  if (const uint64_t run = run_of(view, receipt.server()); run != 0 && run != receipt.run())
    return fail(Code::busy, "a server that holds the upload has restarted");
  if (receipt.stamp() >= number_at(view, horizon_key(receipt.server()))) return {};
  return fail(Code::timeout, "the upload was not committed in time; save the file again");
}

// Enters the file's copies in its servers' lists, or takes them out. A carried file is counted only in the
// totals.
void list_places(Transaction& transaction, uint64_t file, const proto::FileRecord& record, bool present) {
  if (record.size() == 0) return;
  const Content content = Content::parse(record.content()).value();
  for (const ServerId server : content.places) {
    if (record.carried()) break;
    const std::string key = copy_key(server, content.blob, file);
    present ? transaction.put(key, "") : transaction.erase(key);
  }
  Places sorted = content.places;
  std::ranges::sort(sorted);
  std::string key = "s";
  for (const ServerId server : sorted) append_big_endian(key, server);
  auto total = parse_record<proto::HolderTotal>(transaction.get(key).value_or(""));
  total.set_first(sorted[0]);
  total.set_second(sorted[1]);
  if (sorted.size() > kCopies) total.set_third(sorted[2]);
  total.set_files(present ? total.files() + 1 : total.files() - 1);
  total.set_bytes(present ? total.bytes() + record.size() : total.bytes() - record.size());
  total.files() > 0 ? transaction.put(key, total.SerializeAsString()) : transaction.erase(key);
}

void orphan(Transaction& transaction, uint64_t file, proto::FileRecord& record) {
  record.set_orphaned_at(transaction.index());
  transaction.put(orphan_key(transaction.index(), file), "");
}

void spare(Transaction& transaction, uint64_t file, proto::FileRecord& record) {
  if (record.orphaned_at() != 0) transaction.erase(orphan_key(record.orphaned_at(), file));
  record.set_orphaned_at(0);
}

void attach(Transaction& transaction, uint64_t file, proto::FileRecord& record, Reference reference) {
  if (is_first(file, reference)) {
    record.set_first_reference(true);
  } else {
    transaction.put(reference_key(file, reference), "");
    record.set_other_references(record.other_references() + 1);
  }
  spare(transaction, file, record);
}

Result<void> restart_grace(Transaction& transaction, uint64_t file) {
  transaction.observe({file});
  proto::FileRecord record = WICK_TRY(read_record(transaction, file));
  if (record.orphaned_at() == 0) return {};
  spare(transaction, file, record);
  orphan(transaction, file, record);
  write_record(transaction, file, record);
  return {};
}

// A late copy of a payment must not bring back a reference that has been dropped since.
void take_payment(Transaction& transaction, const proto::Debts& payment) {
  const std::string key = payments_key(payment.debtor());
  const uint64_t taken = number_at(transaction, key);
  for (const auto& debt : payment.debts()) {
    if (debt.index() <= taken) continue;
    Result<proto::FileRecord> record = read_record(transaction, debt.file());
    if (!record || record->bare()) continue;
    attach(transaction, debt.file(), *record, {group_of(debt.file()), debt.number()});
    write_record(transaction, debt.file(), *record);
  }
  if (!payment.debts().empty())
    transaction.put(key, big_endian(std::max(taken, payment.debts().rbegin()->index())));
}

void count_if_loose(Transaction& transaction, const proto::FileRecord& record, bool present) {
  if (!record.bare() || record.owner() == 0) return;
  const std::string key = std::string(kLooseKeys) + big_endian(record.owner());
  const std::string sums = transaction.get(key).value_or(std::string(2 * sizeof(uint64_t), '\0'));
  const uint64_t sign = present ? 1 : UINT64_MAX;
  transaction.put(key, big_endian(get_big_endian<uint64_t>(sums.data()) + sign * record.size()) +
                           big_endian(get_big_endian<uint64_t>(&sums[sizeof(uint64_t)]) + sign));
}

void remove_file(Transaction& transaction, DroppedCopies& dropped, uint64_t file,
                 const proto::FileRecord& record) {
  std::vector<std::string> keys{record_key(file)};
  if (record.orphaned_at() != 0) keys.push_back(orphan_key(record.orphaned_at(), file));
  if (record.carried()) keys.push_back(carried_key(file));
  if (record.other_references() > 0) {
    transaction.scan(references_key(file), references_key(file + 1),
                     [&](std::string_view key, std::string_view) {
                       keys.emplace_back(key);
                       return keys.size() < kMostKeysErased;
                     });
  }
  for (const std::string& key : keys) transaction.erase(key);
  count_if_loose(transaction, record, false);
  list_places(transaction, file, record, false);
  if (record.size() == 0) return;
  const Content content = Content::parse(record.content()).value();
  for (const ServerId server : content.places) dropped.note(transaction, server, content.blob);
}

Result<proto::FileRecord> record_at(View& view, const proto::FileAtGeneration& command) {
  proto::FileRecord record = WICK_TRY(read_record(view, command.file()));
  if (record.generation() != command.generation())
    return fail(Code::bad_capability, "the capability has been revoked");
  if (has_ended(view, GrantId{command.grant()})) return grant_has_ended();
  return record;
}

Result<void> keep(Transaction& transaction, const proto::FileAtGeneration& command) {
  proto::FileRecord record = WICK_TRY(record_at(transaction, command));
  if (!record.bare()) {
    record.set_bare(true);
    count_if_loose(transaction, record, true);
  }
  spare(transaction, command.file(), record);
  write_record(transaction, command.file(), record);
  return {};
}

// A command names its file by number. If a fault had ever made members number their files differently, it
// would give this file another's holders, and its own would erase their copies.
bool is_for_another_blob(const std::string& named, const Content& content) {
  return !named.empty() && named != view_of(content.blob);
}

// Nothing if the move was planned for other holders than these.
std::optional<Places> places_after(Places places, const proto::CopyMove& move) {
  if (!move.has_to()) {
    Places kept = without(places, move.from());
    if (kept.size() < kCopies || !std::ranges::equal(kept, move.kept())) return std::nullopt;
    return kept;
  }
  if (std::ranges::count(places, move.to().server()) > 0) return std::nullopt;
  if (move.from() == 0 && places.size() < kMostCopies) places.push_back(0);
  const auto place = std::ranges::find(places, move.from());
  if (place == places.end()) return std::nullopt;
  *place = move.to().server();
  return places;
}

Result<void> move_copy(Transaction& transaction, DroppedCopies& dropped, const proto::CopyMove& move) {
  proto::FileRecord record = WICK_TRY(read_record(transaction, move.file()));
  Content content = WICK_TRY(Content::parse(record.content()));
  const std::optional<Places> places = places_after(content.places, move);
  if (is_for_another_blob(move.blob(), content) || !places)
    return fail(Code::version_conflict, "the file's copies have moved meanwhile");
  if (move.has_to()) WICK_TRY(require_fresh(transaction, move.to()));
  list_places(transaction, move.file(), record, false);
  content.places = *places;
  record.set_content(content.wire());
  list_places(transaction, move.file(), record, true);
  write_record(transaction, move.file(), record);
  if (move.from() != 0) dropped.note(transaction, move.from(), content.blob);
  return {};
}

void settle(Transaction& transaction, const proto::Settlement::File& settled) {
  Result<proto::FileRecord> record = read_record(transaction, settled.file());
  const auto is_fresh = [&](const proto::Receipt& receipt) {
    return require_fresh(transaction, receipt).has_value();
  };
  if (!record || !record->carried() || !std::ranges::all_of(settled.receipts(), is_fresh)) return;
  Content content = Content::parse(record->content()).value();
  if (is_for_another_blob(settled.blob(), content)) return;
  list_places(transaction, settled.file(), *record, false);
  content.places = {settled.receipts(0).server(), settled.receipts(1).server()};
  record->set_content(content.wire());
  record->set_carried(false);
  transaction.erase(carried_key(settled.file()));
  list_places(transaction, settled.file(), *record, true);
  write_record(transaction, settled.file(), *record);
}

void reclaim(Transaction& transaction, DroppedCopies& dropped, const proto::Reclaim& command) {
  record_grace(transaction, command);
  for (const uint64_t file : command.miscounted()) {
    Result<proto::FileRecord> record = read_record(transaction, file);
    if (!record) continue;
    record->set_miscounted(true);
    write_record(transaction, file, *record);
  }
  if (command.recounted() != 0) record_recount(transaction, command.recounted());
  for (const proto::FoundReference& found : command.found()) {
    const Reference reference{group_of(found.file()), found.number()};
    Result<proto::FileRecord> record = read_record(transaction, found.file());
    if (!record || has_reference(transaction, found.file(), *record, reference)) continue;
    attach(transaction, found.file(), *record, reference);
    write_record(transaction, found.file(), *record);
  }
  for (const uint64_t file : command.files()) {
    const auto record = read_record(transaction, file);
    if (record && record->orphaned_at() != 0 && record->orphaned_at() <= command.orphaned_by()) {
      remove_file(transaction, dropped, file, *record);
    }
  }
}

// It is doubted, so its other references are found before it is reclaimed.
void reinstate(Transaction& transaction, const proto::NamedFile& named) {
  if (read_record(transaction, named.file()) || transaction.get(reinstated_key(named.file()))) return;
  transaction.put(reinstated_key(named.file()), "");
  proto::FileRecord record;
  record.set_size(named.size());
  record.set_content(named.content());
  record.set_generation(named.generation());
  attach(transaction, named.file(), record, {group_of(named.file()), named.reference()});
  list_places(transaction, named.file(), record, true);
  write_record(transaction, named.file(), record);
  transaction.invalidate({named.file()});
}

Reference reference_in(const proto::FileReference& message) {
  return {static_cast<GroupId>(message.group()), message.number()};
}

}  // namespace

Result<File> FileTable::create(Transaction& transaction, const proto::UploadProof& proof,
                               std::optional<Reference> reference, uint64_t owner) const {
  const bool carried = !proof.carried_bytes().empty();
  for (const proto::Receipt& receipt : proof.receipts()) {
    if (!carried) WICK_TRY(require_fresh(transaction, receipt));
  }
  const uint64_t sequence = number_at(transaction, kSequenceKey) + 1;
  const uint64_t file = object_number(group_, ObjectKind::file, sequence + skipped_numbers(transaction));
  proto::FileRecord record;
  record.set_size(proof.size());
  record.set_base(proof.base());
  if (!proof.provisional() || is_open(Gate::generations_of_logs, transaction.version()))
    record.set_generation(first_generation(transaction));
  if (proof.size() > 0) {
    Content content{.blob = WICK_TRY(fixed_field<BlobId>(proof.blob())),
                    .root = WICK_TRY(fixed_field<Hash>(proof.root())),
                    .places = {proof.receipts(0).server(), proof.receipts(1).server()}};
    content.tag = signer_.tag(content.blob, file);
    record.set_content(content.wire());
  }
  note_numbers_given_up(transaction);
  transaction.put(kSequenceKey, big_endian(sequence));
  if (carried) transaction.put(carried_key(file), proof.SerializeAsString());
  record.set_carried(carried);
  record.set_bare(!reference && !proof.provisional());
  record.set_owner(owner);
  count_if_loose(transaction, record, true);
  if (proof.provisional()) orphan(transaction, file, record);
  if (reference) attach(transaction, file, record, *reference);
  list_places(transaction, file, record, true);
  write_record(transaction, file, record);
  return File{keys_.make(file, record.generation()), record.size(), record.content()};
}

Result<File> FileTable::add_reference(Transaction& transaction, const Capability& file,
                                      Reference reference) const {
  if (file.port != keys_.group_key(group_).port)
    return fail(Code::bad_capability, "the capability is not for a file");
  transaction.observe({file.object});
  proto::FileRecord record = WICK_TRY(read_record(transaction, file.object));
  WICK_TRY(keys_.mint().verify(file, record.generation()));
  if (!has_reference(transaction, file.object, record, reference))
    attach(transaction, file.object, record, reference);
  write_record(transaction, file.object, record);
  return File{file, record.size(), record.content()};
}

void FileTable::drop_reference(Transaction& transaction, uint64_t file, Reference reference) {
  Result<proto::FileRecord> record = read_record(transaction, file);
  if (!record) return transaction.erase(reference_key(file, reference));
  if (!has_reference(transaction, file, *record, reference)) return;
  if (is_first(file, reference)) {
    record->set_first_reference(false);
  } else {
    transaction.erase(reference_key(file, reference));
    record->set_other_references(record->other_references() - 1);
  }
  if (!record->bare() && !record->first_reference() && record->other_references() == 0) {
    orphan(transaction, file, *record);
  }
  write_record(transaction, file, *record);
}

Result<uint64_t> FileTable::raise_generation(Transaction& transaction, uint64_t file, uint64_t skipped,
                                             bool by_name) {
  proto::FileRecord record = WICK_TRY(read_record(transaction, file));
  record.set_generation(next_generation(record.generation(), skipped));
  record.set_revoked_by_name(by_name);
  write_record(transaction, file, record);
  transaction.invalidate({file});
  return record.generation();
}

Result<std::string> FileTable::revoke(Transaction& transaction,
                                      const proto::FileAtGeneration& command) const {
  transaction.observe({command.file()});
  WICK_TRY(record_at(transaction, command));
  const uint64_t generation =
      WICK_TRY(raise_generation(transaction, command.file(), command.skipped(), false));
  proto::Granted granted;
  granted.set_capability(
      keys_.make(command.file(), generation, command.rights(), GrantId{command.grant()}).wire());
  return granted.SerializeAsString();
}

Result<std::string> FileTable::apply(Transaction& transaction, std::string_view bytes) {
  using Command = proto::CatalogueCommand;
  const auto command = parse_record<Command>(bytes);
  if (command.format() > kCatalogueFormat)
    panic("the catalogue was written by a later release of Wick; upgrade this server");
  WICK_TRY(check_fences(transaction, command.fences()));
  if (command.has_create() || command.has_keep() || command.has_destroy()) loose_files.on_change();
  switch (command.command_case()) {
    case Command::kCreate:
      return describe(WICK_TRY(create(transaction, command.create(), std::nullopt, command.owner())))
          .SerializeAsString();
    case Command::kRevoke: {
      std::string reply = WICK_TRY(revoke(transaction, command.revoke()));
      if (command.has_by()) record_revocation(transaction, command.revoke().file(), command.by(), false);
      return reply;
    }
    case Command::kDestroy:
      transaction.observe({command.destroy().file()});
      remove_file(transaction, dropped_, command.destroy().file(),
                  WICK_TRY(record_at(transaction, command.destroy())));
      transaction.invalidate({command.destroy().file()});
      if (command.has_by()) record_revocation(transaction, command.destroy().file(), command.by(), true);
      return "";
    case Command::kDropReference:
      drop_reference(transaction, command.drop_reference().file(), reference_in(command.drop_reference()));
      return "";
    case Command::kRaiseHorizon: {
      const std::string key = horizon_key(command.raise_horizon().server());
      transaction.put(key,
                      big_endian(std::max(number_at(transaction, key), command.raise_horizon().stamp())));
      return "";
    }
    case Command::kKeep:
      WICK_TRY(keep(transaction, command.keep()));
      return "";
    case Command::kMove:
      WICK_TRY(move_copy(transaction, dropped_, command.move()));
      return "";
    case Command::kMoves: {
      proto::CopyMoves refused;
      for (const proto::CopyMove& move : command.moves().moves()) {
        if (!move_copy(transaction, dropped_, move)) refused.add_moves()->set_file(move.file());
      }
      return refused.SerializeAsString();
    }
    case Command::kReclaim:
      reclaim(transaction, dropped_, command.reclaim());
      return "";
    case Command::kSettle:
      for (const auto& settled : command.settle().files()) settle(transaction, settled);
      return "";
    case Command::kStartRun:
      if (const proto::NewRun& run = command.start_run(); run.after() == run_of(transaction, run.server())) {
        transaction.put(run_key(run.server()), big_endian(run.run()));
        transaction.put(inherited_horizon_key(run.server()),
                        big_endian(number_at(transaction, horizon_key(run.server()))));
      }
      return "";
    case Command::kRestartGrace:
      WICK_TRY(restart_grace(transaction, command.restart_grace()));
      return "";
    case Command::kPayment:
      take_payment(transaction, command.payment());
      return "";
    case Command::kPaid:
      erase_debts(transaction, command.paid());
      return "";
    case Command::kDepartures:
      record_departures(transaction, command.departures());
      return "";
    case Command::kDoubt:
      record_doubt(transaction, command.doubt());
      return "";
    case Command::kReinstate:
      reinstate(transaction, command.reinstate());
      return "";
    case Command::kSalvaged:
      transaction.put(kSalvagedKey, command.salvaged().SerializeAsString());
      return "";
    case Command::kCallIn:
      note_calling_in(transaction, command.call_in());
      return "";
    case Command::COMMAND_NOT_SET:
      break;
  }
  panic("the log has a catalogue command from a later release");
}

}  // namespace wick::files
