// The `wick` program: every command, and every node.
#include <fmt/format.h>

#include <ranges>

#include "cli/dispatch.h"
#include "cli/output.h"
#include "platform/linux/programs.h"
#include "wick/version.h"

namespace wick::cli {
namespace {

// The benchmarks and the checker are a program of their own, so that no server carries them.
Result<void> run_in_tools(std::string_view name, const Command& command) {
  std::vector<std::string> words;
  for (const auto word : std::views::split(name, ' ')) words.emplace_back(word.begin(), word.end());
  words.insert(words.end(), command.words().begin(), command.words().end());
  return become_program(kToolsProgram, std::move(words));
}

constexpr Listed kCommands[] = {
#define WICK_COMMAND(name, function, timing, effect, summary) \
  {name, function, Timing::timing, summary, Effect::effect},
#include "cli/commands.def"
#undef WICK_COMMAND
#define WICK_TOOL(name, function, summary) \
  {name, [](Command& command) { return run_in_tools(name, command); }, Timing::steps, summary},
#include "cli/tools.def"
#undef WICK_TOOL
};

}  // namespace

Result<void> version_command(Command& command) {
  command.parse();
  return command.json() ? print_json({{"version", kVersion}}) : print_line(fmt::format("wick {}", kVersion));
}

}  // namespace wick::cli

int main(int count, char** words) {
  return wick::cli::dispatch(wick::cli::kCommands, {words + 1, words + count});
}
