#include "client/files/peer_maps.h"

namespace wick::files {
namespace {

constexpr size_t kMostEntries = 1 << 17;

}  // namespace

Result<Peer> Peer::from(const proto::Peer& wire) {
  return Peer{WICK_TRY(Port::from_wire(wire.port())), Address::unpack(wire.address())};
}

proto::Peer Peer::wire() const {
  proto::Peer wire;
  wire.set_port(port.wire());
  wire.set_address(address.packed());
  return wire;
}

uint64_t PeerMaps::version(const Spot& spot) const {
  const auto region = regions_.find(key_of(spot));
  return region == regions_.end() ? 0 : region->second.version;
}

std::optional<Peer> PeerMaps::guess(const Spot& spot, Leaves leaves) const {
  const auto region = regions_.find(key_of(spot));
  if (region == regions_.end()) return std::nullopt;
  for (auto [each, last] = region->second.parts.equal_range(spot.chunk % kChunksInRegion); each != last;
       ++each) {
    if (const auto& [held, peer] = each->second; (leaves & ~held) == 0) return peer;
  }
  return std::nullopt;
}

void PeerMaps::update(const Spot& spot, const proto::PeerMap& changes) {
  if (changes.parts().empty()) return;
  for (; parts_ + regions_.size() > kMostEntries; oldest_first_.pop_front())
    parts_ -= regions_.extract(oldest_first_.front()).mapped().parts.size();
  const auto [found, is_new] = regions_.try_emplace(key_of(spot));
  if (is_new) oldest_first_.push_back(found->first);
  Region& region = found->second;
  region.version = changes.version();
  parts_ -= region.parts.size();
  for (const auto& part : changes.parts()) region.parts.erase(part.chunk());
  for (const auto& part : changes.parts()) {
    if (std::cmp_greater_equal(part.peer(), changes.peers_size())) continue;
    if (const auto peer = Peer::from(changes.peers(static_cast<int>(part.peer()))))
      region.parts.emplace(part.chunk(), std::pair(part.leaves(), *peer));
  }
  parts_ += region.parts.size();
}

void PeerMaps::doubt(const Spot& spot) {
  if (const auto region = regions_.find(key_of(spot)); region != regions_.end()) region->second.version = 0;
}

}  // namespace wick::files
