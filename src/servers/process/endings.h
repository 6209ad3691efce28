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

}  // namespace wick::process
