// Claims on single names, other than reservations and pending versions. `ClaimTerms` has their purposes.
#pragma once

#include <optional>
#include <string>

#include "client/claims/claim.h"

namespace wick {

// Asks the servers for the claim, on that name. Blocks.
Result<void> claim_name(const Client& client, Claim& claim, const Capability& directory,
                        const std::string& name, std::optional<uint64_t> if_version,
                        proto::ClaimTerms::Purpose purpose = proto::ClaimTerms::CHANGE);
// The same with further terms. `spares` gets the capabilities of any spare numbers that are granted.
Result<void> claim_name(const Client& client, Claim& claim, const Capability& directory,
                        const std::string& name, std::optional<uint64_t> if_version,
                        const proto::ClaimTerms& terms,
                        google::protobuf::RepeatedPtrField<std::string>* spares = nullptr);

}  // namespace wick
