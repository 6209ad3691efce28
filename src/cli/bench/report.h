// The benchmark's figures, for programs and for people.
#pragma once

#include <string>

#include "cli/bench/measurements.h"
#include "cli/bench/workload.h"
#include "cli/output.h"

namespace wick::bench {

// Times are in milliseconds.
cli::Json report(const StudioOptions& options, const Workload& workload, const Measurements& measured);
std::string report_text(const cli::Json& figures);

}  // namespace wick::bench
