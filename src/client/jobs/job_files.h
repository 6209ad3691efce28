// What a job's mount and its processor tell each other about the files that the job has written.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>

#include "protocol/process.pb.h"
#include "wick/entry.h"

namespace wick {

// What paths will stand for if the attempt succeeds, where that differs from what the servers have. An
// entry has a version only if no more than its mode or time has been changed.
using HeldOutputs = std::map<std::string, std::optional<Entry>>;
// Whether the attempt has succeeded, given that all its other files are saved. May block.
using Verdict = std::function<bool(const HeldOutputs&)>;

struct SettledFiles {
  // An error if any file could not be saved, even if its writer ignored that, or if a change has an unknown
  // outcome.
  Result<void> saved = {};
  // One line that names what went into the history unfinished, if anything did.
  std::string unfinished = {};
  proto::Waits waits = {};
  bool in_doubt = false;  // The process has no fence, and one of its changes may yet take effect.
};

}  // namespace wick
