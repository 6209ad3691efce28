#include "servers/storage/scrubber_service.h"

#include "servers/common/pass_check.h"

namespace wick::files {
namespace {

// A request that has been forgotten only starts another pass.
constexpr size_t kMostRequests = 64;

}  // namespace

Result<void> Scrubber::verify(Call& call) {
  if (context_.keys.require_server(call.capability)) return {};
  return check_pass(context_, call.capability, ObjectKind::admin_pass, kWrite);
}

Result<proto::ScrubState> Scrubber::scrub(Call& /*call*/, const proto::ScrubRequest& request) {
  if (std::ranges::count(requests_, request.id(), &Request::id) == 0) {
    if (requests_.size() == kMostRequests) requests_.pop_front();
    requests_.push_back({request.id(), repairer_.request_scrub()});
  }
  proto::ScrubState state;
  state.set_done(repairer_.has_scrubbed(std::ranges::find(requests_, request.id(), &Request::id)->pass));
  state.set_mending(repairer_.unmended() - repairer_.unmendable());
  state.set_unmendable(repairer_.unmendable());
  return state;
}

Result<proto::CopyState> Scrubber::examine(Call& call, const proto::CopyQuery& query) {
  WICK_TRY(context_.keys.require_server(call.capability));
  // The caller has many more to ask about, so it is not kept waiting.
  if (!holdings_.shelves().is_settled()) return fail(Code::unavailable);
  const BlobId blob = WICK_TRY(fixed_field<BlobId>(query.blob()));
  const bool sealed = WICK_TRY(holdings_.is_sealed(blob));
  proto::CopyState copy;
  if (repairer_.is_damaged(blob)) copy.set_state(proto::CopyState::DAMAGED);
  if (!sealed || repairer_.is_unmendable(blob)) copy.set_state(proto::CopyState::LACKING);
  if (!sealed && holdings_.shelves().has_absentees()) copy.set_state(proto::CopyState::AWAY);
  return copy;
}

}  // namespace wick::files
