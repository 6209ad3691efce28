// Everything that decodes bytes or text from outside, as functions that panic if they find a fault.
#pragma once

#include <map>
#include <string>
#include <string_view>

namespace wick::fuzz {

using Function = void (*)(std::string_view input);

// A target's corpus is corpus/NAME.hex, one input to a line.
const std::map<std::string, Function>& targets();

void check_datagrams(std::string_view input);
void check_server(std::string_view input);
void check_client(std::string_view input);
void check_envelopes(std::string_view input);

void check_capabilities(std::string_view input);
void check_paths(std::string_view input);
void check_values(std::string_view input);
void check_commands(std::string_view input);
void check_names_shown(std::string_view input);

void check_settings(std::string_view input);
void check_tickets(std::string_view input);
void check_archives(std::string_view input);
void check_histories(std::string_view input);

void check_requests(std::string_view input);
void check_replies(std::string_view input);
void check_index(std::string_view input);

void check_schemas(std::string_view input);
void check_log(std::string_view input);
void check_volume(std::string_view input);

}  // namespace wick::fuzz
