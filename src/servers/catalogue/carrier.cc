#include "servers/catalogue/carrier.h"

#include "client/files/staging.h"
#include "client/locate/locator.h"
#include "servers/catalogue/file_table.h"
#include "servers/catalogue/renewal.h"

namespace wick::files {
namespace {

constexpr size_t kMaxCarried = 512;
// These limit the carried files that one group has not yet delivered to their holders.
constexpr size_t kLoneFiles = 4;
constexpr Duration kBurstEvery = 40ms;
constexpr Duration kSettleEvery = 100ms;
constexpr Duration kIdleCheckEvery = 10s;
constexpr Duration kDeliveryTime = 5s;
// The survey is seconds old, so a server counts as having room only if it has plenty.
constexpr uint64_t kAmpleRoom = 256 << 20;

}  // namespace

Carrier::Carrier(ServerContext& context, Group& group, UsageSurvey& survey)
    : context_(context),
      loop_(context.loop()),
      group_(group),
      survey_(survey),
      signer_(context.keys),
      admitted_(loop_),
      threads_(loop_) {}

// The result has no signatures, and nothing else that the caller may have added.
Result<proto::UploadProof> Carrier::check_receipts(const proto::UploadProof& proof) const {
  const BlobSummary blob{WICK_TRY(fixed_field<BlobId>(proof.blob())), proof.size(),
                         WICK_TRY(fixed_field<Hash>(proof.root()))};
  const auto is_genuine = [&](const proto::Receipt& receipt) { return signer_.is_genuine(blob, receipt); };
  if (proof.receipts_size() != kCopies || proof.receipts(0).server() == proof.receipts(1).server() ||
      !std::ranges::all_of(proof.receipts(), is_genuine)) {
    return fail(Code::invalid, "the upload lacks receipts from two servers");
  }
  proto::UploadProof checked;
  checked.set_size(proof.size());
  checked.set_blob(proof.blob());
  checked.set_root(proof.root());
  checked.set_base(proof.base());
  for (const proto::Receipt& receipt : proof.receipts()) {
    proto::Receipt& kept = *checked.add_receipts();
    kept.set_server(receipt.server());
    kept.set_run(receipt.run());
    kept.set_stamp(receipt.stamp());
  }
  return checked;
}

std::optional<Places> Carrier::choose_places() {
  // Until they are delivered, the bytes are only in the group's log, which must therefore be on two disks.
  const auto is_another = [&](ServerId member) {
    return member != context_.self && context_.replicas.has_heard(member);
  };
  if (std::ranges::none_of(context_.replicas.status(group_.id()).members, is_another)) return std::nullopt;
  // They must not use up the room that the log keeps for removals. The survey learns of that too late.
  if (!group_.require_room()) return std::nullopt;
  const auto map = context_.session.locator().known();
  std::vector<const proto::ServerRecord*> roomy;
  for (const proto::ServerRecord& server : map->servers()) {
    const bool usable =
        server.state() == proto::ServerRecord::ACTIVE && !is_absent(context_, *map, server.id());
    if (!usable || survey_.last_free(server.id()) < kAmpleRoom) continue;
    roomy.push_back(&server);
    std::swap(roomy.back(), roomy[loop_.random_below(roomy.size())]);
  }
  if (roomy.size() < kCopies) return std::nullopt;
  const auto apart = std::ranges::find_if(
      roomy, [&](const auto* server) { return server->machine() != roomy[0]->machine(); });
  return Places{roomy[0]->id(), (apart == roomy.end() ? roomy[1] : *apart)->id()};
}

Result<proto::UploadProof> Carrier::upload(const std::string& secret, const Bytes& bytes,
                                           const Places& places) {
  Staging staging({context_.session, {.file_pass = context_.keys.server_pass()}, kDeliveryTime}, secret,
                  places);
  const Chunk whole{sha256(bytes.view()), bytes};
  return check_receipts(WICK_TRY(staging.seal(bytes.size(), {}, {&whole, 1})));
}

Result<proto::UploadProof> Carrier::admit(const proto::UploadProof& proof, const Bytes& bulk) {
  if (bulk.empty()) {
    if (proof.size() == 0) return proto::UploadProof();
    proto::UploadProof checked = WICK_TRY(check_receipts(proof));
    WICK_TRY(renew_receipts(context_, group_, checked));
    return checked;
  }
  if (bulk.size() != proof.size() || bulk.size() > kMaxCarriedSize) {
    return fail(Code::invalid, "the upload's bytes do not fit its proof");
  }
  const std::string secret = Staging::new_secret(loop_);
  const std::optional<Places> places =
      deliveries_.size() < kMaxCarried && waiting_ < kMaxCarried ? choose_places() : std::nullopt;
  if (!places) {
    if (std::cmp_less(context_.session.locator().known()->servers_size(), kCopies)) {
      return fail(Code::no_space, "a file needs two servers; let another join, with `wick ticket`");
    }
    // The file is uploaded in the ordinary way instead, which also finds out whether there is room.
    ++loop_.counter("files_not_carried_total");
    return upload(secret, bulk, {});
  }
  proto::UploadProof carried;
  carried.set_size(bulk.size());
  carried.set_blob(std::string(view_of(blob_of(secret))));
  carried.set_root(std::string(view_of(sha256(bulk.view()))));
  for (const ServerId place : *places) carried.add_receipts()->set_server(place);
  carried.set_carried_secret(secret);
  carried.set_carried_bytes(std::string(bulk.view()));
  deliver_soon(carried);
  admitted_.notify_one();
  ++loop_.counter("files_carried_total");
  return carried;
}

void Carrier::deliver_soon(const proto::UploadProof& carried) {
  const auto delivery = deliveries_[carried.blob()] = std::make_shared<Delivery>(loop_.now());
  // A lone file goes at once, since it may be read next. A stream of them goes in bursts that share syncs, or
  // each delivery would compete with the next commit.
  const Instant now = delivery->started;
  const Instant when =
      deliveries_.size() <= kLoneFiles ? now : now + kBurstEvery - now.time_since_epoch() % kBurstEvery;
  threads_.spawn([this, carried, delivery, when] {
    loop_.sleep_until(when);
    const Places places{carried.receipts(0).server(), carried.receipts(1).server()};
    auto done = upload(carried.carried_secret(), Bytes(carried.carried_bytes()), places);
    if (done) delivery->done = std::move(*done);
  });
}

// Returns how many carried files it found.
Result<size_t> Carrier::settle() {
  // An old delivery has failed, or was made for a commit that never came. If it is needed after all, it is
  // made again.
  std::erase_if(deliveries_,
                [&](const auto& entry) { return loop_.now() > entry.second->started + kDeliveryTime; });
  const auto carried = WICK_TRY(group_.query(
      [&](View& view) -> Result<CarriedFiles> { return carried_files(view, oldest_, kMaxCarried); }));
  if (!carried.empty()) oldest_ = carried.front().first;
  proto::CatalogueCommand command;
  for (const auto& [file, proof] : carried) {
    const auto delivery = deliveries_.find(proof.blob());
    if (delivery == deliveries_.end()) {
      deliver_soon(proof);
    } else if (delivery->second->done) {
      proto::Settlement::File& settled = *command.mutable_settle()->add_files();
      settled.set_file(file);
      settled.set_blob(proof.blob());
      *settled.mutable_receipts() = delivery->second->done->receipts();
      deliveries_.erase(delivery);
    }
  }
  waiting_ = carried.size() - command.settle().files_size();
  if (command.has_settle()) WICK_TRY(commit_to_catalogue(group_, command));
  return carried.size();
}

void Carrier::run() {
  while (true) {
    if (settle() == 0U && deliveries_.empty()) admitted_.wait(loop_.now() + kIdleCheckEvery);
    loop_.sleep_for(kSettleEvery);
  }
}

}  // namespace wick::files
