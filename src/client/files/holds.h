// Keeps open files from being reclaimed. A file outlives its last name by a grace time that is longer than
// two of these periods, so only files that stay open for a whole period cost any call.
#pragma once

#include <list>
#include <memory>

#include "protocol/safety_times.h"
#include "wick/session.h"
#include "wick/threads.h"

namespace wick::files {

class Holds {
 public:
  explicit Holds(Session& session) : session_(session), threads_(session.loop()) {}

  std::shared_ptr<void> hold(const Capability& file);

 private:
  struct Held {
    Capability file;
    Instant since;
  };

  void renew(Threads& calls);

  Session& session_;
  // Shared with the holds, which may outlive the session.
  std::shared_ptr<std::list<Held>> held_ = std::make_shared<std::list<Held>>();
  bool renewing_ = false;
  Threads threads_;
};

}  // namespace wick::files
