// A server's way to the register of grants. An answer holds until its grant ends, so it is asked for once.
#pragma once

#include <optional>
#include <string>
#include <unordered_map>
#include <unordered_set>

#include "servers/common/context.h"
#include "servers/common/grants.pb.h"

namespace wick {

class Grants {
 public:
  explicit Grants(const ServerContext& context) : context_(context), fetchers_(context.loop()) {}

  // `GrantId::ended` if something that it would rest on has ended. Silence comes back as `busy`.
  Result<GrantId> derive(const proto::Derivation& wanted);
  // The same, but it never blocks. If the answer is not here yet, it is fetched for the next time.
  std::optional<GrantId> derive_at_once(const proto::Derivation& wanted);

  Result<proto::GrantRecord> describe(GrantId grant);
  Result<bool> has_anchor(GrantId grant, proto::Anchor::Kind kind);

  // After an error, some of its grants may have ended.
  Result<void> end(const proto::Anchor& anchor);
  // `busy` unless all the groups that `end` would wait for are answering.
  Result<void> require_all_groups();

 private:
  std::optional<GrantId> known(const std::string& question) const;

  const ServerContext& context_;
  std::unordered_map<std::string, GrantId> derived_;
  std::unordered_map<GrantId, proto::GrantRecord> described_;
  std::unordered_set<std::string> being_fetched_;
  Threads fetchers_;
};

proto::Anchor anchor_at(uint64_t directory, uint64_t generation);
proto::Anchor anchor_of(const proto::Membership& membership);

}  // namespace wick
