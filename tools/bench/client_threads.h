// For benchmarks that need more than one core to make their calls.
#pragma once

#include <functional>
#include <future>
#include <vector>

#include "client/connect/connect.h"
#include "platform/linux/offloaded.h"

namespace wick::bench {

// Runs `body` on `count` system threads, each with a session of its own, or with the reason why it has none.
inline Result<void> on_client_threads(
    Loop& caller, const ClientSettings& settings, Duration timeout, size_t count,
    const std::function<Result<void>(const Result<Client>&, size_t thread)>& body) {
  const auto one_thread = [&](size_t thread) {
    Result<void> outcome;
    const auto loop = LinuxLoop::create();
    loop->run([&] {
      const auto session = open_session(*loop, settings);
      outcome =
          body(session ? Result<Client>(Client{**session, settings.login, timeout}) : fail(session.error()),
               thread);
      if (session) (*session)->leave();
    });
    return outcome;
  };
  return offloaded(caller, [&]() -> Result<void> {
    std::vector<std::future<Result<void>>> threads;
    threads.reserve(count);
    for (size_t thread = 0; thread < count; ++thread)
      threads.push_back(std::async(std::launch::async, one_thread, thread));
    for (auto& thread : threads) WICK_TRY(thread.get());
    return {};
  });
}

}  // namespace wick::bench
