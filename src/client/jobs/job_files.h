// What a job's mount and its processor tell each other about the files that the job has written.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <string_view>

#include "protocol/process.pb.h"
#include "wick/entry.h"

namespace wick {

// What paths will stand for if the attempt succeeds, where that differs from what the servers have. An
// entry has a version only if no more than its mode or time has been changed.
using HeldOutputs = std::map<std::string, std::optional<Entry>>;
// Whether the job has looked that path up, by any spelling. May block.
using HasLookedAt = std::function<Result<bool>(const std::string& path)>;
// Whether the attempt has succeeded, given that all its other files are saved. May block.
using Verdict = std::function<bool(const HeldOutputs&, const HasLookedAt&)>;

// What a report says after the path of an outdated output.
inline constexpr std::string_view kOutdated =
    "was changed by an attempt that failed or is still running, and this one has not written it afresh; "
    "remove "
    "any stamp that says it is done, or touch it outside a job to accept the old version";

struct SettledFiles {
  // An error if any file could not be saved, even if its writer ignored that, or if a change has an unknown
  // outcome.
  Result<void> saved = {};
  // One line that names what went into the history unfinished, if anything did.
  std::string unfinished = {};
  proto::Waits waits = {};
  bool in_doubt = false;    // The process has no fence, and one of its changes may yet take effect.
  bool met_outage = false;  // A call or a save failed for want of servers.
};

}  // namespace wick
