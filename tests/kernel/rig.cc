#include "kernel/rig.h"

#include <random>

#include "platform/sim/loop_set.h"
#include "shards/server_kernel.h"

namespace wick::testing {

PortKey key_number(uint8_t number) {
  static const std::array keys{PortKey::from_secret({0, 1}), PortKey::from_secret({0, 2})};
  return keys.at(number - 1);
}

Bytes pattern(size_t size, uint64_t seed) {
  std::mt19937_64 random(seed);
  std::string bytes(size + 8, '\0');
  for (size_t offset = 0; offset < size; offset += 8) {
    const uint64_t word = random();
    std::memcpy(&bytes[offset], &word, sizeof word);
  }
  bytes.resize(size);
  return Bytes(std::move(bytes));
}

Address address_of(const sim::Machine& server) { return {server.ip(), kServerPort}; }

Code code_of(const Result<Message>& result) { return result ? Code{} : result.error().code; }

Result<std::vector<Address>> ListResolver::resolve(const Port& /*port*/, bool /*stale*/,
                                                   Instant /*deadline*/) {
  ++queries;
  loop->sleep_for(200us);
  if (addresses.empty()) return fail(Code::not_found, "nobody serves it");
  return addresses;
}

Result<Message> Client::call(const std::string& body, Resend resend, Duration timeout, Bytes bulk,
                             const Port& port) {
  return kernel->trans({port, 1, kAllRights}, 1, {body, std::move(bulk)},
                       {kernel->loop().now() + timeout, resend});
}

sim::Machine& Rig::add_server(const Serving& serving) {
  machines_.push_back(&world->add_machine("server" + std::to_string(machines_.size())));
  serve(*machines_.back(), serving);
  return *machines_.back();
}

void Rig::serve(sim::Machine& machine, const Serving& serving) {
  machine.start([this, &machine, serving] {
    Loop& loop = machine.loop();
    const auto kernel = shards::open_server_kernel(loop, address_of(machine), {.for_calls = serving.shards},
                                                   sim::loop_sets(loop), serving.limits)
                            .value();
    const auto listener = kernel->listen(serving.key);
    if (serving.ranges) kernel::Ranges::of(*kernel)->serve_ranges(serving.key.port, serving.ranges);
    kernel->favour(serving.favoured);
    if (serving.durable) listener->set_stamp(0);
    Threads threads(loop);
    for (size_t i = 0; i < serving.threads; ++i) {
      threads.spawn([&] {
        for (;;) {
          const Request request = listener->get_request();
          ++executions[request.message.body];
          Result<Message> reply =
              serving.handler ? serving.handler(loop, *listener, request) : request.message;
          if (code_of(reply) >= Code::busy) --executions[request.message.body];
          listener->put_reply(request, std::move(reply));
        }
      });
    }
    if (serving.stop == nullptr) threads.join();
    while (!*serving.stop) loop.sleep_for(1ms);
  });
}

sim::Machine& Rig::add_client(std::vector<Address> servers, std::function<void(Client&)> program) {
  sim::Machine& machine = world->add_machine("client" + std::to_string(machines_.size()));
  machines_.push_back(&machine);
  ++running_clients_;
  machine.start([this, &machine, servers = std::move(servers), program = std::move(program)] {
    const Finally finished([this] { --running_clients_; });
    Client client{&machine};
    client.resolver.loop = &machine.loop();
    client.resolver.addresses = servers;
    client.kernel = Kernel::open(machine.loop(), {}).value();
    client.kernel->set_resolver(&client.resolver);
    program(client);
  });
  return machine;
}

void Rig::run(const std::function<void()>& script) {
  world->run(
      [&] {
        if (script) script();
        while (running_clients_ > 0) sleep(10ms);
        // Stray copies get their chance to run.
        sleep(1s);
        for (sim::Machine* machine : machines_) machine->kill();
      },
      10h);
}

Result<Message> Rig::logged_call(Client& client, Duration timeout, size_t bulk_size) {
  const std::string body = "call " + std::to_string(++next_call_);
  const Bytes bulk = bulk_size > 0 ? pattern(bulk_size, next_call_) : Bytes();
  Result<Message> reply = client.call(body, Resend::never, timeout, bulk);
  if (reply) {
    ++successes;
    EXPECT_EQ(reply->body, body);
    EXPECT_TRUE(reply->bulk.view() == bulk.view()) << body;
  } else {
    ++errors[reply.error().code];
  }
  if (code_of(reply) != Code::outcome_unknown) expected_.emplace_back(body, reply ? 1 : 0);
  return reply;
}

void Rig::check_promise() {
  for (const auto& [body, count] : executions) ASSERT_LE(count, 1) << body;
  for (const auto& [body, count] : expected_) ASSERT_EQ(executions[body], count) << body;
}

}  // namespace wick::testing
