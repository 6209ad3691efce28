// `wick-tools`, which `wick bench` and `wick verify` become.
#include "cli/dispatch.h"

namespace wick::cli {

#define WICK_TOOL(name, function, summary) Result<void> function(Command& command);
#include "cli/tools.def"
#undef WICK_TOOL

constexpr Listed kTools[] = {
#define WICK_TOOL(name, function, summary) {name, function, Timing::steps, summary},
#include "cli/tools.def"
#undef WICK_TOOL
};

}  // namespace wick::cli

int main(int count, char** words) {
  return wick::cli::dispatch(wick::cli::kTools, {words + 1, words + count});
}
