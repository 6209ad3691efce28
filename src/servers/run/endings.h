// What an attempt's ending means for its task and for its processor.
#pragma once

#include "servers/run/blame.h"
#include "servers/run/placement.h"

namespace wick::run {

// A service that ends sooner than this is started again only after a pause, which doubles each time.
inline constexpr Duration kSoundRun = 10s;

// A command may fail because a change timed out, and that change may still be on its way. A processor reports
// success only once every change has had its answer.
bool needs_fence(const proto::Ending& ending);
// Whether a call that it made may yet start at a user's service.
bool leaves_calls_in_doubt(const proto::Ending& ending);
// Whether a processor's own ending may replace LOST. It must say more, and must not have been caused by the
// fence that the loss is raising.
bool stands_alone(const proto::Ending& ending);

// Gives the task's next state, counts its retries, and keeps each processor's score.
Progress judge(Placement& attempt, Processor& processor, Blame& blame, Instant now);

}  // namespace wick::run
