// Picks the command that the first words name, and runs it.
#pragma once

#include <span>

#include "cli/command.h"

namespace wick::cli {

struct Listed {
  std::string_view name;
  Result<void> (*function)(Command&);
  Timing timing;
  std::string_view summary;
  Effect effect = Effect::changes;
};

// Gives the exit status.
int dispatch(std::span<const Listed> commands, std::vector<std::string> words);

}  // namespace wick::cli
