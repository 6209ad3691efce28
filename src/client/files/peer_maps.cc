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

const PeerMaps::Chunk* PeerMaps::chunk_at(const Spot& spot) const {
  const auto region = regions_.find(key_of(spot));
  if (region == regions_.end()) return nullptr;
  const auto chunk = region->second.chunks.find(spot.chunk % kChunksInRegion);
  return chunk == region->second.chunks.end() ? nullptr : &chunk->second;
}

std::optional<Peer> PeerMaps::guess(const Spot& spot, Leaves leaves) const {
  const Chunk* chunk = chunk_at(spot);
  if (chunk == nullptr) return std::nullopt;
  for (const auto& [held, peer] : chunk->parts) {
    if ((leaves & ~held) == 0) return peer;
  }
  return std::nullopt;
}

std::string_view PeerMaps::leaf_digest(const Spot& spot) const {
  const Chunk* chunk = chunk_at(spot);
  return chunk == nullptr ? std::string_view() : chunk->leaf_digest;
}

void PeerMaps::update(const Spot& spot, const proto::PeerMap& changes) {
  if (changes.version() == 0) return;
  for (; entries_ + regions_.size() > kMostEntries; oldest_first_.pop_front())
    entries_ -= regions_.extract(oldest_first_.front()).mapped().entries;
  const auto [found, is_new] = regions_.try_emplace(key_of(spot));
  if (is_new) oldest_first_.push_back(found->first);
  Region& region = found->second;
  region.version = changes.version();
  entries_ -= region.entries;
  region.entries -= region.chunks.size();
  for (const auto& part : changes.parts())
    region.entries -= std::exchange(region.chunks[part.chunk()].parts, {}).size();
  for (const auto& part : changes.parts()) {
    Chunk& chunk = region.chunks[part.chunk()];
    if (part.leaf_digest().size() == sizeof(Hash)) chunk.leaf_digest = part.leaf_digest();
    if (std::cmp_greater_equal(part.peer(), changes.peers_size())) continue;
    if (const auto peer = Peer::from(changes.peers(static_cast<int>(part.peer())))) {
      chunk.parts.emplace_back(part.leaves(), *peer);
      ++region.entries;
    }
  }
  region.entries += region.chunks.size();
  entries_ += region.entries;
}

void PeerMaps::note_gain(const Spot& spot, Leaves leaves) {
  const auto region = regions_.find(key_of(spot));
  if (region != regions_.end() && region->second.untold.size() < kMostGainsTold)
    region->second.untold.emplace_back(spot.chunk % kChunksInRegion, leaves);
}

// Room is left for the reads that are under way.
bool PeerMaps::has_much_to_tell(const Spot& spot) const {
  const auto region = regions_.find(key_of(spot));
  return region != regions_.end() && region->second.untold.size() >= kMostGainsTold / 2;
}

void PeerMaps::tell_gains(const Spot& spot, proto::PeerOffer& offer) {
  const auto region = regions_.find(key_of(spot));
  if (region == regions_.end()) return;
  for (const auto& [chunk, leaves] : std::exchange(region->second.untold, {})) {
    proto::PeerOffer::Gained& gained = *offer.add_gained();
    gained.set_chunk(chunk);
    gained.set_leaves(leaves);
  }
}

void PeerMaps::drop(const Spot& spot, const Peer& peer) {
  if (chunk_at(spot) == nullptr) return;
  Region& region = regions_[key_of(spot)];
  const size_t dropped = std::erase_if(region.chunks[spot.chunk % kChunksInRegion].parts,
                                       [&](const auto& part) { return part.second.port == peer.port; });
  region.entries -= dropped;
  entries_ -= dropped;
}

void PeerMaps::doubt(const Spot& spot) {
  if (const auto region = regions_.find(key_of(spot)); region != regions_.end()) region->second.version = 0;
}

}  // namespace wick::files
