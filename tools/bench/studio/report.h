// The benchmark's figures, for programs and for people.
#pragma once

#include <string>

#include "cli/output.h"
#include "tools/bench/studio/measurements.h"
#include "tools/bench/studio/workload.h"

namespace wick::bench {

// Times are in milliseconds.
cli::Json report(const StudioOptions& options, const Measurements& measured);
std::string report_text(const cli::Json& figures);

}  // namespace wick::bench
