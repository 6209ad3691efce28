// What a program needs in order to use a cluster, and all the authority that it has there.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "wick/address.h"
#include "wick/capability.h"
#include "wick/error.h"

namespace wick {

class InstanceFences;
class Loop;
class OutputGate;

// Something that says where servers are now, such as a host name. It may block, and may be cancelled.
using SeedSource = std::function<Result<std::vector<Address>>(Loop&)>;

// How to find a cluster. It is no secret.
struct ClusterAddress {
  Port port;
  std::vector<Address> seeds;            // Any one server that answers is enough.
  std::vector<SeedSource> sources = {};  // Asked whenever no server that is known answers.
};

// Names a job attempt, so that its changes can be refused once it has been replaced.
struct Fence {
  uint64_t processor = 0;
  uint32_t slot = 0;
  uint64_t epoch = 0;
};

struct Login {
  Capability root;
  Capability file_pass;
  Capability run_pass;
  std::optional<Capability> admin_pass = std::nullopt;
  std::optional<Fence> fence = std::nullopt;  // Set for a job.
  // The id of the job that keeps this service running, or 0. A job whose port has been taken from it cannot
  // take it back.
  uint64_t service_job = 0;
  // Set for all that a processor does on behalf of a sandbox.
  std::shared_ptr<OutputGate> gate = nullptr;
  // The instances of services that its changes are made for. If null, all that serve through the session.
  std::shared_ptr<InstanceFences> instances = nullptr;
  // For a sandbox: its processor's name, and the id of the job or 0. The history records them.
  std::string processor = {};
  uint64_t job = 0;
  // The claims of the file locks under which it works. Its changes, and its jobs', are refused once one has
  // been lost. It is called for each change.
  std::function<std::vector<uint64_t>()> locks = nullptr;
  // For a task that a show's lead has queued again. Its mount shows only what this root has too.
  std::optional<Capability> leads_root = std::nullopt;
};

}  // namespace wick
