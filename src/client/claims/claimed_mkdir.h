// Makes a directory, and takes a claim on it in the same commit.
#pragma once

#include "client/claims/claim.h"
#include "wick/names.h"

namespace wick {

struct ClaimedMkdir {
  Entry entry;
  google::protobuf::RepeatedPtrField<std::string> spares;
};

// The target is a directory and one name, and the terms are the claim's. Blocks.
Result<ClaimedMkdir> mkdir_with_claim(const Client& client, const Target& target,
                                      NameChange::MakeDirectory how, uint32_t mode, Claim& claim,
                                      const proto::ClaimTerms& terms);

}  // namespace wick
