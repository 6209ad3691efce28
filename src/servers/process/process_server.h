// A processor: it serves processes and segments on a port that is new at each boot, and takes work from the
// pool.
#pragma once

#include <cstdint>
#include <memory>
#include <string>

#include "servers/process/sandbox.h"
#include "wick/session.h"

namespace wick {

struct ProcessorOptions {
  std::string name;
  Capability pool_pass;
  uint32_t slots = 1;
  Port cluster = {};
  // Fetches what such a command's software needs, and runs nothing. It may block.
  std::function<void(const proto::Plan&, const Client&)> warm_up = nullptr;
};

class ProcessServer {
 public:
  // Does not block: it joins the pool in the background. The session and the sandboxes must outlive it.
  static std::unique_ptr<ProcessServer> start(Session& session, process::Sandboxes& sandboxes,
                                              const ProcessorOptions& options);
  // Kills every process.
  virtual ~ProcessServer() = default;

  // Why it is not in the pool; empty while it is.
  virtual std::string waiting_for() const = 0;
  // A clean stop: kills every process and tells the run service. Blocks for about a second at most.
  virtual void leave() = 0;
};

}  // namespace wick
