#include "client/jobs/frame_tokens.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <numeric>
#include <optional>
#include <set>

#include "client/connect/text.h"
#include "client/jobs/job_paths.h"
#include "wick/entry.h"

namespace wick {
namespace {

constexpr uint32_t kMaxPadding = 64;
constexpr size_t kLongestToken = 32;

// A pair of braces whose content is a token, or resembles one.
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

bool is_name_letter(unsigned char letter) { return std::isalnum(letter) != 0 || letter == '_'; }

std::string_view leading_name(std::string_view text) {
  return {text.begin(), std::ranges::find_if_not(text, is_name_letter)};
}

// Whether the name has the word "frame", or is that word with its letters jumbled, or one left out,
// doubled or mistyped.
bool resembles_frame(std::string name) {
  constexpr std::string_view kSortedLetters = "aefmr";
  if (name == "wick_frame") return false;
  if (name.starts_with("frame") || name.ends_with("_frame")) return true;
  constexpr std::string_view kWord = "frame";
  if (name.size() == kWord.size() && name != "flame" && name != "fname" &&
      std::inner_product(name.begin(), name.end(), kWord.begin(), 0, std::plus(), std::not_equal_to()) == 1)
    return true;
  if (!name.starts_with('f') || name == "farm" || name.size() > kSortedLetters.size() + 1) return false;
  name.erase(std::unique(name.begin(), name.end()), name.end());
  std::ranges::sort(name);
  return name.size() + 1 >= kSortedLetters.size() && std::ranges::includes(kSortedLetters, name);
}

std::vector<Token> tokens_in(std::string_view text, Spellings spellings = Spellings::all) {
  std::vector<Token> tokens;
  for (size_t at = 0; (at = text.find('{', at)) != std::string_view::npos; ++at) {
    const size_t end = text.substr(at, kLongestToken).find_first_of("{}", 1);
    if (end == std::string_view::npos || text[at + end] != '}') continue;
    std::string content = lower_case(std::string(text.substr(at + 1, end - 1)));
    std::erase(content, ' ');
    if (!resembles_frame(std::string(leading_name(content)))) continue;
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

std::string name_in(const Token& token) {
  return std::string(leading_name(token.text.substr(token.text.find_first_not_of("{ "))));
}

// Whether a script gives the name a value, perhaps as a parameter or in a tuple. An option such as
// `--frame=1` does not.
bool assigns(std::string_view script, std::string_view name) {
  if (script.contains(fmt::format("${{{}:=", name))) return true;
  for (size_t at = 0; (at = script.find(name, at)) != std::string_view::npos; ++at) {
    if (at > 0 && !std::string_view(" \t\n;&|(,'\"`").contains(script[at - 1])) continue;
    if (leading_name(script.substr(at)) != name) continue;
    const std::string_view after = script.substr(at + name.size());
    std::string_view statement = script.substr(0, at);
    statement.remove_prefix(statement.find_last_of(";\n") + 1);
    const bool is_in_list = after.starts_with(',') || after.starts_with(')') || after.starts_with(':');
    if (after.starts_with('=') || after.starts_with(" =") || is_in_list || statement.contains("for ") ||
        statement.contains("read "))
      return true;
  }
  return false;
}

// Whether the command or its environment sets the variable in a token such as `${frame}`.
bool is_assigned(const FramedCommand& command, const Token& token) {
  const std::string name = name_in(token);
  return std::ranges::any_of(command.arguments, [&](const auto& each) { return assigns(each, name); }) ||
         std::ranges::any_of(command.environment,
                             [&](const auto& each) { return each.starts_with(name + "="); });
}

bool has_known_name(const Token& token) {
  return read_token(token.text, lower_case(name_in(token))).kind != Kind::unknown;
}

// Whether braces that are no token are a script's own, as in awk's `{frames++}` and Python's
// `f"{frame_rate}"`.
bool is_code(const FramedCommand& command, const Token& token) {
  return token.text.contains("++") || token.text.find_first_of("([$\"'") != std::string_view::npos ||
         (!has_known_name(token) && (token.text.contains('=') || is_assigned(command, token)));
}

// The start of a token whose closing brace is missing.
std::optional<std::string_view> unclosed_token(std::string_view text) {
  if (std::ranges::count(text, '{') <= std::ranges::count(text, '}')) return std::nullopt;
  for (size_t at = 0; (at = text.find("{frame", at)) != std::string_view::npos; ++at) {
    const size_t end = text.find_first_of("{}", at + 1);
    if (end == std::string_view::npos || text[end] == '{')
      return text.substr(at, std::min(end - at, kLongestToken));
  }
  return std::nullopt;
}

std::unexpected<Error> not_a_token(std::string_view text) {
  return fail(
      Code::invalid,
      fmt::format("{} would stay as it is in every frame; write {{frame}}, {{frame:04}} or {{frame_end}}",
                  quoted_name(text)));
}

// Braces round one word, where only a frame's number makes sense: in a file's name, or with a padding.
std::optional<std::string_view> stand_in_for_token(const FramedCommand& command, std::string_view text) {
  for (size_t at = 0; (at = text.find('{', at)) != std::string_view::npos; ++at) {
    const std::string_view name = leading_name(text.substr(at + 1, kLongestToken));
    const size_t end = text.find_first_not_of(":%d0123456789", at + 1 + name.size());
    if (name.empty() || std::isdigit(static_cast<unsigned char>(name.front())) != 0 ||
        end == std::string_view::npos || text[end] != '}')
      continue;
    const Token token{Kind::unknown, text.substr(at, end + 1 - at)};
    if ((at > 0 && std::string_view("$%").contains(text[at - 1])) || is_assigned(command, token)) continue;
    const std::string word = lower_case(std::string(name));
    const auto shared =
        std::ranges::count_if(std::string_view("frame"), [&](char letter) { return word.contains(letter); });
    const bool is_near = word == "f" || word.contains("frame") ||
                         (shared >= 3 && std::ssize(word) <= shared + 1 && word.contains('r'));
    if (is_near || token.text.contains(':') || text.substr(end).starts_with("}.")) return token.text;
  }
  return std::nullopt;
}

// With no good token in the arguments, or in an output, all the frames would write one file.
Result<void> check_stand_ins(const FramedCommand& command, bool has_good_token) {
  for (const std::string& output : command.outputs) {
    const auto word = tokens_in(output).empty() ? stand_in_for_token(command, output) : std::nullopt;
    if (word) return not_a_token(*word);
  }
  for (const std::string& argument : command.arguments) {
    const auto word = has_good_token ? std::nullopt : stand_in_for_token(command, argument);
    if (word) return not_a_token(*word);
  }
  return {};
}

// `has_good_token` says whether the command learns its frame in some other way.
Result<void> check_argument(const FramedCommand& command, std::string_view argument, bool has_good_token) {
  if (const auto unclosed = unclosed_token(argument)) return not_a_token(*unclosed);
  for (const Token& token : tokens_in(argument)) {
    if (token.kind == Kind::bad_format) return not_a_token(token.text);
    if (token.kind == Kind::unknown) {
      // Some programs have tokens of their own, which they mark so.
      const bool is_marked = std::string_view(argument.begin(), token.text.begin()).ends_with('%');
      if (!has_good_token || !(is_marked || is_code(command, token))) return not_a_token(token.text);
    }
    if (token.kind != Kind::shell_variable || is_assigned(command, token)) continue;
    // A file that the script reads may set a variable such as FRAME_RATE.
    const std::string name = name_in(token);
    const bool has_default = token.text.find_first_of("-=+?") != std::string_view::npos;
    const bool is_slip =
        !has_default && (lower_case(name) == "frame" || (has_known_name(token) && name == lower_case(name)));
    if (is_slip || (!has_good_token && lower_case(name).starts_with("frame"))) {
      return fail(Code::invalid, fmt::format("${} is a shell variable that nothing sets; write {{frame}} or "
                                             "$WICK_FRAME",
                                             token.text));
    }
  }
  return {};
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

// A pattern that lacks the frame shows in the first two tasks, so a huge job need not be gone through.
Result<void> check_own_outputs(std::span<const std::string> patterns, std::span<const Chunk> chunks) {
  constexpr size_t kMostCompared = 100'000;
  std::map<std::string, size_t> tasks;
  for (size_t task = 0; task < chunks.size(); ++task) {
    for (const std::string& pattern : patterns) {
      if (tasks.size() >= kMostCompared) return {};
      for (const std::string& path : outputs_of(pattern, chunks[task])) {
        const auto known = tasks.emplace(normal_path(path), task).first;
        if (known->second == task) continue;
        return fail(
            Code::invalid,
            fmt::format("frames {} and {} would both have the output {}; put {{frame}} in its name, or "
                        "leave a file that they share undeclared",
                        chunks[known->second].first, chunks[task].first, quoted_name(path)));
      }
    }
  }
  return {};
}

Result<void> check_frame_tokens(const FramedCommand& command, std::span<const Chunk> chunks) {
  for (const std::string& text : command.fixed) {
    for (const Token& token : tokens_in(text)) {
      if (token.kind == Kind::shell_variable) continue;
      return fail(Code::invalid,
                  fmt::format("{} would stay as it is in {}: tokens work only in the command's arguments "
                              "and in --output",
                              token.text, quoted_name(text)));
    }
  }
  for (const std::string& output : command.outputs) {
    if (const auto unclosed = unclosed_token(output)) return not_a_token(*unclosed);
    for (const Token& token : tokens_in(output)) {
      if (token.kind == Kind::shell_variable) return not_a_token("$" + std::string(token.text));
      if (token.kind == Kind::bad_format || token.kind == Kind::unknown) return not_a_token(token.text);
    }
  }
  std::set<Kind> found;
  for (const std::string& argument : command.arguments) {
    for (const Token& token : tokens_in(argument)) found.insert(token.kind);
  }
  const bool told_first = found.contains(Kind::first) || mentions(command.arguments, "WICK_FRAME");
  const bool told_last = found.contains(Kind::last) || mentions(command.arguments, "WICK_FRAME_END");
  if (found.contains(Kind::each)) {
    return fail(Code::invalid, "{frame_each} is only for --output; give the command {frame} and {frame_end}");
  }
  for (const std::string& argument : command.arguments)
    WICK_TRY(check_argument(command, argument, told_first || told_last));
  WICK_TRY(check_stand_ins(command, told_first || told_last));
  const bool chunked = std::ranges::any_of(chunks, [](Chunk chunk) { return chunk.first != chunk.last; });
  if (chunked && told_first && !told_last && std::ranges::none_of(command.outputs, is_for_each_frame)) {
    return fail(
        Code::invalid,
        "with --chunk, {frame} is only the first frame of each chunk, so the others would not be made; "
        "give the command {frame_end} too, or declare an --output with {frame_each}");
  }
  return check_own_outputs(command.outputs, chunks);
}

}  // namespace wick
