#include "servers/directory/sharing.h"

#include <algorithm>

#include "protocol/gates.h"
#include "replica/skipped_numbers.h"
#include "servers/directory/keys.h"
#include "servers/directory/reading.h"

namespace wick::directory {
namespace {

constexpr Duration kBetweenLooks = 1s;
constexpr size_t kEndedAtOnce = 16;

bool ends_grants(const stored::Step& revocation) {
  return wick::kind_of(revocation.object()) == ObjectKind::directory;
}

// The commit would be refused, and so must end nothing.
Result<bool> is_shut_out(NameGroup& names, const proto::ChangeOrigin& origin) {
  return names.group().query(
      [&](View& view) -> Result<bool> { return !check_fences(view, fences_of(origin)); });
}

// A server of 0.5.0 would make no note, so while the group may have one, the shares end first.
Result<proto::Granted> end_shares_and_revoke(NameGroup& names, Coordinator& coordinator, Plan plan,
                                             const Call& call, const proto::ChangeOrigin& origin) {
  const stored::Step& revocation = plan.steps.back();
  // The caller's kernel sends the call again for as long as it has time.
  const auto unfinished = fail(Code::outcome_unknown, "the shares may have ended; revoke it again");
  if (!names.grants().end(anchor_at(revocation.object(), revocation.generation()))) return unfinished;
  auto reply = coordinator.carry_out<proto::Granted>(std::move(plan), call, origin);
  // After these two, the directory has been revoked or has gone.
  if (reply || reply.error().code == Code::bad_capability || reply.error().code == Code::not_found)
    return reply;
  constexpr std::array kPassing = {Code::busy, Code::not_here, Code::outcome_unknown};
  if (std::ranges::count(kPassing, reply.error().code) != 0) return unfinished;
  return fail(Code::incomplete, "the directory's shares have ended, but it has not been revoked (" +
                                    reply.error().message + "); revoke it again");
}

// For the notes whose keys begin so.
Result<void> end_noted_shares(NameGroup& names, std::string_view prefix) {
  for (;;) {
    std::vector<std::string> keys;
    WICK_TRY(names.group().read([&](View& view) -> Result<void> {
      view.scan(prefix, prefix_end(prefix), [&](std::string_view key, std::string_view /*value*/) {
        keys.emplace_back(key);
        return keys.size() < kEndedAtOnce;
      });
      return {};
    }));
    WICK_TRY(parallel_for(names.loop(), keys.size(), kEndedAtOnce, [&](size_t index) -> Result<void> {
      const std::string& key = keys[index];
      const auto generation = get_big_endian<uint64_t>(&key[key::kPrefixSize]);
      WICK_TRY(names.grants().end(anchor_at(key::directory_in(key, names.id()), generation)));
      stored::DirectoryCommand command;
      command.set_shares_ended(key);
      WICK_TRY(names.commit(std::move(command)));
      return {};
    }));
    if (keys.size() < kEndedAtOnce) return {};
  }
}

}  // namespace

Result<GrantId> grant_for_share(NameGroup& names, GrantId held, const proto::Anchor& directory) {
  proto::Derivation wanted;
  wanted.set_outer(std::to_underlying(held));
  *wanted.mutable_anchor() = directory;
  wanted.set_is_share(is_open(Gate::queued_endings, names.group().version()));
  const GrantId grant = WICK_TRY(names.grants().derive(wanted));
  if (grant != GrantId::ended) return grant;
  return fail(Code::bad_capability,
              "the directory is being revoked, or was reached through too many shares; if a revocation of it "
              "was cut short before the upgrade to 0.6.0, revoke it again");
}

Result<GrantId> grant_after_revoking(NameGroup& names, GrantId grant, const stored::Step& revocation) {
  if (grant == GrantId::none || !ends_grants(revocation)) return grant;
  proto::Derivation wanted;
  wanted.set_inner(std::to_underlying(grant));
  *wanted.mutable_anchor() = anchor_at(revocation.object(), revocation.generation());
  wanted.set_next_generation(next_generation(revocation.generation(), revocation.skipped()));
  const GrantId next = WICK_TRY(names.grants().derive(wanted));
  if (next == GrantId::ended) return grant_has_ended();
  return next;
}

Result<proto::Granted> carry_out_revocation(NameGroup& names, Coordinator& coordinator, Plan plan,
                                            const Call& call, const proto::ChangeOrigin& origin) {
  WICK_CHECK(plan.steps.back().has_revoke());
  if (ends_grants(plan.steps.back()) && !is_open(Gate::queued_endings, names.group().version()) &&
      !WICK_TRY(is_shut_out(names, origin)))
    return end_shares_and_revoke(names, coordinator, std::move(plan), call, origin);
  return coordinator.carry_out<proto::Granted>(std::move(plan), call, origin);
}

void note_shares_to_end(Transaction& transaction, uint64_t directory, uint64_t generation) {
  if (is_open(Gate::queued_endings, transaction.version()))
    transaction.put(key::within(key::kRevokedShares, directory, big_endian(generation)), {});
}

Result<void> finish_revoking(NameGroup& names, uint64_t directory) {
  if (end_noted_shares(names, key::within(key::kRevokedShares, directory))) return {};
  return fail(
      Code::outcome_unknown,
      "it has been revoked, but not every server has heard that its shares have ended; the servers will "
      "finish that");
}

void finish_revocations(NameGroup& names) {
  for (;; names.loop().sleep_for(kBetweenLooks)) std::ignore = end_noted_shares(names, key::kRevokedShares);
}

}  // namespace wick::directory
