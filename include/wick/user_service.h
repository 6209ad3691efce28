// A user's own service. Its key fixes its port and its capabilities, so starting it elsewhere with the same
// key moves it: the newer instance takes the port, and the older one, even if it was only paused, never
// serves it again.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <set>

#include "wick/service.h"
#include "wick/session.h"

namespace wick {

inline constexpr size_t kMaxPayloadSize = 64 << 20;

class UserService {
 public:
  // Runs off the loop, on a pool of system threads, and only for a valid capability. Those threads block
  // signals, so a handler that starts a program gives it a signal mask of its own.
  using Handler =
      std::function<Result<Bytes>(uint64_t object, Rights rights, uint16_t operation, Bytes payload)>;

  // Takes nothing from a running instance until `serve`.
  static Result<std::unique_ptr<UserService>> open(const Client& client, const Secret& key);
  virtual ~UserService() = default;

  virtual const Port& port() const = 0;
  // For the constructor of a generated service.
  virtual const Mint& mint() const = 0;
  // With all rights, for the object's present generation. `not_found` if it has been destroyed.
  virtual Result<Capability> capability(uint64_t object) = 0;

  // Takes the port and blocks while it serves. Succeeds after `stop`; gives `version_conflict` once a newer
  // instance has taken over. Either way the calls in progress end, and their replies are sent, first. Only
  // once for each `UserService`.
  virtual Result<void> serve(Service& service) = 0;
  virtual Result<void> serve(Handler handler) = 0;
  // Has `serve` give the port up, so that a successor need not wait. Never blocks.
  virtual void stop() = 0;
  // Has new callers wait, for an instance whose successor starts only after its end. Blocks until the calls
  // in progress have ended. Calls from the attempts with the `spared` epochs still pass.
  virtual void hold_callers(Instant deadline, std::set<uint64_t> spared) = 0;

  // Whether a handler may start now; safe from any system thread. `serve` checks this itself, but a handler
  // that first waits for a lock checks it again, and answers `busy` if it fails.
  virtual bool may_serve() const = 0;
  // How much longer `may_serve` is sure to stay true.
  virtual Duration lease_left() const = 0;
  // The time by which the call's handler must start, or else answer `busy`. `fenced` if the caller is a job's
  // attempt that has ended, and an error too if its login is no longer valid. `serve` checks this too, but
  // not after a handler's own waits. May block.
  virtual Result<Instant> start_by(const Call& call) = 0;
};

// Calls an operation of a `Handler`.
Result<Bytes> call_handler(Kernel& kernel, const Capability& capability, uint16_t operation, Bytes payload,
                           Instant deadline);

}  // namespace wick
