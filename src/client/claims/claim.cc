#include "client/claims/claim.h"

#include "client/claims/claimant.h"
#include "client/claims/claims.h"
#include "client/locate/locator.h"
#include "protocol/safety_times.h"

namespace wick {

Claim::Claim(const Client& client, Handlers handlers)
    : session_(client.session),
      timeout_(client.timeout),
      id_(random_claim_id(session_.loop())),
      claimant_(client.claimant ? client.claimant->id() : id_),
      handlers_(std::move(handlers)),
      era_(session_.locator().known()->era()),
      threads_(session_.loop()) {
  session_.claims().add(*this);
}

Claim::~Claim() {
  threads_.cancel();
  session_.claims().remove(*this);
  release_soon();
}

void Claim::release_soon() {
  if (group_) session_.claims().release_soon(*group_, id_);
  ended();
}

proto::ClaimTerms Claim::terms() const {
  proto::ClaimTerms terms;
  terms.set_id(id_);
  terms.set_port(session_.claims().port().wire());
  return terms;
}

void Claim::granted(Instant asked, Duration good_for) {
  ++grants_;
  if (!safe_until_) safe_until_ = Instant::min();
  extend(asked, good_for);
}

void Claim::extend(Instant asked, Duration good_for) {
  Loop& loop = session_.loop();
  if (!group_ || !ClockStops::of(loop).ran_since(asked)) return;
  const Instant ends = asked + usable_part(good_for);
  safe_until_ = std::max(*safe_until_, ends);
  // The map is known, so this does not block.
  if (const auto port = session_.locator().group_port(*group_, loop.now()))
    session_.kernel().rely_on_clock(*port, asked, ends);
}

void Claim::ended() {
  group_.reset();
  safe_until_.reset();
}

void Claim::abandon() {
  ended();
  abandoned_ = true;
}

Result<void> Claim::release() {
  safe_until_.reset();
  if (group_) WICK_TRY(session_.claims().release(*group_, {&id_, 1}, session_.loop().now() + timeout_));
  ended();
  return {};
}

Instant Claim::safe_until() {
  if (!safe_until_ || !group_) return Instant::min();
  if (*safe_until_ < session_.loop().now() + kClaimSilence / 2)
    session_.claims().confirm_soon(claimant_, *group_);
  return *safe_until_;
}

Result<bool> Claim::is_on_record() {
  if (!group_) return false;
  const Instant deadline = session_.loop().now() + timeout_;
  const Port port = WICK_TRY(session_.locator().group_port(*group_, deadline));
  proto::ClaimIds request;
  request.set_claimant(claimant_);
  request.add_ids(id_);
  return WICK_TRY(proto::ClaimsStub(session_.kernel()).confirm({port}, request, {deadline})).lost().empty();
}

proto::RecallReply Claim::answer(proto::RecallReply::Answer answer) {
  proto::RecallReply reply;
  reply.set_answer(answer);
  return reply;
}

}  // namespace wick
