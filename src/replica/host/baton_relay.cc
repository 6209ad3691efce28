#include "replica/host/baton_relay.h"

#include <set>

namespace wick::replica {
namespace {

// A stop waits this long for its disk, and for a silent peer.
constexpr Duration kPatience = 2s;

}  // namespace

void BatonRelay::begin_at(const Frame& last) {
  hand_out(batons_.begin_at(last));
  seeks();
}

void BatonRelay::hand_out(GroupSet groups) {
  for (const auto& member : members_) {
    if (groups[member->id()]) member->raft().take_baton(host_.loop.now());
  }
}

bool BatonRelay::seeks() {
  batons_.seek_only_for(groups_where(members_, &Raft::may_take_baton));
  return batons_.seeks();
}

void BatonRelay::take(const Baton& own) {
  const GroupSet gained = seeks() ? batons_.take(own) : GroupSet();
  witness_.note();
  hand_out(gained);
}

// Every peer is asked again and again, since one that stops passes the baton on to another.
void BatonRelay::fetch() {
  while (seeks()) {
    host_.loop.sleep_for(kLapse);
    for (const proto::ServerRecord& peer : host_.peers.records()) {
      if (leaving_ || !seeks() || !host_.peers.is_in_touch(peer.id())) continue;
      const Baton query = batons_.make_query();
      witness_.note();
      asking_ = true;
      if (const Result<Baton> baton = host_.peers.ask_for_baton(peer.id(), query)) take(*baton);
      asking_ = false;
    }
  }
}

// While all the others run, the baton stays in memory, where it helps whichever of them fails next.
void BatonRelay::leave(const proto::ClusterMap& roster, LogWriter& writer) {
  leaving_ = true;
  std::set<ServerId> keepers;
  for (const proto::ServerRecord& server : roster.servers()) {
    if (server.id() != host_.self && server.state() != proto::ServerRecord::GONE) keepers.insert(server.id());
  }
  if (std::ranges::all_of(keepers, std::bind_front(&Peers::is_in_touch, &host_.peers))) return;
  Loop& loop = host_.loop;
  for (const Instant end = loop.now() + kPatience; (asking_ || batons_.wants_frame()) && loop.now() < end;)
    loop.sleep_for(kHeartbeat);
  writer.close();
  const auto silence = std::bind_front(&Peers::silence, &host_.peers);
  // An owner that runs fetches its baton itself, which it can do under a receipt.
  const auto needs_keeper = [&](const Baton& baton) {
    return baton.groups() != 0 && (baton.server() == host_.self || !host_.peers.is_in_touch(baton.server()));
  };
  for (const Instant end = loop.now() + kPatience; !keepers.empty() && loop.now() < end;) {
    const std::vector<Baton> batons = batons_.to_pass_on();
    const ServerId keeper = std::ranges::min(keepers, {}, silence);
    if (batons.empty() || silence(keeper) >= kPatience) return;
    const auto next = std::ranges::find_if(
        batons, [&](const Baton& baton) { return baton.server() != keeper && needs_keeper(baton); });
    const Result<void> passed = next != batons.end() ? pass_on(*next, keeper) : fail(Code::busy);
    if (passed) continue;
    if (passed.error().code == Code::denied) keepers.erase(keeper);
    loop.sleep_for(kHeartbeat);
  }
}

Result<void> BatonRelay::pass_on(Baton baton, ServerId keeper) {
  if (baton.server() == host_.self) baton.set_progress(witness_.progress());
  const Baton offer = batons_.make_offer(baton);
  WICK_TRY(host_.peers.leave_baton(keeper, offer));
  if (!batons_.give_up(offer)) return {};
  witness_.note();
  baton.set_receipt(offer.receipt());
  Result<void> passed = host_.peers.leave_baton(keeper, baton);
  if (passed) return {};
  // The keeper may have restarted. Whatever it says now, the first call may have run.
  if (passed.error().code == Code::outcome_unknown) return host_.peers.leave_baton(keeper, baton);
  batons_.take_back(baton);
  witness_.note();
  return passed;
}

Result<void> BatonRelay::require_peers(const Baton& baton) const {
  if (!host_.peers.address(baton.server())) return fail(Code::denied, "the baton is no other server's");
  return {};
}

Result<void> BatonRelay::keep(const Baton& baton) {
  if (leaving_) return fail(Code::denied, "this server is stopping too");
  WICK_TRY(require_peers(baton));
  if (!batons_.keep(baton)) return fail(Code::not_found, "the baton is not reserved here");
  witness_.note();
  return {};
}

Result<Baton> BatonRelay::give_back(const Baton& query) {
  WICK_TRY(require_peers(query));
  Baton baton = batons_.give_back(query);
  witness_.note();
  return baton;
}

}  // namespace wick::replica
