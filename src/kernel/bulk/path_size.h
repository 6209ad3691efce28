// The largest datagram that a channel's path is known to carry, in the manner of RFC 8899.
//
// It grows only when a padded probe has been answered, so no chunk is staked on a guess. It goes back to the
// safe size as soon as large packets keep being lost, and the search then starts again. ICMP plays no part.
#pragma once

#include <vector>

#include "kernel/tuning.h"
#include "platform/socket.h"

namespace wick::kernel {

class PathSize {
 public:
  explicit PathSize(const Tuning& tuning) : tuning_(tuning) {}

  size_t datagram() const { return size_; }

  // The sizes to probe for now, after so many more bytes of chunks. Probes that are unanswered after
  // `patience` are lost.
  std::vector<size_t> probes_after(size_t bytes, Instant now, Duration patience);
  void on_fits(size_t datagram, Instant now);

  void on_delivered(size_t datagram) {
    if (datagram >= last_lost_) strikes_ = 0;
  }
  // For the largest packet that one acknowledgement shows to be lost. True if the size has
  // fallen.
  bool on_lost(size_t datagram, Instant now);

 private:
  std::vector<size_t> candidates() const;
  void search_from(Instant when);

  const Tuning& tuning_;
  size_t size_ = kSafeDatagram;
  size_t too_large_ = kMaxDatagram + 1;
  int tries_ = 0;  // Of the present candidates.
  size_t bytes_since_probe_ = 0;
  Instant next_probe_at_ = Instant::min();
  Instant searches_from_ = Instant::min();
  size_t last_lost_ = 0;
  int strikes_ = 0;  // Losses of large packets in a row.
};

}  // namespace wick::kernel
