// Waits for descriptors with epoll. A descriptor is registered for exactly as long as something listens to
// it.
#pragma once

#include <sys/epoll.h>

#include <array>
#include <optional>
#include <unordered_map>
#include <vector>

#include "platform/linux/descriptor.h"
#include "wick/linux_loop.h"

namespace wick {

class Poller {
 public:
  class Listener final : public LinuxLoop::Watch {
   public:
    // `events` are epoll's. The callback may destroy any listener, this one included.
    Listener(Poller& poller, int descriptor, uint32_t events, Task callback);
    ~Listener() override;
    // False for what epoll refuses, such as a plain file, which is always ready.
    bool registered() const { return registered_; }

   private:
    friend class Poller;

    Poller& poller_;
    int descriptor_;
    uint32_t events_;
    Task callback_;
    bool registered_;
  };

  Poller();

  // Calls the listeners of whatever is ready. False if nothing is.
  bool poll() { return wait(0); }
  // The same, but first sleeps until something is ready, or at most until then. It may end early.
  void sleep(Instant until);

 private:
  bool wait(int milliseconds);
  bool update(int descriptor, int operation);

  Descriptor epoll_;
  std::unordered_map<int, std::vector<Listener*>> listeners_;
  std::array<epoll_event, 64> events_{};
  Descriptor alarm_;
  Instant alarm_at_ = kNever;
  std::optional<Listener> alarm_listener_;
};

}  // namespace wick
