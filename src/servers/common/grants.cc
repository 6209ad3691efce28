#include "servers/common/grants.h"

#include <algorithm>

#include "servers/common/callers.h"
#include "servers/common/grants.wick.h"
#include "servers/common/silence.h"

namespace wick {
namespace {

constexpr Duration kPatience = 2s;
// The register must itself wait for every group.
constexpr Duration kPatienceWithEnding = 2 * kPatience;
constexpr size_t kMostKept = 1 << 18;
constexpr size_t kMostFetchedAtOnce = 256;

// The register gives shares new numbers after a recovery.
std::string question_for(const ServerContext& context, const proto::Derivation& wanted) {
  return big_endian(context.replicas.era()) + wanted.SerializeAsString();
}

}  // namespace

proto::Anchor anchor_at(uint64_t directory, uint64_t generation) {
  proto::Anchor anchor;
  anchor.set_directory(directory);
  anchor.set_generation(generation);
  return anchor;
}

proto::Anchor anchor_of(const proto::Membership& membership) {
  proto::Anchor anchor = anchor_at(membership.member().account(), membership.serial());
  anchor.set_kind(proto::Anchor::MEMBER);
  return anchor;
}

// A number that a recovery has lost ends although its anchors stand, so the register is asked once more.
std::optional<GrantId> Grants::known(const std::string& question) const {
  const auto found = derived_.find(question);
  if (found == derived_.end() || (found->second != GrantId::ended && has_ended(context_, found->second)))
    return std::nullopt;
  return found->second;
}

Result<GrantId> Grants::derive(const proto::Derivation& wanted) {
  if (has_ended(context_, GrantId{wanted.outer()}) || has_ended(context_, GrantId{wanted.inner()}))
    return GrantId::ended;
  const std::string question = question_for(context_, wanted);
  if (const auto answer = known(question)) return *answer;
  const Via via = context_.to_group(kLocateGroup, context_.loop().now() + kPatience);
  const auto reply = proto::GrantsStub(context_.kernel()).derive(context_.keys.server_pass(), wanted, via);
  GrantId grant{WICK_TRY(busy_if_silent(reply)).number()};
  if (has_ended(context_, grant)) grant = GrantId::ended;
  // A login's answer changes with each renewal.
  if (wanted.anchor().account() != 0) return grant;
  if (derived_.size() >= kMostKept) derived_.clear();
  return derived_[question] = grant;
}

std::optional<GrantId> Grants::derive_at_once(const proto::Derivation& wanted) {
  if (has_ended(context_, GrantId{wanted.outer()}) || has_ended(context_, GrantId{wanted.inner()}))
    return GrantId::ended;
  const std::string question = question_for(context_, wanted);
  const std::optional<GrantId> answer = known(question);
  if (!answer && being_fetched_.size() < kMostFetchedAtOnce && being_fetched_.insert(question).second) {
    fetchers_.spawn([this, wanted, question] {
      std::ignore = derive(wanted);  // Whoever still wants it asks again.
      being_fetched_.erase(question);
    });
  }
  return answer;
}

Result<proto::GrantRecord> Grants::describe(GrantId grant) {
  if (const auto found = described_.find(grant); found != described_.end()) return found->second;
  proto::GrantNumber request;
  request.set_number(std::to_underlying(grant));
  const Via via = context_.to_group(kLocateGroup, context_.loop().now() + kPatience);
  proto::GrantRecord record = WICK_TRY(busy_if_silent(
      proto::GrantsStub(context_.kernel()).describe(context_.keys.server_pass(), request, via)));
  if (described_.size() >= kMostKept) described_.clear();
  if (!record.anchors().empty()) described_.emplace(grant, record);
  return record;
}

Result<bool> Grants::has_anchor(GrantId grant, proto::Anchor::Kind kind) {
  if (grant == GrantId::none) return false;
  const proto::GrantRecord record = WICK_TRY(describe(grant));
  return std::ranges::count(record.anchors(), kind, &proto::Anchor::kind) != 0;
}

Result<void> Grants::end(const proto::Anchor& anchor) {
  const Via via = context_.to_group(kLocateGroup, context_.loop().now() + kPatienceWithEnding);
  WICK_TRY(proto::GrantsStub(context_.kernel()).end(context_.keys.server_pass(), anchor, via));
  return {};
}

Result<void> Grants::require_all_groups() {
  WICK_TRY(describe(GrantId::ended));  // It has no record, so the register is asked each time.
  return busy_if_silent(shut_out(context_, {}));
}

}  // namespace wick
