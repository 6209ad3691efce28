// Picks the command that the first words name, and runs it.
#include <fmt/format.h>

#include <algorithm>

#include "cli/command.h"
#include "cli/output.h"
#include "wick/version.h"

namespace wick::cli {
namespace {

using Words = std::vector<std::string>;

struct Listed {
  std::string_view name;
  Result<void> (*function)(Command&);
  Timing timing;
  std::string_view summary;
};

constexpr Listed kCommands[] = {
#define WICK_COMMAND(name, function, timing, summary) {name, function, Timing::timing, summary},
#include "cli/commands.def"
#undef WICK_COMMAND
};

// The lines of the commands whose names start with `prefix`.
std::string listing(std::string_view prefix) {
  std::string text;
  for (const Listed& listed : kCommands) {
    if (listed.name.starts_with(prefix)) text += fmt::format("  {:<17} {}\n", listed.name, listed.summary);
  }
  return text;
}

int print_help(std::string_view prefix) {
  const std::string text = fmt::format(
      "Usage: wick COMMAND [OPTIONS]\n\nCommands:\n{}\n`wick COMMAND --help` says more.\n", listing(prefix));
  return write_out(text) ? 0 : kExitError;
}

// The options that every command takes may also come before its name.
Words::iterator find_name(Words& words) {
  auto word = words.begin();
  while (word != words.end()) {
    const bool takes_value = (*word == "--dir" || *word == "--timeout") && word + 1 != words.end();
    if (!takes_value && *word != "--json" && !word->starts_with("--dir=") &&
        !word->starts_with("--timeout=")) {
      break;
    }
    word += takes_value ? 2 : 1;
  }
  return word;
}

bool asks_for_help(std::string_view word) { return word == "--help" || word == "-h" || word == "help"; }

int run(Words words) {
  const auto name = find_name(words);
  if (name == words.end()) {
    print_help("");
    return kExitUsage;
  }
  if (asks_for_help(*name)) return print_help("");
  const std::string first = *name == "--version" ? "version" : *name;
  const std::string second = name + 1 == words.end() ? "" : name[1];

  const Listed* chosen = std::ranges::find(kCommands, first + ' ' + second, &Listed::name);
  const bool two_words = chosen != std::end(kCommands);
  if (!two_words) chosen = std::ranges::find(kCommands, first, &Listed::name);
  if (chosen != std::end(kCommands)) {
    words.erase(name, name + (two_words ? 2 : 1));
    Command command(chosen->name, chosen->timing, chosen->summary, std::move(words));
    return command.finish(chosen->function(command));
  }

  if (listing(first + ' ').empty()) {
    print_error(fmt::format("there is no command '{}'; see `wick --help`", first));
  } else if (asks_for_help(second)) {
    return print_help(first + ' ');
  } else {
    print_error(fmt::format("`wick {0}` needs one of the commands that `wick {0} --help` lists", first));
  }
  return kExitUsage;
}

}  // namespace

Result<void> version_command(Command& command) {
  command.parse();
  return command.json() ? print_json({{"version", kVersion}}) : print_line(fmt::format("wick {}", kVersion));
}

}  // namespace wick::cli

int main(int count, char** words) { return wick::cli::run({words + 1, words + count}); }
