#include "kernel/bulk/path_size.h"

namespace wick::kernel {
namespace {

constexpr size_t kEthernetDatagram = 1500 - 28;
// A size is too large once this many of its probes have been lost.
constexpr int kTries = 3;
// Random loss does this too, now and then. That costs only some larger packets.
constexpr int kStrikes = 3;
constexpr size_t kNearEnough = 8;
// Probes add at most a twentieth to what a channel sends while it searches.
constexpr size_t kBytesBetweenProbes = 256 << 10;
constexpr size_t kBytesBeforeSearch = 32 << 10;

}  // namespace

// The two usual sizes go first. Then the range that remains is halved.
std::vector<size_t> PathSize::candidates() const {
  std::vector<size_t> sizes;
  for (const size_t usual : {kEthernetDatagram, kMaxDatagram}) {
    if (size_ < usual && usual < too_large_) sizes.push_back(usual);
  }
  if (sizes.empty() && size_ + kNearEnough < too_large_) sizes.push_back((size_ + too_large_) / 2);
  return sizes;
}

std::vector<size_t> PathSize::probes_after(size_t bytes, Instant now, Duration patience) {
  bytes_since_probe_ += bytes;
  const bool is_first = next_probe_at_ == searches_from_;
  if (now < next_probe_at_ || bytes_since_probe_ < (is_first ? kBytesBeforeSearch : kBytesBetweenProbes))
    return {};
  std::vector<size_t> sizes = candidates();
  if (tries_ == kTries) {
    too_large_ = sizes.front();
    tries_ = 0;
    sizes = candidates();
  }
  ++tries_;
  bytes_since_probe_ = 0;
  next_probe_at_ = now + patience;
  if (sizes.empty()) search_from(now + tuning_.size_search_gap);
  return sizes;
}

void PathSize::on_fits(size_t datagram, Instant now) {
  if (datagram <= size_ || now < searches_from_) return;
  size_ = datagram;
  tries_ = 0;
}

bool PathSize::on_lost(size_t datagram, Instant now) {
  if (datagram <= kSafeDatagram || datagram > size_) return false;
  last_lost_ = datagram;
  if (++strikes_ < kStrikes) return false;
  strikes_ = 0;
  size_ = kSafeDatagram;
  search_from(now + tuning_.small_packets_for);
  return true;
}

void PathSize::search_from(Instant when) {
  too_large_ = kMaxDatagram + 1;
  tries_ = 0;
  next_probe_at_ = searches_from_ = when;
}

}  // namespace wick::kernel
