#include "kernel/secure/handshake_responder.h"

#include <algorithm>
#include <vector>

namespace wick::kernel {
namespace {

// The loop does this many key exchanges itself before `Tuning::key_exchange_gap` limits it.
constexpr int kBurstOnLoop = 16;
constexpr size_t kMostWorkers = 4;
constexpr size_t kHellosInBatch = 8;

}  // namespace

HandshakeResponder::HandshakeResponder(Endpoint& endpoint, size_t most_waiting, Welcomed welcomed)
    : endpoint_(endpoint),
      most_waiting_(most_waiting),
      welcomed_(std::move(welcomed)),
      workers_(endpoint.loop()) {}

bool HandshakeResponder::answer(Hello hello) {
  const Instant now = endpoint_.loop().now();
  const Duration gap = endpoint_.tuning().key_exchange_gap;
  if (endpoint_.favours(hello.from) || loop_repaid_at_ < now + kBurstOnLoop * gap) {
    loop_repaid_at_ = std::max(loop_repaid_at_, now) + gap;
    auto welcome = answer_hello(ephemerals_.take(), hello.datagram, hello.key, hello.terms);
    if (!welcome) return false;
    welcomed_(hello, std::move(*welcome));
    return true;
  }
  if (waiting_.size() >= most_waiting_) {
    ++endpoint_.counters().hellos_dropped;
    return false;
  }
  channels_.insert(hello.channel);
  waiting_.push_back(std::move(hello));
  if (workers_.size() < kMostWorkers && workers_.size() * kHellosInBatch < waiting_.size()) {
    workers_.spawn([this] { answer_waiting(); });
  }
  return true;
}

void HandshakeResponder::answer_waiting() {
  struct Answer {
    Hello hello;
    Ephemeral ephemeral;
    std::optional<Welcome> welcome;
  };
  while (!waiting_.empty()) {
    std::vector<Answer> batch;
    batch.reserve(kHellosInBatch);
    for (; !waiting_.empty() && batch.size() < kHellosInBatch; waiting_.pop_front()) {
      batch.push_back({std::move(waiting_.front()), ephemerals_.take()});
    }
    endpoint_.loop().offload([&batch] {
      for (auto& [hello, ephemeral, welcome] : batch) {
        welcome = answer_hello(ephemeral, hello.datagram, hello.key, hello.terms);
      }
    });
    for (Answer& each : batch) {
      channels_.erase(each.hello.channel);
      if (each.welcome) welcomed_(each.hello, std::move(*each.welcome));
    }
  }
}

}  // namespace wick::kernel
