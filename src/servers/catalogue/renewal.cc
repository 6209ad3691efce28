#include "servers/catalogue/renewal.h"

#include "client/locate/locator.h"
#include "servers/catalogue/catalogue_keys.h"
#include "servers/catalogue/departures.h"
#include "servers/catalogue/file_table.h"
#include "servers/storage/records.wick.h"
#include "servers/storage/usage_survey.h"

namespace wick::files {
namespace {

constexpr Duration kTakeTime = 15s;
constexpr Duration kTakeTimePerByte = 500ns;
constexpr Duration kSilentTakerTime = 2s;
constexpr int kMovesInACommit = 128;

// A large file has a long deadline, which must not be waited out if the server dies. It moves on while the
// server is fetching bytes, since this file's may be waiting behind those.
Result<void> call_about_copy(ServerContext& context, const proto::ServerRecord& server, uint64_t size,
                             const std::function<Result<void>(const Via&)>& body) {
  Loop& loop = context.loop();
  const Port port = WICK_TRY(Port::from_wire(server.port()));
  Instant deadline = loop.now() + kTakeTime + static_cast<int64_t>(size) * kTakeTimePerByte;
  Result<void> result;
  Threads call(loop);
  call.spawn([&] { result = body({kNever, port}); });
  while (!call.join(std::min(deadline, loop.now() + kSilentTakerTime))) {
    if (context.replicas.silence(server.id()) > kTakeTime / 3) return fail(Code::unavailable);
    if (loop.now() < deadline) continue;
    const proto::DiskUsage usage =
        WICK_TRY(proto::CopiesStub(context.kernel())
                     .usage(context.keys.server_pass(), {}, {loop.now() + kTakeTime / 3, port}));
    if (!usage.is_fetching())
      return fail(Code::timeout, "a server did not make its copy of the file in time");
    deadline = loop.now() + kTakeTime;
  }
  return result;
}

Result<proto::CopyMove> move_of(uint64_t file, const proto::FileRecord& record) {
  proto::CopyMove move;
  move.set_file(file);
  move.set_blob(std::string(view_of(WICK_TRY(Content::parse(record.content())).blob)));
  return move;
}

// Whether the receipt is from an earlier run of its server, or was stamped before the server had set its
// clock past that run's horizon.
Result<bool> is_outdated(Group& group, const proto::Receipt& receipt) {
  return group.query([&](View& view) -> Result<bool> {
    const uint64_t run = run_of(view, receipt.server());
    return (run != 0 && run != receipt.run()) ||
           receipt.stamp() < number_at(view, inherited_horizon_key(receipt.server()));
  });
}

// The server that takes the copy may have started so recently that the group does not know its present run
// yet.
Result<proto::Receipt> current_receipt(ServerContext& context, Group& group,
                                       const proto::ServerRecord& server, const proto::FileRecord& record) {
  const uint64_t known =
      WICK_TRY(group.query([&](View& view) -> Result<uint64_t> { return run_of(view, server.id()); }));
  proto::Receipt receipt = WICK_TRY(request_copy(context, server, 0, record, Need::ordinary)).to();
  if (receipt.run() == known) return receipt;
  proto::CatalogueCommand command;
  command.mutable_start_run()->set_server(server.id());
  command.mutable_start_run()->set_run(receipt.run());
  command.mutable_start_run()->set_after(known);
  WICK_TRY(commit_to_catalogue(group, command));
  return receipt;
}

// Gets a new receipt from the same holder if it can give one, and otherwise from any server but the other
// holder.
Result<proto::Receipt> replacement(ServerContext& context, Group& group, const proto::Departures& departures,
                                   const proto::UploadProof& proof, int index) {
  const Content content{.blob = WICK_TRY(fixed_field<BlobId>(proof.blob())),
                        .root = WICK_TRY(fixed_field<Hash>(proof.root())),
                        .places = {proof.receipts(index).server(), proof.receipts(1 - index).server()}};
  proto::FileRecord record;
  record.set_size(proof.size());
  record.set_content(content.wire());
  const auto map = context.session.locator().known();
  const auto absent = [&](ServerId server) { return is_absent(context, *map, server); };
  std::vector<proto::ServerRecord> takers(map->servers().begin(), map->servers().end());
  std::ranges::partition(takers, [&](const auto& server) { return server.id() == content.places[0]; });
  Result<proto::Receipt> taken = fail(Code::unavailable);
  for (const proto::ServerRecord& server : takers) {
    if (server.id() == content.places[1] || is_departing(departures, server.id()) || absent(server.id()))
      continue;
    taken = current_receipt(context, group, server, record);
    if (taken) return taken;
  }
  if (taken.error().code == Code::no_space) return taken;
  const auto may_return = [&](ServerId server) {
    return absent(server) && !is_departing(departures, server);
  };
  if (taken.error().code != Code::corrupt || std::ranges::any_of(content.places, may_return))
    return fail(Code::busy, "a server that holds the upload is not answering");
  return fail(Code::corrupt, "the upload was lost before it was committed; save the file again");
}

}  // namespace

Result<proto::CopyMove> request_copy(ServerContext& context, const proto::ServerRecord& to, uint64_t file,
                                     const proto::FileRecord& record, Need need, std::string_view lender) {
  proto::TakeRequest request;
  *request.mutable_file() = record;
  request.set_is_third(need == Need::third_copy);
  request.set_lender(std::string(lender));
  proto::CopyMove move = WICK_TRY(move_of(file, record));
  WICK_TRY(call_about_copy(context, to, record.size(), [&](const Via& via) -> Result<void> {
    *move.mutable_to() =
        WICK_TRY(proto::CopiesStub(context.kernel()).take(context.keys.server_pass(), request, via));
    return {};
  }));
  move.mutable_to()->clear_signature();
  return move;
}

std::vector<uint64_t> commit_moves(Group& group, const proto::CopyMoves& all) {
  std::vector<uint64_t> refused;
  for (int first = 0; first < all.moves_size(); first += kMovesInACommit) {
    proto::CatalogueCommand command;
    command.mutable_moves()->mutable_moves()->Add(
        all.moves().begin() + first,
        all.moves().begin() + std::min(first + kMovesInACommit, all.moves_size()));
    const auto failed = commit_to_catalogue<proto::CopyMoves>(group, command).value_or(command.moves());
    for (const proto::CopyMove& move : failed.moves()) refused.push_back(move.file());
  }
  return refused;
}

Result<void> change_holder(ServerContext& context, Group& group, uint64_t file,
                           const proto::FileRecord& record, ServerId from, const proto::ServerRecord& to,
                           Need need) {
  proto::CatalogueCommand command;
  *command.mutable_move() = WICK_TRY(request_copy(context, to, file, record, need));
  command.mutable_move()->set_from(from);
  WICK_TRY(commit_to_catalogue(group, command));
  return {};
}

Result<proto::CopyMove> plan_drop(ServerContext& context, uint64_t file, const proto::FileRecord& record,
                                  ServerId from) {
  const Places kept = without(WICK_TRY(Content::parse(record.content())).places, from);
  const auto map = context.session.locator().known();
  if (kept.size() < kCopies) return fail(Code::unavailable);
  WICK_TRY(parallel_for(context.loop(), kept.size(), kept.size(), [&](size_t index) -> Result<void> {
    const proto::ServerRecord* holder = find_server(*map, kept[index]);
    if (holder == nullptr || is_absent(context, *map, kept[index])) return fail(Code::unavailable);
    return call_about_copy(context, *holder, record.size(), [&](const Via& via) -> Result<void> {
      WICK_TRY(proto::CopiesStub(context.kernel()).check(context.keys.server_pass(), record, via));
      return {};
    });
  }));
  proto::CopyMove drop = WICK_TRY(move_of(file, record));
  drop.set_from(from);
  drop.mutable_kept()->Add(kept.begin(), kept.end());
  return drop;
}

Result<void> renew_receipts(ServerContext& context, Group& group, proto::UploadProof& proof) {
  const proto::Departures departures =
      WICK_TRY(learn_departures(group, departures_in(*context.session.locator().known())));
  for (int index = 0; index < proof.receipts_size(); ++index) {
    const proto::Receipt& receipt = proof.receipts(index);
    if (!is_departing(departures, receipt.server()) && !WICK_TRY(is_outdated(group, receipt))) continue;
    *proof.mutable_receipts(index) = WICK_TRY(replacement(context, group, departures, proof, index));
    if (WICK_TRY(is_outdated(group, proof.receipts(index))))
      return fail(Code::busy, "a server that holds the upload is still starting");
    ++context.loop().counter("file_receipts_renewed_total");
  }
  return {};
}

}  // namespace wick::files
