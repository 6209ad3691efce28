// A version of a name that is saved, but is named only together with others, wherever their directories are.
//
// Until then it hides nothing, nobody asks about it, and the servers never name it by themselves.
#pragma once

#include "client/claims/claim.h"
#include "wick/names.h"

namespace wick {

// Destroying it withdraws the version in the background.
class StagedVersion {
 public:
  // Sends nothing yet. The target is a directory and one name.
  StagedVersion(const Client& client, const Target& target);

  // Checks the options' conditions now. Call it once.
  Result<void> save(const Upload& upload, const NameOptions& options);
  // Names saved ones in one step. Gives the entries, without versions.
  static Result<std::vector<Entry>> publish_together(
      std::span<const std::unique_ptr<StagedVersion>> versions);

 private:
  Client client_;
  Capability directory_;
  std::string name_;
  NameOptions options_;
  std::optional<Entry> saved_;
  std::unique_ptr<Claim> claim_;  // From the save until it is published.
};

}  // namespace wick
