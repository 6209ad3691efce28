// A real server that logs what it executes, and a real client that prints what it was told, for tests that
// apply faults from outside.
//
//   witness serve ADDRESS LOG [MICROSECONDS]    echoes; each call keeps the core busy for that long
//   witness serve-forgetfully ADDRESS LOG       the same, with room for two channels, each kept for a second
//   witness call ADDRESS NAME SECONDS [RATE]    eight threads, or an open loop; prints `CALL OUTCOME` lines
//
// A client may be given several addresses, with commas between. $WITNESS_KEY numbers the service's key.
#include <fcntl.h>
#include <fmt/format.h>

#include <sstream>
#include <string>
#include <vector>

#include "platform/linux/descriptor.h"
#include "wick/kernel.h"
#include "wick/linux_loop.h"
#include "wick/threads.h"

namespace wick {
namespace {

const PortKey kKey = [] {
  const char* number = std::getenv("WITNESS_KEY");
  return PortKey::from_secret({0, static_cast<uint8_t>(number == nullptr ? 1 : std::stoi(number))});
}();

void serve(Loop& loop, Address address, const std::string& log_path, Duration work,
           const KernelLimits& limits) {
  const Descriptor log(open(log_path.c_str(), O_WRONLY | O_CREAT | O_APPEND, 0600));
  const auto kernel = Kernel::open(loop, address, limits).value();
  const auto listener = kernel->listen(kKey);
  Threads threads(loop);
  for (int i = 0; i < 16; ++i) {
    threads.spawn([&] {
      for (;;) {
        const Request request = listener->get_request();
        const std::string line = request.message.body + '\n';
        WICK_CHECK(write(log.get(), line.data(), line.size()) == std::ssize(line));
        for (const Instant done = loop.now() + work; loop.now() < done;) {
        }
        // Leaves time for a crash to fall between executing and replying.
        if (work == 0us) loop.sleep_for(Duration(loop.random_below(Duration(4ms).count())));
        listener->put_reply(request, request.message);
      }
    });
  }
  threads.join();
}

void call(Loop& loop, const std::string& servers, const std::string& name, Duration time, uint64_t rate) {
  const auto kernel = Kernel::open(loop, {}).value();
  std::istringstream addresses(servers);
  for (std::string address; std::getline(addresses, address, ',');) {
    kernel->hint(kKey.port, Address::parse(address).value());
  }
  uint64_t calls = 0;
  const auto call_once = [&] {
    const std::string body = fmt::format("{}-{}", name, ++calls);
    const Bytes bulk(std::string(rate == 0 && calls % 10 == 0 ? 50'000 : 0, static_cast<char>(calls)));
    const auto reply = kernel->trans({kKey.port}, 1, {body, bulk}, {loop.now() + (rate == 0 ? 2s : 1s)});
    WICK_CHECK(!reply || (reply->body == body && reply->bulk.view() == bulk.view()));
    fmt::print("{} {}\n", body, reply ? "ok" : code_name(reply.error().code));
  };
  const Instant end = loop.now() + time;
  Threads threads(loop);
  for (int i = 0; rate == 0 && i < 8; ++i) {
    threads.spawn([&] {
      while (loop.now() < end) call_once();
    });
  }
  for (Instant due = loop.now(); rate > 0 && due < end; due += Duration(1s) / rate) {
    if (due > loop.now()) loop.sleep_until(due);
    threads.spawn(call_once);
  }
  threads.join();
}

}  // namespace
}  // namespace wick

int main(int count, char** arguments) {
  using namespace wick;
  std::vector<std::string> words(arguments, arguments + count);
  words.resize(6, "0");
  const auto address = [&] { return Address::parse(words[2]).value(); };
  const auto loop = LinuxLoop::create();
  loop->run([&] {
    if (words[1] == "serve") serve(*loop, address(), words[3], std::stoi(words[4]) * 1us, {});
    if (words[1] == "serve-forgetfully")
      serve(*loop, address(), words[3], 0us, {.channels = 2, .channel_idle_life = 1s});
    if (words[1] == "call") call(*loop, words[2], words[3], std::stoi(words[4]) * 1s, std::stoull(words[5]));
  });
}
