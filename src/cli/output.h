// What commands print. Names are bytes, and whatever they hold, they stay text on a terminal and in JSON.
#pragma once

#include <nlohmann/json.hpp>
#include <optional>
#include <string>
#include <string_view>

#include "wick/error.h"

namespace wick::cli {

using Json = nlohmann::ordered_json;

// Strings may hold any bytes. One that is not UTF-8 is written as \udc80 to \udcff, as Python does for file
// names.
std::string json_text(const Json& value);

// How many bytes at the end may be the start of a UTF-8 character whose rest is still to come.
size_t unfinished_character_size(std::string_view bytes);

// Control characters and bytes that are not UTF-8 become \xNN, and a backslash is doubled.
std::string printable(std::string_view bytes);

// These write at once, with no buffer, and hold up the whole loop while the reader is slow: for long output
// beside calls in progress, use `Loop::offload`. A closed pipe ends the process with SIGPIPE.
Result<void> write_all(int descriptor, std::string_view bytes);
Result<void> write_out(std::string_view bytes);
Result<void> print_line(std::string line);
Result<void> print_json(const Json& value);
// The start of the first text that `write_out` could not write, if there was one.
const std::optional<std::string>& unwritten_output();

// One line on stderr, starting with "wick: ". It makes the message printable itself.
void print_error(std::string_view message);

}  // namespace wick::cli
