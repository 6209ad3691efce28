#include "mount/names/own_reservations.h"

#include <algorithm>

#include "client/claims/reservation.h"
#include "protocol/outage.h"
#include "wick/threads.h"

namespace wick::mount {
namespace {

constexpr size_t kReservationsAtOnce = 32;

// Its token is no reservation's at the servers.
class LostReservation final : public Reservation {
 public:
  explicit LostReservation(uint64_t claim) : claim_(claim) {}

  uint64_t token() const override { return claim_; }
  Result<void> release() override { return {}; }
  void mark_used() const override {}

 private:
  uint64_t claim_;
};

}  // namespace

class OwnReservations::One final : public Reservation {
 public:
  One(All all, std::string name) : name(std::move(name)), all_(std::move(all)) { all_->insert(this); }
  ~One() override { all_->erase(this); }

  uint64_t token() const override { return *at_servers ? (*at_servers)->token() : 0; }
  Result<void> release() override {
    all_->erase(this);
    return *at_servers ? (*at_servers)->release() : Result<void>();
  }
  void mark_used() const override {
    if (*at_servers) (*at_servers)->mark_used();
  }

  std::string name;
  // It is shared with the call that takes the reservation, since that call may outlive this object.
  std::shared_ptr<std::unique_ptr<Reservation>> at_servers = std::make_shared<std::unique_ptr<Reservation>>();

 private:
  All all_;
};

Result<std::unique_ptr<Reservation>> OwnReservations::reserve(const std::string& name) {
  if (std::ranges::count(*all_, name, &One::name) > 0)
    return fail(Code::exists, quoted_name(name) + " exists already");
  return std::make_unique<One>(all_, name);
}

void OwnReservations::hand_to_servers(const Client& client, const Capability& directory,
                                      uint64_t claim) const {
  std::vector<std::pair<std::string, std::shared_ptr<std::unique_ptr<Reservation>>>> names;
  for (const One* each : *all_) names.emplace_back(each->name, each->at_servers);
  // If one fails, the change that would have used it finds out whether the name is still free.
  std::ignore = parallel_for(client.session.loop(), names.size(), kReservationsAtOnce, [&](size_t index) {
    auto taken = reserve_name(client, {directory, {names[index].first}}, nullptr, claim);
    if (taken) {
      *names[index].second = *std::move(taken);
    } else if (taken.error().code == Code::exists || is_outage(taken.error())) {
      *names[index].second = std::make_unique<LostReservation>(claim);
    }
    return Result<void>();
  });
}

void OwnReservations::lose(uint64_t claim) const {
  for (const One* each : *all_) {
    if (!*each->at_servers) *each->at_servers = std::make_unique<LostReservation>(claim);
  }
}

}  // namespace wick::mount
