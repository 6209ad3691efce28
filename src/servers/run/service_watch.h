// Moves services off processors that have gone silent or are being drained. A pulse every few seconds is too
// slow for that, so the few processors that run services are asked for a sign of life several times a second.
//
// A wrong guess costs only a restart: the old instance is fenced, and loses the port to the new one.
#pragma once

#include "servers/run/attempts.h"

namespace wick::run {

class ServiceWatch {
 public:
  ServiceWatch(ServerContext& context, Pool& pool, Attempts& attempts)
      : context_(context), pool_(pool), attempts_(attempts), threads_(context.loop()) {}

  void start();
  void close() { threads_.cancel(); }

 private:
  void end_unused_promises();
  bool keep_room_elsewhere(const Placement& attempt);
  void tick(Processor& processor);

  ServerContext& context_;
  Pool& pool_;
  Attempts& attempts_;
  // By processor. Counted in ticks, so that time in which this server was paused does not count.
  std::map<uint64_t, int> unanswered_;
  Threads threads_;
};

}  // namespace wick::run
