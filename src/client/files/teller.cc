#include "client/files/teller.h"

#include "protocol/file.wick.h"

namespace wick::files {
namespace {

// A call costs a holder as much as several tiles do, and a late one costs it tiles that peers could have
// sent.
constexpr size_t kGainsWorthACall = 32;
constexpr size_t kWorthOfAFirstMap = 8;
constexpr Duration kShortestGap = 5ms;
constexpr Duration kLongestGap = 4s;
constexpr Duration kLongestDelay = 100ms;
constexpr Duration kCallTime = 2s;
// It is all hearsay, so more than this is dropped.
constexpr size_t kMostRegionsUntold = 256;

}  // namespace

void Teller::note_gain(const PeerMaps::Spot& spot, Leaves leaves, const RangeKeys& keys, bool wants_map) {
  const auto [found, is_new] = untold_.try_emplace(spot.holder, session_.loop());
  Untold& untold = found->second;
  if (is_new) threads_.spawn([this, holder = spot.holder, &untold] { run(holder, untold); });
  if (untold.regions.size() >= kMostRegionsUntold) return;
  Region& region = untold.regions[{spot.file, spot.chunk / kChunksInRegion}];
  region.spot = spot;
  region.keys = keys;
  region.gains[spot.chunk % kChunksInRegion] |= leaves;
  region.wants_map |= wants_map;
  untold.gains += wants_map && maps_.version(spot) == 0 ? kWorthOfAFirstMap : 1;
  if (untold.gains >= kGainsWorthACall) untold.grown.notify_one();
}

void Teller::run(ServerId holder, Untold& untold) {
  Loop& loop = session_.loop();
  for (Duration gap = kShortestGap; !untold.regions.empty();) {
    untold.grown.wait_for([&] { return untold.gains >= kGainsWorthACall; }, loop.now() + kLongestDelay);
    const Instant started = loop.now();
    std::vector<Region> regions;
    while (!untold.regions.empty() && regions.size() < kMostRegionsTold)
      regions.push_back(std::move(untold.regions.extract(untold.regions.begin()).mapped()));
    untold.gains = untold.regions.size();
    // What a busy holder has passed over is dropped, so others are only sent here less often.
    gap = tell(holder, regions) ? std::max(gap * 3 / 4, kShortestGap) : std::min(4 * gap, kLongestGap);
    loop.sleep_until(started + gap);
  }
  untold_.erase(holder);
}

Result<void> Teller::tell(ServerId holder, const std::vector<Region>& regions) {
  const Instant deadline = session_.loop().now() + kCallTime;
  const std::optional<Candidate> found = WICK_TRY(holders_.find(holder, deadline));
  if (!found) return {};
  proto::TellRequest request;
  introduce_(holder, *request.mutable_offer());
  for (const Region& region : regions) {
    proto::TellRequest::Region& told = *request.add_regions();
    told.set_keys(region.keys.wire());
    told.set_chunk(region.spot.chunk);
    told.set_map_version(region.wants_map ? maps_.version(region.spot) : kNoMap);
    for (const auto& [chunk, leaves] : region.gains) {
      proto::PeerOffer::Gained& gained = *told.add_gained();
      gained.set_chunk(chunk);
      gained.set_leaves(leaves);
    }
  }
  ++session_.loop().counter("file_tellings_total");
  const auto reply = WICK_TRY(proto::StorageStub(session_.kernel()).tell({found->port}, request, {deadline}));
  for (int index = 0; index < std::min(reply.maps_size(), request.regions_size()); ++index)
    maps_.update(regions[index].spot, reply.maps(index));
  if (reply.maps_size() < request.regions_size()) return fail(Code::busy);
  return {};
}

}  // namespace wick::files
