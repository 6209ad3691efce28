#include "servers/catalogue/placement.h"

#include "client/locate/cluster_map.h"
#include "client/locate/locator.h"
#include "servers/catalogue/file_table.h"
#include "servers/catalogue/renewal.h"
#include "servers/common/shared_settings.h"

namespace wick::files {
namespace {

// A file that is larger than the room there is may be mostly holes, so a copy is worth a try.
constexpr uint64_t kSparseRoom = 1 << 30;

bool share_a_machine(const proto::ClusterMap& map, ServerId one, ServerId other) {
  const proto::ServerRecord* first = find_server(map, one);
  const proto::ServerRecord* second = find_server(map, other);
  return first != nullptr && second != nullptr && first->machine() == second->machine();
}

}  // namespace

bool is_surplus(const proto::ClusterMap& map, const Places& places, ServerId server) {
  const Places kept = without(places, server);
  return places.size() > kCopies && kept.size() == kCopies &&
         (!share_a_machine(map, kept[0], kept[1]) || share_a_machine(map, server, kept[0]));
}

double Placement::Target::fill(int64_t more) const {
  return (static_cast<double>(bytes) + static_cast<double>(more)) / static_cast<double>(disk.total());
}

Placement::Placement(ServerContext& context, UsageSurvey& survey, const proto::HolderTotals& totals)
    : context_(context), refusals_(survey.refusals()), map_(context.session.locator().known()) {
  for (const auto& [server, disk] : survey.usage(*map_)) {
    const proto::ServerRecord* record = find_server(*map_, server);
    if (record != nullptr && !must_leave(server)) targets_[server] = {*record, disk};
  }
  for (const proto::HolderTotal& total : totals.totals()) {
    for (const ServerId server : places_of(total)) {
      if (targets_.contains(server)) targets_[server].bytes += total.bytes();
    }
  }
}

bool Placement::is_departing(ServerId server) const {
  const proto::ServerRecord* record = find_server(*map_, server);
  return record != nullptr && record->state() != proto::ServerRecord::ACTIVE;
}

bool Placement::must_leave(ServerId server) const {
  return is_departing(server) || (find_server(*map_, server) != nullptr &&
                                  context_.replicas.absence(server) > known_settings(context_).repair_after);
}

size_t Placement::neighbours(ServerId server, const Places& others) const {
  return std::ranges::count_if(others, [&](ServerId other) { return share_a_machine(*map_, server, other); });
}

Need Placement::need_without(const Places& places, ServerId from) const {
  const auto stays = [&](ServerId server) { return server != from && !must_leave(server); };
  return std::cmp_less(std::ranges::count_if(places, stays), kCopies) ? Need::ordinary : Need::third_copy;
}

bool Placement::can_take(const Target& target, const Places& places, uint64_t size, Need need) const {
  return std::ranges::count(places, target.server.id()) == 0 &&
         target.room(need) > std::min(room_for_blob(size), kSparseRoom) && !is_absent(target.server.id()) &&
         !would_refuse(target, size, need);
}

bool Placement::would_refuse(const Target& target, uint64_t size, Need need) const {
  return refusals_.would_refuse(target.server.id(), need, size, target.room(need));
}

Result<proto::CopyMove> Placement::copy_to(const Target& target, uint64_t file,
                                           const proto::FileRecord& record, Need need,
                                           std::string_view lender) const {
  auto made = request_copy(context_, target.server, file, record, need, lender);
  if (!made && made.error().code == Code::no_space)
    refusals_.note(target.server.id(), need, record.size(), target.room(need));
  return made;
}

Placement::Target* Placement::target_for(const Places& places, ServerId from, uint64_t size) {
  const Need need = need_without(places, from);
  const auto drawbacks = [&](const Target& target) {
    return std::tuple(target.room(need) <= size, neighbours(target.server.id(), without(places, from)),
                      target.fill());
  };
  Target* best = nullptr;
  for (auto& [server, target] : targets_) {
    if (can_take(target, places, size, need) && (best == nullptr || drawbacks(target) < drawbacks(*best)))
      best = &target;
  }
  return best;
}

// Among equals, a pair always gets the same third. So versions that share chunks stay together, and few sets
// of three servers have a file in common.
const Placement::Target* Placement::third_for(const Places& pair, uint64_t size,
                                              const Places& lenders) const {
  if (std::ranges::all_of(pair, [&](ServerId server) { return is_absent(server); })) return nullptr;
  std::map<std::tuple<size_t, bool, bool>, std::vector<const Target*>> by_drawbacks;
  for (const auto& [server, target] : targets_) {
    const bool lends = std::ranges::count(lenders, server) > 0;
    if (can_take(target, pair, lends ? 0 : size, Need::third_copy) &&
        !would_refuse(target, size, Need::third_copy))
      by_drawbacks[{neighbours(server, pair), !lends, target.room(Need::third_copy) <= size}].push_back(
          &target);
  }
  if (by_drawbacks.empty()) return nullptr;
  const std::vector<const Target*>& best = by_drawbacks.begin()->second;
  return best[(pair[0] + pair[1]) % best.size()];
}

bool Placement::is_near_loss(const Places& places) const {
  return std::cmp_less(std::ranges::count_if(places, [&](ServerId server) { return !is_absent(server); }),
                       kCopies);
}

ServerId Placement::misplaced(const Places& places, uint64_t size) {
  const auto absent = [&](ServerId server) { return is_absent(server); };
  if (std::ranges::all_of(places, absent)) return 0;
  Places absent_first = places;
  std::ranges::stable_partition(absent_first, absent);
  for (const ServerId server : absent_first) {
    if (must_leave(server) && target_for(places, server, 0) != nullptr) return server;
    // A server that is only silent stays listed, since it may bring its copy back.
    if (is_departing(server) && need_without(places, server) == Need::third_copy) return server;
  }
  if (std::ranges::any_of(places, absent)) return 0;
  for (const ServerId server : places) {
    const Places others = without(places, server);
    if (neighbours(server, others) == 0) continue;
    const Target* apart = target_for(places, server, size);
    if (apart != nullptr && neighbours(apart->server.id(), others) == 0) return server;
  }
  return 0;
}

}  // namespace wick::files
