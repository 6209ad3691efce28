// Simulated servers that log every execution, and clients that check each outcome against that log.
#pragma once

#include <gtest/gtest.h>

#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "kernel/ranges/ranges.h"
#include "platform/sim/world.h"
#include "wick/kernel.h"
#include "wick/threads.h"

namespace wick::testing {

inline constexpr uint16_t kServerPort = 7000;

PortKey key_number(uint8_t number);
// Different for every seed and at every offset.
Bytes pattern(size_t size, uint64_t seed);
Address address_of(const sim::Machine& server);
Code code_of(const Result<Message>& result);

struct Serving {
  // The default echoes the request. Whatever is not a refusal counts as an execution.
  std::function<Result<Message>(Loop&, Listener&, const Request&)> handler = nullptr;
  PortKey key = key_number(1);
  KernelLimits limits = {};
  size_t threads = 64;
  bool durable = false;
  std::vector<Address> favoured = {};
  // Setting it stops the server cleanly.
  const bool* stop = nullptr;
  size_t shards = 0;
  std::shared_ptr<kernel::RangeSource> ranges = nullptr;
};

// A resolver that answers from a list, as a locate service would.
struct ListResolver : Resolver {
  Result<std::vector<Address>> resolve(const Port& port, bool stale, Instant deadline) override;

  Loop* loop = nullptr;
  std::vector<Address> addresses;
  int queries = 0;
};

struct Client {
  Result<Message> call(const std::string& body, Resend resend = Resend::never, Duration timeout = 30s,
                       Bytes bulk = {}, const Port& port = key_number(1).port);

  sim::Machine* machine = nullptr;
  ListResolver resolver;
  std::unique_ptr<Kernel> kernel;
};

class Rig {
 public:
  explicit Rig(uint64_t seed = 1) : world(sim::World::create(seed)) {}

  sim::Machine& add_server(const Serving& serving = {});
  void serve(sim::Machine& machine, const Serving& serving = {});

  // Starts `program` on a machine of its own, with a client that is told of `servers`.
  sim::Machine& add_client(std::vector<Address> servers, std::function<void(Client&)> program);
  // Runs `script` on the test's loop, and then until every client has finished.
  void run(const std::function<void()>& script = nullptr);
  void sleep(Duration time) { world->loop().sleep_for(time); }
  Instant now() { return world->loop().now(); }

  // Makes a call with a fresh body, and records its outcome for `check_promise`.
  Result<Message> logged_call(Client& client, Duration timeout = 30s, size_t bulk_size = 0);
  // No call ran twice, each success ran once, and no definite error ran at all.
  void check_promise();

  // The bodies of the requests that ran, and how often.
  std::map<std::string, int> executions;
  std::map<Code, int> errors;
  int successes = 0;
  std::unique_ptr<sim::World> world;

 private:
  std::vector<std::pair<std::string, int>> expected_;
  int next_call_ = 0;
  int running_clients_ = 0;
  std::vector<sim::Machine*> machines_;
};

}  // namespace wick::testing
