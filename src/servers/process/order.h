// Turns a descriptor from the network into an order that is safe to carry out.
#pragma once

#include <string>
#include <vector>

#include "servers/process/sandbox.h"

namespace wick::process {

struct Order {
  proto::Plan plan;
  Login login;
  bool network = false;
  Duration time_limit = {};  // Zero for none.
  Duration grace = {};
  std::string input = {};
  bool input_open = false;
  bool whole_output = false;
  std::vector<std::string> outputs = {};                      // From the root, as they were written.
  std::vector<std::shared_ptr<SegmentMemory>> segments = {};  // Kept for as long as it runs.
  std::shared_ptr<Gateway> gateway = {};
};

// Leaves out the segments, the gateway, the gate and the plan's outputs.
Result<Order> read_order(const proto::Descriptor& descriptor, const std::string& node,
                         std::optional<Fence> fence = std::nullopt);

}  // namespace wick::process
