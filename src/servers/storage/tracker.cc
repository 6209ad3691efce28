#include "servers/storage/tracker.h"

#include <bit>
#include <ranges>

#include "client/files/peer_maps.h"
#include "wick/threads.h"

namespace wick::files {
namespace {

constexpr uint32_t kChildren = 3;
constexpr size_t kReferrals = 3;
constexpr size_t kMostKeepers = 48;  // Of one chunk.
constexpr size_t kMostNodes = 1 << 14;
constexpr int64_t kMostEntries = 1 << 21;
constexpr int kMostMapped = 256;
// Maps are drawn again each time that a part's copies double, up to this many. Otherwise all readers would
// turn to the first, and go no faster than that one node can send.
constexpr size_t kCopiesWorthMapping = 8;
// A node that asked longer ago than this is taken to have the bytes by now.
constexpr Duration kArrivalTime = 500ms;
// So many readers of a chunk in this time are the start of a crowd, whose hurry would cost a copy for each.
constexpr int kCrowd = 3;
constexpr Duration kCrowdTime = 250ms;
// A node that one reader has found silent may only have been slow. Each further report counts for longer.
constexpr Duration kFirstAbsence = 20ms;
constexpr Duration kLongestAbsence = 30s;
// Estimates of work, in microseconds. A region's includes the checking of its keys.
constexpr uint64_t kWorkForARegion = 8;
constexpr uint64_t kKeepersInAMicrosecond = 16;

}  // namespace

Tracker::NodeRef Tracker::node_at(const Port& port, Address address) {
  if (nodes_.size() >= kMostNodes) nodes_.clear();
  NodeRef& node = nodes_[address.packed()];
  // It has restarted, with an empty cache.
  if (node && node->port != port) std::exchange(node, nullptr)->absent_until = kNever;
  if (!node) node = std::make_shared<Node>();
  *node = {port, address};
  return node;
}

Tracker::Region& Tracker::use_region(uint64_t file, uint64_t chunk) {
  for (; entries_ > kMostEntries && !by_use_.empty(); by_use_.pop_front()) {
    const auto oldest = regions_.extract(by_use_.front());
    --entries_;
    for (const Chunk& each : oldest.mapped().chunks | std::views::values)
      entries_ -= 1 + std::ssize(each.keepers);
  }
  const auto [found, is_new] = regions_.try_emplace({file, chunk / kChunksInRegion});
  Region& region = found->second;
  if (is_new) {
    region.place = by_use_.insert(by_use_.end(), found->first);
    ++entries_;
  }
  by_use_.splice(by_use_.end(), by_use_, region.place);
  return region;
}

Tracker::Chunk& Tracker::chunk_in(Region& region, uint64_t chunk) {
  const auto [found, is_new] = region.chunks.try_emplace(chunk);
  if (is_new) ++entries_;
  return found->second;
}

void Tracker::forget_keeper(uint64_t file, uint64_t chunk, const NodeRef& node) {
  const auto region = regions_.find({file, chunk / kChunksInRegion});
  if (region == regions_.end() || !region->second.chunks.contains(chunk)) return;
  const auto is_it = [&](const Keeper& keeper) { return keeper.node->address == node->address; };
  entries_ -= static_cast<int64_t>(std::erase_if(region->second.chunks[chunk].keepers, is_it));
}

void Tracker::take_reports(uint64_t file, const NodeRef& asker, const proto::PeerOffer& offer) {
  for (const auto& gone : offer.evicted() | std::views::take(kMostEvictionsTold))
    forget_keeper(gone.file(), gone.chunk(), asker);
  for (const auto& miss : offer.misses() | std::views::take(kReferrals + 1)) {
    const auto node = nodes_.find(miss.address());
    if (node == nodes_.end() || node->second->port.wire() != miss.port()) continue;
    forget_keeper(file, offer.chunk(), node->second);
    Node& missed = *node->second;
    if (!miss.was_silent() || loop_.now() < missed.absent_until) continue;
    missed.absence = std::clamp(8 * missed.absence, kFirstAbsence, kLongestAbsence);
    missed.absent_until = loop_.now() + missed.absence;
  }
}

// The nearest that have room come first. Distance is the same for every chunk, so a node deals with few
// others.
std::vector<Tracker::Keeper*> Tracker::keepers_for(Chunk& chunk, Leaves leaves, const Node& asker,
                                                   uint32_t Keeper::* load) const {
  std::vector<Keeper*> found;
  for (const Instant now = loop_.now(); Keeper & keeper : chunk.keepers) {
    if ((leaves & ~keeper.leaves) == 0 && keeper.node->port != asker.port && keeper.node->absent_until <= now)
      found.push_back(&keeper);
  }
  std::ranges::sort(found, {}, [&, own = std::hash<Port>()(asker.port)](const Keeper* keeper) {
    return std::pair(keeper->*load / kChildren, std::hash<Port>()(keeper->node->port) ^ own);
  });
  return found;
}

void Tracker::refer(Chunk& chunk, Leaves leaves, const NodeRef& asker, proto::PeerAdvice& advice) {
  // If it was thought to have them, others may be waiting for it, and it must not wait for those.
  const bool asks_again = std::ranges::any_of(chunk.keepers, [&](const Keeper& keeper) {
    return keeper.node == asker && (keeper.leaves & leaves) != 0;
  });
  for (Keeper* keeper : keepers_for(chunk, leaves, *asker, &Keeper::children)) {
    const bool may_be_waiting = loop_.now() < keeper->asked + kArrivalTime;
    if (asks_again && may_be_waiting) continue;
    if (advice.peers().empty()) ++keeper->children;
    *advice.add_peers() = Peer{keeper->node->port, keeper->node->address}.wire();
    if (may_be_waiting) advice.set_may_be_waiting(true);
    if (advice.peers_size() == kReferrals) break;
  }
}

bool Tracker::has_crowd(const Chunk& chunk, Leaves leaves) const {
  return std::ranges::count_if(chunk.keepers, [&, now = loop_.now()](const Keeper& keeper) {
           return (keeper.leaves & leaves) != 0 && now < keeper.asked + kCrowdTime;
         }) >= kCrowd;
}

void Tracker::add_keeper(Region& region, Chunk& chunk, Leaves leaves, const NodeRef& node, Instant asked) {
  std::vector<Keeper>& keepers = chunk.keepers;
  entries_ -= std::ssize(keepers);
  std::erase_if(keepers, [](const Keeper& keeper) { return keeper.node->absent_until == kNever; });
  auto own = std::ranges::find(keepers, node, &Keeper::node);
  if (own == keepers.end()) own = keepers.insert(own, {node});
  const bool is_news = (leaves & ~own->leaves) != 0;
  own->leaves |= leaves;
  const size_t copies =
      std::ranges::count_if(keepers, [&](const Keeper& keeper) { return (leaves & ~keeper.leaves) == 0; });
  if (is_news && copies <= kCopiesWorthMapping && std::has_single_bit(copies))
    region.version = chunk.version = ++version_;
  own->asked = std::max(own->asked, asked);
  if (keepers.size() > kMostKeepers) keepers.erase(std::ranges::max_element(keepers, {}, &Keeper::children));
  entries_ += std::ssize(keepers);
}

void Tracker::draw_map(Region& region, uint64_t since, const Node& asker, proto::PeerMap& map) {
  if (since == region.version || !has_time()) return;
  map.set_version(region.version);
  if (since > region.version) since = 0;
  uint64_t keepers = 0;
  const Finally charged(
      [&] { time_.spend(map.parts_size() + keepers / kKeepersInAMicrosecond, loop_.now()); });
  std::unordered_map<const Node*, int> listed;
  for (auto& [index, chunk] : region.chunks) {
    if (chunk.version <= since) continue;
    keepers += chunk.keepers.size();
    for (Leaves shown = 0; Keeper * keeper : keepers_for(chunk, 0, asker, &Keeper::in_maps)) {
      if ((keeper->leaves & ~shown) == 0) continue;
      if (map.parts_size() == kMostMapped) return;
      const auto [peer, is_new] = listed.emplace(keeper->node.get(), map.peers_size());
      if (is_new) *map.add_peers() = Peer{keeper->node->port, keeper->node->address}.wire();
      proto::PeerMap::Part& part = *map.add_parts();
      part.set_chunk(index % kChunksInRegion);
      part.set_leaves(keeper->leaves);
      part.set_peer(peer->second);
      if (shown == 0) part.set_leaf_digest(chunk.leaf_digest);
      shown |= keeper->leaves;
      ++keeper->in_maps;
    }
  }
}

proto::PeerAdvice Tracker::advise(uint64_t file, Leaves leaves, const Port& port, uint32_t ip,
                                  const proto::PeerOffer& offer, std::string_view leaf_digest) {
  const NodeRef asker = node_at(port, {ip, static_cast<uint16_t>(offer.udp_port())});
  take_reports(file, asker, offer);
  Region& region = use_region(file, offer.chunk());
  const uint64_t first = offer.chunk() - offer.chunk() % kChunksInRegion;
  for (const auto& gained : offer.gained() | std::views::take(kMostGainsTold))
    add_keeper(region, chunk_in(region, first + gained.chunk() % kChunksInRegion), gained.leaves(), asker,
               {});
  Chunk& chunk = chunk_in(region, offer.chunk());
  const bool has_new_digest = !leaf_digest.empty() && leaf_digest != chunk.leaf_digest;
  if (has_new_digest) chunk.leaf_digest = leaf_digest;
  proto::PeerAdvice advice;
  const bool obliges = offer.is_hurried() && !has_crowd(chunk, leaves) &&
                       for_hurried_.spend(std::popcount(leaves) * kLeafSize, loop_.now());
  if (!offer.insists() && !obliges) refer(chunk, leaves, asker, advice);
  if (advice.peers().empty() || has_new_digest) region.version = chunk.version = ++version_;
  add_keeper(region, chunk, leaves, asker, loop_.now());
  if (offer.has_map_version()) draw_map(region, offer.map_version(), *asker, *advice.mutable_map());
  return advice;
}

proto::PeerMap Tracker::tell(uint64_t file, const Port& port, uint32_t ip, const proto::PeerOffer& offer,
                             const proto::TellRequest::Region& told,
                             const std::function<std::string(uint64_t chunk)>& digest_of) {
  const NodeRef teller = node_at(port, {ip, static_cast<uint16_t>(offer.udp_port())});
  for (const auto& gone : offer.evicted() | std::views::take(kMostEvictionsTold))
    forget_keeper(gone.file(), gone.chunk(), teller);
  Region& region = use_region(file, told.chunk());
  for (const auto& gained : told.gained() | std::views::take(kChunksInRegion)) {
    const uint64_t index = told.chunk() - told.chunk() % kChunksInRegion + gained.chunk() % kChunksInRegion;
    Chunk& chunk = chunk_in(region, index);
    if (std::string digest = digest_of(index); !digest.empty() && digest != chunk.leaf_digest) {
      chunk.leaf_digest = std::move(digest);
      region.version = chunk.version = ++version_;
    }
    add_keeper(region, chunk, gained.leaves(), teller, {});
  }
  proto::PeerMap map;
  if (told.map_version() != kNoMap) draw_map(region, told.map_version(), *teller, map);
  time_.spend(kWorkForARegion + told.gained_size(), loop_.now());
  return map;
}

}  // namespace wick::files
