// Turns a submission into a job: every check comes before the first change.
#pragma once

#include "servers/run/farm.h"

namespace wick::run {

inline constexpr size_t kMaxFramesText = 64 << 10;
std::unexpected<Error> frames_too_long();
// For the name of a tag or of a limit.
Result<void> check_label(std::string_view label);
// Refuses a need that no processor could ever meet. An empty pool refuses nothing.
Result<void> check_fit(Pool& pool, Need need);

// May block, but not once it has added the job and placed what it can.
Result<std::shared_ptr<Job>> submit(Farm& farm, const Call& call, const proto::Submission& submission);

}  // namespace wick::run
