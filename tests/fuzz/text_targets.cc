// Parsers of what people type and of small fixed records. What one accepts must print back to the same value.
#include <algorithm>
#include <sstream>

#include "cli/output.h"
#include "client/connect/seeds.h"
#include "client/connect/text.h"
#include "client/files/content.h"
#include "client/jobs/frame_tokens.h"
#include "client/jobs/frames.h"
#include "fuzz/targets.h"
#include "mount/behind/path_patterns.h"
#include "mount/prefetch/references.h"
#include "platform/encoding.h"
#include "wick/entry.h"

namespace wick::fuzz {

void check_capabilities(std::string_view input) {
  if (const auto parsed = Capability::parse(input)) {
    WICK_CHECK((parsed->rights & ~kAllRights) == 0 && Capability::parse(parsed->text()).value() == *parsed);
  }
  if (const auto parsed = Capability::from_wire(input)) {
    WICK_CHECK((parsed->rights & ~kAllRights) == 0 && parsed->wire() == input);
  }
  if (const auto port = Port::parse(input)) WICK_CHECK(Port::parse(port->text()).value() == *port);
  if (const auto rights = parse_rights(input)) WICK_CHECK((*rights & ~kAllRights) == 0);
  if (const auto content = files::Content::parse(input)) WICK_CHECK(content->wire() == input);
}

void check_paths(std::string_view input) {
  const auto target = Target::parse({}, input);
  if (!target) return WICK_CHECK(!target.error().message.contains('\n'));
  for (const std::string& name : target->names) {
    WICK_CHECK(!name.empty() && name != "." && name != ".." && !name.contains('/') && !name.contains('\0'));
  }
}

void check_values(std::string_view input) {
  if (const auto address = Address::parse(input)) WICK_CHECK(Address::parse(address->text()) == address);
  if (const auto bytes = from_hex(input)) WICK_CHECK(from_hex(to_hex(*bytes)) == bytes);
  if (const auto time = parse_duration(input)) WICK_CHECK(*time >= 0ns);
  if (const auto seed = parse_seed(input)) WICK_CHECK(!seed->host.empty());
  std::ignore = parse_size(input);
  std::ignore = tidy_frames(input);
  std::ignore = with_frames(input, {1, 2});
  if (const auto chunks = parse_frames(input, 3)) {
    const auto out_of_order = [](Chunk first, Chunk second) { return first.last >= second.first; };
    WICK_CHECK(std::ranges::adjacent_find(*chunks, out_of_order) == chunks->end());
  }
}

void check_commands(std::string_view input) {
  std::vector<std::string> words;
  std::istringstream in{std::string(input)};
  for (std::string word; std::getline(in, word, ' ');) words.push_back(word);
  const mount::CommandLine command = {"/a", words, words, {{"/wick", "/"}}};
  for (const std::string& path : command.paths()) WICK_CHECK(!path.starts_with('/'));
  WICK_CHECK(command.without_files().size() <= 4 * input.size() + 1);
  if (mount::PathPatterns::Pattern pattern; !words.empty() && pattern.ParseFromString(words.back()))
    WICK_CHECK(mount::PathPatterns(command).path_of(pattern) != "");
  for (const std::string_view path : mount::references_in(input)) WICK_CHECK(input.contains(path));
}

void check_names_shown(std::string_view input) {
  const auto is_control = [](unsigned char byte) { return byte < ' ' || byte == 0x7f; };
  const std::string shown = cli::printable(input);
  WICK_CHECK(std::ranges::none_of(shown, is_control) &&
             std::ranges::none_of(cli::json_text(input), is_control));
  WICK_CHECK(cli::Json::parse(cli::json_text(shown)) == shown);
}

}  // namespace wick::fuzz
