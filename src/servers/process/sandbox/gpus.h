// Finds the machine's graphics cards from their device files. None is opened, since that can take seconds.
#pragma once

#include <string>
#include <vector>

namespace wick::process {

using GpuFiles = std::vector<std::string>;

struct Gpus {
  std::vector<GpuFiles> cards;
  GpuFiles common;  // What the drivers need beside any card.
};

// Leaves out each card that jobs could not open, or that `shown_to_all` gives to every job, and logs why.
Gpus find_gpus(const std::vector<std::string>& shown_to_all);

}  // namespace wick::process
