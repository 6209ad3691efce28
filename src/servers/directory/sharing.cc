#include "servers/directory/sharing.h"

#include <algorithm>

#include "replica/skipped_numbers.h"
#include "servers/directory/keys.h"
#include "servers/directory/reading.h"

namespace wick::directory {
namespace {

bool ends_grants(const stored::Step& revocation) {
  return wick::kind_of(revocation.object()) == ObjectKind::directory;
}

// The commit would be refused, and so must end nothing.
Result<bool> is_shut_out(NameGroup& names, const proto::ChangeOrigin& origin) {
  return names.group().query(
      [&](View& view) -> Result<bool> { return !check_fences(view, fences_of(origin)); });
}

}  // namespace

Result<GrantId> grant_for_share(NameGroup& names, GrantId held, const proto::Anchor& directory) {
  proto::Derivation wanted;
  wanted.set_outer(std::to_underlying(held));
  *wanted.mutable_anchor() = directory;
  const GrantId grant = WICK_TRY(names.grants().derive(wanted));
  if (grant != GrantId::ended) return grant;
  return fail(Code::bad_capability,
              "the directory is being revoked, or was reached through too many shares; if a revocation of it "
              "was cut short, revoke it again");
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
  const stored::Step& revocation = plan.steps.back();
  WICK_CHECK(revocation.has_revoke());
  const bool ends = ends_grants(revocation) && !WICK_TRY(is_shut_out(names, origin));
  if (ends) {
    const auto ended = names.grants().end(anchor_at(revocation.object(), revocation.generation()));
    // The caller's kernel sends the call again for as long as it has time.
    if (!ended)
      return fail(Code::outcome_unknown,
                  "not every server has heard that the shares have ended; revoke it again");
  }
  auto reply = coordinator.carry_out<proto::Granted>(std::move(plan), call, origin);
  if (reply) return reply;
  // After the first three, the call comes again. After the others, the directory has been revoked or has
  // gone.
  constexpr std::array kPassedOn = {Code::busy, Code::not_here, Code::outcome_unknown, Code::bad_capability,
                                    Code::not_found};
  if (!ends || std::ranges::count(kPassedOn, reply.error().code) != 0) return reply;
  return fail(Code::incomplete, "the directory's shares have ended, but it has not been revoked (" +
                                    reply.error().message + "); revoke it again");
}

}  // namespace wick::directory
