#include "replica/host/baton_relay.h"

#include <set>

namespace wick::replica {

void BatonRelay::begin_at(uint64_t mark) { hand_out(witness_.batons().begin_at(mark)); }

void BatonRelay::hand_out(GroupSet groups) {
  found_ |= groups.any();
  for (const auto& member : members_) {
    if (groups[member->id()]) member->raft().take_baton(host_.loop.now());
  }
}

bool BatonRelay::is_needed() const {
  return !found_ && std::ranges::any_of(members_, [](const auto& member) {
    return member->raft().trusted() && member->raft().phase() != Raft::Phase::recovered;
  });
}

void BatonRelay::fetch() {
  for (std::set<ServerId> asked; is_needed();) {
    host_.loop.sleep_for(kLapse);
    for (const proto::ServerRecord& peer : host_.peers.records()) {
      if (!is_needed() || !host_.peers.is_in_touch(peer.id()) || asked.contains(peer.id())) continue;
      const Result<Baton> baton = host_.peers.ask_for_baton(peer.id(), witness_.batons().sought());
      if (!baton) continue;
      asked.insert(peer.id());
      hand_out(witness_.batons().take(*baton));
      witness_.note();
    }
  }
}

// While all the others run, the baton stays in memory, where it helps whichever of them fails next.
void BatonRelay::leave(const proto::ClusterMap& roster, LogWriter& writer) {
  ServerId keeper = 0;
  bool one_is_down = false;
  for (const proto::ServerRecord& server : roster.servers()) {
    if (server.id() == host_.self || server.state() == proto::ServerRecord::GONE) continue;
    if (host_.peers.is_in_touch(server.id())) keeper = server.id();
    one_is_down |= !host_.peers.is_in_touch(server.id());
  }
  if (!one_is_down || keeper == 0) return;
  const std::optional<Baton> baton = witness_.batons().give_up();
  if (!baton) return;
  writer.close();
  witness_.note();
  // It may have arrived even if the call fails, so it cannot be taken back.
  std::ignore = host_.peers.leave_baton(keeper, *baton);
}

Result<void> BatonRelay::require_peers(const Baton& baton) const {
  if (!host_.peers.address(baton.server())) return fail(Code::invalid, "the baton is no other server's");
  return {};
}

Result<void> BatonRelay::keep(const Baton& baton) {
  WICK_TRY(require_peers(baton));
  witness_.batons().keep(baton);
  witness_.note();
  return {};
}

Result<Baton> BatonRelay::give_back(const Baton& sought) {
  WICK_TRY(require_peers(sought));
  Baton baton = witness_.batons().give_back(sought);
  witness_.note();
  return baton;
}

}  // namespace wick::replica
