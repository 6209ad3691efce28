#include "client/claims/reservation.h"

#include "client/claims/claim.h"
#include "client/claims/claimant.h"
#include "client/names/name_calls.h"

namespace wick {
namespace {

class ClaimedName final : public Reservation {
 public:
  ClaimedName(const Client& client, const Target& target, std::function<void()> on_recall)
      : claim(client, {[this, target, claimant = client.claimant,
                        on_recall = std::move(on_recall)](const proto::RecallRequest& request) {
                if (on_recall && !given_up_) on_recall();
                if (request.for_change() && !given_up_ && claimant && claimant->on_name_wanted)
                  claimant->on_name_wanted(target.start, target.names.back());
                return Claim::answer(given_up_ ? proto::RecallReply::RELEASED : proto::RecallReply::KEPT);
              }}) {}

  uint64_t token() const override { return given_up_ ? 0 : claim.id(); }

  Result<void> release() override {
    given_up_ = true;
    return claim.release();
  }

  void mark_used() const override {
    given_up_ = true;
    claim.ended();
  }

  mutable Claim claim;

 private:
  mutable bool given_up_ = false;
};

}  // namespace

Result<std::unique_ptr<Reservation>> reserve_name(const Client& client, const Target& target,
                                                  std::function<void()> on_recall, uint64_t part_of) {
  const std::string& name = target.names.back();
  WICK_TRY(check_name(name));
  const bool hides = on_recall != nullptr;
  auto reservation = std::make_unique<ClaimedName>(client, target, std::move(on_recall));
  proto::ChangeRequest request;
  proto::NameEdit& edit = *request.add_edits();
  edit.set_name(name);
  edit.mutable_reserve();
  *edit.mutable_claim() = reservation->claim.terms();
  edit.mutable_claim()->set_hides(hides);
  edit.mutable_claim()->set_part_of(part_of);
  reservation->claim.asked_of(group_of(target.start.object));
  const auto send = [&](const proto::ChangeOrigin& origin) -> Result<void> {
    *request.mutable_origin() = origin;
    WICK_TRY(
        proto::DirectoryStub(client.session.kernel()).change(target.start, request, {client.deadline()}));
    return {};
  };
  TouchedName touched{target.start, name};
  const Result<void> taken =
      hides ? name_calls::send_past_gate(client, {&touched, 1}, send) : send(name_calls::origin_of(client));
  if (!taken && taken.error().code != Code::outcome_unknown) reservation->claim.ended();
  WICK_TRY(taken);
  return reservation;
}

Result<std::unique_ptr<Reservation>> Names::reserve(const Target& target) {
  return reserve_name(client_, {WICK_TRY(name_calls::resolve_parent(client_, target)), {target.names.back()}},
                      nullptr);
}

}  // namespace wick
