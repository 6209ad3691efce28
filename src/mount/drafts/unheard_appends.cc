#include "mount/drafts/unheard_appends.h"

#include "client/claims/claimant.h"
#include "protocol/claim_limits.h"
#include "protocol/directory.wick.h"

namespace wick::mount {

Result<std::optional<uint64_t>> UnheardAppends::added_through(const Client& client) const {
  proto::LookupRequest request;
  request.set_claimant(claimant_of(client));
  request.set_saver(saver);
  for (const Capability& directory : directories) {
    const proto::LookupReply reply = WICK_TRY(
        proto::DirectoryStub(client.session.kernel()).lookup(directory, request, {client.deadline()}));
    if (reply.last_save().number() == number) return reply.last_save().through();
  }
  if (client.session.loop().now() < since + kSavesRemembered) return std::nullopt;
  return fail(Code::io, "the servers no longer know whether its last lines were added");
}

UnheardAppends Savers::take() {
  if (idle_.empty()) idle_.push_back(random_claim_id(loop_));
  UnheardAppends save = {.saver = idle_.back(), .number = ++saves_, .since = loop_.now()};
  idle_.pop_back();
  return save;
}

}  // namespace wick::mount
