#include "servers/storage/refusals.h"

namespace wick::files {
namespace {

constexpr size_t kMostRemembered = 1 << 14;
constexpr Duration kFirstRest = 2s;
constexpr Duration kLongestRest = 24h;
constexpr int kRestFactor = 4;

}  // namespace

void Refusals::note(ServerId server, Need need, uint64_t size, uint64_t room) {
  if (refusals_.size() == kMostRemembered) refusals_.clear();
  Refusal& refusal = refusals_[{server, need, size}];
  const Instant now = loop_.now();
  // Files of one size that are refused together count once, and a refusal of long ago not at all.
  if (now > refusal.until + refusal.rest + 2min) refusal = {};
  if (now >= refusal.until) refusal.rest = std::clamp(kRestFactor * refusal.rest, kFirstRest, kLongestRest);
  refusal.until = now + refusal.rest;
  refusal.room = std::max(refusal.room, room);
}

bool Refusals::would_refuse(ServerId server, Need need, uint64_t size, uint64_t room) const {
  const auto found = refusals_.find({server, need, size});
  if (found == refusals_.end()) return false;
  const Refusal& refusal = found->second;
  // A file that is larger than the room was tried only in case it was mostly holes.
  if (room <= room_for_blob(size)) return room <= 2 * refusal.room;
  return loop_.now() < refusal.until && room <= refusal.room + size;
}

}  // namespace wick::files
