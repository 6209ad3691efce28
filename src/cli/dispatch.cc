#include "cli/dispatch.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>

#include "cli/callers_locks.h"
#include "cli/output.h"

namespace wick::cli {
namespace {

using Words = std::vector<std::string>;
using Commands = std::span<const Listed>;

// The lines of the commands whose names start with `prefix`.
std::string listing(Commands commands, std::string_view prefix) {
  std::string text;
  for (const Listed& listed : commands) {
    if (listed.name.starts_with(prefix)) text += fmt::format("  {:<18} {}\n", listed.name, listed.summary);
  }
  return text;
}

int print_help(Commands commands, std::string_view prefix) {
  const std::string text =
      fmt::format("Usage: wick COMMAND [OPTIONS]\n\nCommands:\n{}\n`wick COMMAND --help` says more.\n",
                  listing(commands, prefix));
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

// The command's own descriptors would otherwise take these numbers. Each is opened the wrong way round, so
// that using it still fails as it would if it were closed.
void occupy_closed_standard_descriptors() {
  for (const int standard : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    if (::fcntl(standard, F_GETFD) < 0) ::open("/dev/null", standard == STDIN_FILENO ? O_WRONLY : O_RDONLY);
  }
}

}  // namespace

int dispatch(Commands commands, Words words) {
  occupy_closed_standard_descriptors();
  const auto name = find_name(words);
  if (name == words.end()) {
    print_help(commands, "");
    return kExitUsage;
  }
  if (asks_for_help(*name)) return print_help(commands, "");
  const std::string first = *name == "--version" ? "version" : *name;
  const std::string second = name + 1 == words.end() ? "" : name[1];

  auto chosen = std::ranges::find(commands, first + ' ' + second, &Listed::name);
  const bool two_words = chosen != commands.end();
  if (!two_words) chosen = std::ranges::find(commands, first, &Listed::name);
  if (chosen != commands.end()) {
    words.erase(name, name + (two_words ? 2 : 1));
    Command command(chosen->name, chosen->timing, chosen->summary, std::move(words));
    return command.finish(run_under_callers_locks(chosen->name, command, chosen->function), chosen->effect);
  }

  if (listing(commands, first + ' ').empty()) {
    print_error(fmt::format("there is no command '{}'; see `wick --help`", first));
  } else if (asks_for_help(second)) {
    return print_help(commands, first + ' ');
  } else {
    print_error(fmt::format("`wick {0}` needs one of the commands that `wick {0} --help` lists", first));
  }
  return kExitUsage;
}

}  // namespace wick::cli
