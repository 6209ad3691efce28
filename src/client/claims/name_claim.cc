#include "client/claims/name_claim.h"

#include "client/names/name_calls.h"
#include "protocol/safety_times.h"

namespace wick {

Result<void> claim_name(const Client& client, Claim& claim, const Capability& directory,
                        const std::string& name, std::optional<uint64_t> if_version,
                        proto::ClaimTerms::Purpose purpose) {
  proto::ClaimTerms terms;
  terms.set_purpose(purpose);
  return claim_name(client, claim, directory, name, if_version, terms);
}

Result<void> claim_name(const Client& client, Claim& claim, const Capability& directory,
                        const std::string& name, std::optional<uint64_t> if_version,
                        const proto::ClaimTerms& terms,
                        google::protobuf::RepeatedPtrField<std::string>* spares) {
  proto::ChangeRequest request;
  proto::NameEdit& edit = *request.add_edits();
  edit.set_name(name);
  edit.mutable_claim_name();
  if (if_version) edit.set_if_version(*if_version);
  *edit.mutable_claim() = claim.terms();
  edit.mutable_claim()->MergeFrom(terms);
  claim.asked_of(group_of(directory.object));
  const Instant asked = client.session.loop().now();
  TouchedName touched{.directory = directory, .name = name, .is_guess = terms.is_guess()};
  const Result<void> taken = name_calls::send_past_gate(
      client, {&touched, 1}, [&](const proto::ChangeOrigin& origin) -> Result<void> {
        *request.mutable_origin() = origin;
        proto::Changed changed = WICK_TRY(
            proto::DirectoryStub(client.session.kernel()).change(directory, request, {client.deadline()}));
        if (spares != nullptr) *spares = std::move(*changed.mutable_spares());
        return {};
      });
  // Its end may have come first, and its release may have overtaken the call.
  claim.asked_of(group_of(directory.object));
  if (taken) claim.granted(asked, kClaimSilence);
  if (!taken && taken.error().code != Code::outcome_unknown) claim.ended();
  return taken;
}

}  // namespace wick
