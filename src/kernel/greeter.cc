#include "kernel/greeter.h"

#include <sodium.h>

#include <algorithm>
#include <vector>

#include "capability/random_secret.h"

namespace wick::kernel {
namespace {

// The loop does one key exchange in this time, after a first few, which is about a twentieth of its time.
constexpr Duration kGapOnLoop = 3ms;
constexpr int kBurstOnLoop = 16;
constexpr size_t kMostWorkers = 4;
constexpr size_t kHellosInBatch = 8;

}  // namespace

Greeter::Greeter(Host& host, size_t most_waiting, Welcomed welcomed)
    : host_(host), most_waiting_(most_waiting), welcomed_(std::move(welcomed)), workers_(host.loop()) {}

bool Greeter::answer(Hello hello) {
  const Instant now = host_.loop().now();
  if (host_.favours(hello.from) || loop_repaid_at_ < now + kBurstOnLoop * kGapOnLoop) {
    loop_repaid_at_ = std::max(loop_repaid_at_, now) + kGapOnLoop;
    auto welcome = answer_hello(host_.take_ephemeral(), hello.datagram, hello.key, hello.terms);
    if (!welcome) return false;
    welcomed_(hello, std::move(*welcome));
    return true;
  }
  if (waiting_.size() >= most_waiting_) {
    ++host_.counters().hellos_dropped;
    return false;
  }
  channels_.insert(hello.channel);
  waiting_.push_back(std::move(hello));
  if (workers_.size() < kMostWorkers && workers_.size() * kHellosInBatch < waiting_.size()) {
    workers_.spawn([this] { answer_waiting(); });
  }
  return true;
}

void Greeter::answer_waiting() {
  struct Exchange {
    Hello hello;
    Secret ephemeral;
    std::optional<Welcome> welcome;
  };
  while (!waiting_.empty()) {
    std::vector<Exchange> batch;
    batch.reserve(kHellosInBatch);
    for (; !waiting_.empty() && batch.size() < kHellosInBatch; waiting_.pop_front()) {
      batch.push_back({std::move(waiting_.front()), random_secret(host_.loop())});
    }
    host_.loop().offload([&batch] {
      for (auto& [hello, ephemeral, welcome] : batch) {
        welcome = answer_hello(PortKey::from_secret(ephemeral), hello.datagram, hello.key, hello.terms);
        sodium_memzero(ephemeral.data(), ephemeral.size());
      }
    });
    for (Exchange& exchange : batch) {
      channels_.erase(exchange.hello.channel);
      if (exchange.welcome) welcomed_(exchange.hello, std::move(*exchange.welcome));
    }
  }
}

}  // namespace wick::kernel
