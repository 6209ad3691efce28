#include "client/jobs/frame_tokens.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <optional>

#include "client/connect/text.h"
#include "wick/entry.h"

namespace wick {
namespace {

constexpr uint32_t kMaxPadding = 64;
constexpr size_t kLongestToken = 32;

// A pair of braces whose content starts with "frame".
struct Token {
  enum class Kind : uint8_t {
    first,
    last,
    each,
    bad_format,      // A token's name, and then something that is no padding.
    unknown,         // Such as `{frames}`, which may be a slip or a part of a script.
    shell_variable,  // After a `$`.
  };
  Kind kind;
  std::string_view text;
  uint32_t width = 1;
};
using Kind = Token::Kind;

Token read_token(std::string_view text, std::string_view content) {
  static constexpr std::pair<std::string_view, Kind> kNames[] = {{"frame", Kind::first},
                                                                 {"frame_start", Kind::first},
                                                                 {"frame_end", Kind::last},
                                                                 {"frame_each", Kind::each}};
  const std::string_view name = content.substr(0, content.find(':'));
  const auto* known = std::ranges::find(kNames, name, &std::pair<std::string_view, Kind>::first);
  if (known == std::end(kNames)) return {Kind::unknown, text};
  Token token{known->second, text};
  if (name == content) return token;
  std::string_view format = content.substr(name.size() + 1);
  if (format.starts_with('%')) format.remove_prefix(1);
  if (format == "d") return token;
  if (format.ends_with('d')) format.remove_suffix(1);
  if (!read_number(format, token.width) || token.width > kMaxPadding) token.kind = Kind::bad_format;
  return token;
}

std::vector<Token> tokens_in(std::string_view text, Spellings spellings = Spellings::all) {
  std::vector<Token> tokens;
  for (size_t at = 0; (at = text.find('{', at)) != std::string_view::npos; ++at) {
    const size_t end = text.substr(at, kLongestToken).find_first_of("{}", 1);
    if (end == std::string_view::npos || text[at + end] != '}') continue;
    std::string content = lower_case(std::string(text.substr(at + 1, end - 1)));
    std::erase(content, ' ');
    if (!content.starts_with("frame")) continue;
    Token token = read_token(text.substr(at, end + 1), content);
    if (spellings == Spellings::of_release_0_1) {
      const bool known = content == text.substr(at + 1, end - 1) && !content.starts_with("frame_start") &&
                         !content.contains('%') && (content == "frame_end" || !content.ends_with('d'));
      if (!known) continue;
    } else if (at > 0 && text[at - 1] == '$') {
      token.kind = Kind::shell_variable;
    }
    tokens.push_back(token);
  }
  return tokens;
}

std::string replaced(std::string_view text, Chunk chunk, std::optional<int32_t> each, Spellings spellings) {
  std::string result;
  const char* copied = text.begin();
  for (const Token& token : tokens_in(text, spellings)) {
    const std::optional<int32_t> frame = token.kind == Kind::first  ? chunk.first
                                         : token.kind == Kind::last ? chunk.last
                                         : token.kind == Kind::each ? each
                                                                    : std::nullopt;
    if (!frame) continue;
    result.append(copied, token.text.begin())
        .append(fmt::format("{:0{}}", *frame, std::max(token.width, 1U)));
    copied = token.text.end();
  }
  return result.append(copied, text.end());
}

bool mentions(std::span<const std::string> texts, const std::string& part) {
  return std::ranges::any_of(texts, [&](const std::string& text) { return text.contains(part); });
}

// Whether the command or its environment assigns the shell variable in a token such as `${frame}`.
bool is_assigned(const FramedCommand& command, std::string_view token) {
  const std::string name(token.begin() + 1,
                         std::find_if(token.begin() + 1, token.end(), [](unsigned char letter) {
                           return std::isalnum(letter) == 0 && letter != '_';
                         }));
  return mentions(command.arguments, name + "=") || mentions(command.arguments, "for " + name) ||
         mentions(command.arguments, "read ") ||
         std::ranges::any_of(command.environment,
                             [&](const auto& each) { return each.starts_with(name + "="); });
}

std::unexpected<Error> not_a_token(std::string_view text) {
  return fail(
      Code::invalid,
      fmt::format("{} would stay as it is in every frame; write {{frame}}, {{frame:04}} or {{frame_end}}",
                  quoted_name(text)));
}

}  // namespace

std::string with_frames(std::string_view text, Chunk chunk, Spellings spellings) {
  return replaced(text, chunk, std::nullopt, spellings);
}

bool is_for_each_frame(std::string_view pattern) {
  return std::ranges::count(tokens_in(pattern), Kind::each, &Token::kind) > 0;
}

std::vector<std::string> outputs_of(std::string_view pattern, Chunk chunk, Spellings spellings) {
  if (std::ranges::count(tokens_in(pattern, spellings), Kind::each, &Token::kind) == 0)
    return {with_frames(pattern, chunk, spellings)};
  std::vector<std::string> paths;
  for (int64_t frame = chunk.first; frame <= chunk.last; ++frame) {
    paths.push_back(replaced(pattern, chunk, static_cast<int32_t>(frame), spellings));
  }
  return paths;
}

Result<void> check_frame_tokens(const FramedCommand& command, std::span<const Chunk> chunks) {
  for (const std::string& output : command.outputs) {
    for (const Token& token : tokens_in(output)) {
      if (token.kind == Kind::shell_variable) return not_a_token("$" + std::string(token.text));
      if (token.kind == Kind::bad_format || token.kind == Kind::unknown) return not_a_token(token.text);
    }
  }
  std::map<Kind, std::string_view> found;
  for (const std::string& argument : command.arguments) {
    for (const Token& token : tokens_in(argument)) found.emplace(token.kind, token.text);
  }
  const bool told_first = found.contains(Kind::first) || mentions(command.arguments, "WICK_FRAME");
  const bool told_last = found.contains(Kind::last) || mentions(command.arguments, "WICK_FRAME_END");
  if (found.contains(Kind::bad_format)) return not_a_token(found[Kind::bad_format]);
  if (found.contains(Kind::each)) {
    return fail(Code::invalid, "{frame_each} is only for --output; give the command {frame} and {frame_end}");
  }
  if (!told_first && !told_last) {
    if (found.contains(Kind::unknown)) return not_a_token(found[Kind::unknown]);
    if (found.contains(Kind::shell_variable) && !is_assigned(command, found[Kind::shell_variable])) {
      return fail(Code::invalid, fmt::format("${} is a shell variable that nothing sets; write {{frame}} or "
                                             "$WICK_FRAME",
                                             found[Kind::shell_variable]));
    }
  }
  const bool chunked = std::ranges::any_of(chunks, [](Chunk chunk) { return chunk.first != chunk.last; });
  if (chunked && told_first && !told_last && std::ranges::none_of(command.outputs, is_for_each_frame)) {
    return fail(
        Code::invalid,
        "with --chunk, {frame} is only the first frame of each chunk, so the others would not be made; "
        "give the command {frame_end} too, or declare an --output with {frame_each}");
  }
  return {};
}

}  // namespace wick
