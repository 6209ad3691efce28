// How a process's ending is written down.
#pragma once

#include <string>

#include "protocol/process.pb.h"

namespace wick::process {

inline constexpr const char* kUnitsLapsed =
    "it held units of a counted limit, and its processor lost touch with the servers";

inline constexpr int kSignalStatus = 128;  // Plus the signal's number, as in a shell.
inline constexpr int kKilledStatus = kSignalStatus + 9;

inline proto::Ending make_ending(proto::Ending::Cause cause, std::string reason, int status = 0) {
  proto::Ending ending;
  ending.set_cause(cause);
  ending.set_reason(std::move(reason));
  ending.set_status(status);
  return ending;
}

// A reason stands in place of the exit status, so the first one gives that too.
inline void add_to_reason(proto::Ending& ending, const std::string& more) {
  if (more.empty()) return;
  if (ending.reason().empty() && ending.cause() == proto::Ending::EXITED)
    ending.set_reason("it exited with status " + std::to_string(ending.status()));
  ending.set_reason(ending.reason().empty() ? more : ending.reason() + ". " + more);
}

}  // namespace wick::process
