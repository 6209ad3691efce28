// Gives a cluster made by `wick up` the benchmark's loss and delay, for as long as this lives.
#pragma once

#include <fmt/format.h>

#include <cmath>

#include "client/connect/faults.h"
#include "tools/bench/studio/workload.h"

namespace wick::bench {

class Network {
 public:
  // With no loss and no delay asked for, it leaves any faults as they are.
  static Result<std::unique_ptr<Network>> impose(const Folder& folder, const StudioOptions& options) {
    auto network = std::make_unique<Network>();
    if (!is_made_by_up(folder) || (options.loss_percent == 0 && options.round_trip == 0s)) return network;
    const auto& faults = network->faults_ = WICK_TRY(map_faults_to_change(folder.faults()));
    network->loss_before_ = faults->loss.exchange(std::lround(options.loss_percent / 100 * Faults::kAlways));
    network->delay_before_ = faults->delay.exchange(options.round_trip / 2);
    faults->any = true;
    network->description_ = fmt::format("{:g}% loss each way, and {:g} ms added to a round trip",
                                        options.loss_percent, options.round_trip / 1.0ms);
    return network;
  }
  ~Network() {
    if (!faults_) return;
    faults_->loss = loss_before_;
    faults_->delay = delay_before_;
  }

  const std::string& description() const { return description_; }

 private:
  std::shared_ptr<Faults> faults_;
  uint32_t loss_before_ = 0;
  Duration delay_before_ = {};
  std::string description_ = "as it was, with no loss or delay added";
};

}  // namespace wick::bench
