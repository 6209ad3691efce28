// Wick's programs, which are installed side by side.
#pragma once

#include <filesystem>
#include <string>
#include <string_view>
#include <vector>

#include "wick/error.h"

namespace wick {

inline constexpr std::string_view kToolsProgram = "wick-tools";

// The program that runs commands and nodes: this one, or for the tools the `wick` beside them.
std::filesystem::path wick_program();
// Replaces this process with the program of that name beside it. Returns only if that fails.
Result<void> become_program(std::string_view name, std::vector<std::string> arguments);

}  // namespace wick
