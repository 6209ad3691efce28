#include "replica/host/rivals.h"

#include <algorithm>

namespace wick::replica {
namespace {

// The last packets of a run that has ended may be read late, but then they are all read at once.
constexpr Duration kProofOfLife = 500ms;

}  // namespace

void Sightings::note(const Presence& presence, Instant now) {
  if (places_[0].presence.place() != presence.place()) std::swap(places_[0], places_[1]);
  places_[0] = {presence, now};
}

void Sightings::tell(Envelope& envelope, Instant now) const {
  for (const Heard& heard : places_) {
    if (heard.presence.place() == 0 || heard.at + kRivalSilence <= now) continue;
    Sighting& sighting = *envelope.add_sightings();
    *sighting.mutable_presence() = heard.presence;
    sighting.set_silence_ms(static_cast<uint32_t>((now - heard.at) / 1ms));
  }
}

void Rivals::hear(const Envelope& envelope, const Presence& own, Instant now) {
  for (const Sighting& sighting : envelope.sightings()) {
    const Presence& rival = sighting.presence();
    if (rival.place() == own.place() || rival.address() != own.address() ||
        rival.progress() <= own.progress())
      continue;
    const Instant seen = now - 1ms * sighting.silence_ms();
    wait_until_ = std::max(wait_until_, seen + kRivalSilence);
    if (seen <= started_) continue;
    if (!first_seen_) first_seen_ = seen;
    must_stop_ |= seen - *first_seen_ >= kProofOfLife;
  }
}

}  // namespace wick::replica
