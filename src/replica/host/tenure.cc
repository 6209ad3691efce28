#include "replica/host/tenure.h"

namespace wick::replica {
namespace {

// During an election a call waits here for the result, which is quicker than being passed from server to
// server.
constexpr Duration kHoldTime = 250ms;
// After this long with no leader there is probably no majority, and callers should hear so.
constexpr Duration kElectionsLast = 1s;

}  // namespace

Result<void> Tenure::await_leading() {
  if (leading()) return {};
  const auto settled = [&] { return news_.names_self() ? leading() : news_.leader() != 0; };
  changed_.wait_for(settled, std::min(loop_.now() + kHoldTime, news_.expires() + kElectionsLast));
  if (leading()) return {};
  return not_here();
}

void Tenure::begin(Duration log_time) {
  WICK_CHECK(term_ == 0 && raft_.role() == Raft::Role::leader);
  term_ = raft_.term();
  news_.on_leading();
  log_time_ = log_time;
  leases_.start_leading(raft_.predecessor_ended());
}

void Tenure::end() {
  WICK_CHECK(term_ != 0);
  term_ = 0;
  news_.expire();
  leases_.stop_leading();
  warrants_.set_lease_end(Instant::min());
  warrants_.revoke_all();
}

}  // namespace wick::replica
