// Tells new files' holders of them, so that their first reads do not wait while those ask for verdicts. The
// files of one commit share a call to each holder.
#pragma once

#include <map>
#include <vector>

#include "protocol/cluster.h"
#include "protocol/file.wick.h"
#include "wick/session.h"
#include "wick/threads.h"

namespace wick::files {

class PermitPrimer {
 public:
  PermitPrimer(Session& session, const Capability& server_pass)
      : session_(session), pass_(server_pass), threads_(session.loop()) {}

  // Never blocks.
  void announce(const Capability& file, std::string_view description);

 private:
  static constexpr size_t kMostExpected = 256;

  void tell_holders();

  Session& session_;
  Capability pass_;
  Instant last_saved_{};
  std::map<ServerId, std::vector<Capability>> gathered_;
  Threads threads_;
};

}  // namespace wick::files
