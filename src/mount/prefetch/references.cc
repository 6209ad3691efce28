#include "mount/prefetch/references.h"

#include <algorithm>
#include <array>

namespace wick::mount {
namespace {

constexpr size_t kBytesSniffed = 512;

constexpr std::array<bool, 256> kInPath = [] {
  std::array<bool, 256> table = {};
  for (size_t letter = 0; letter < table.size(); ++letter) {
    table[letter] = (letter >= 'a' && letter <= 'z') || (letter >= 'A' && letter <= 'Z') ||
                    (letter >= '0' && letter <= '9') || letter >= 0x80 ||
                    std::string_view("._-+/").contains(static_cast<char>(letter));
  }
  return table;
}();

bool in_path(char letter) { return kInPath[static_cast<uint8_t>(letter)]; }
bool is_letter(char letter) { return (letter | 0x20) >= 'a' && (letter | 0x20) <= 'z'; }
bool ends_line(char letter) { return letter == '\n' || letter == '\r'; }

// `before` is all the text up to the word.
bool is_reference(std::string_view before, std::string_view word, char next) {
  const char last = before.empty() ? '\n' : before.back();
  const bool marked = word.find_first_of("./") != std::string_view::npos;
  if (!marked && last != '<') return false;
  if (word.ends_with('.') || word.starts_with("//") || std::ranges::none_of(word, is_letter)) return false;
  // A word in angle brackets that follows a name is a template's argument.
  if (last == '<') return next == '>' && (marked || before.ends_with(" <"));
  return (last == next && std::string_view("\"'@").contains(last)) || word.contains('/') ||
         (ends_line(last) && ends_line(next));
}

}  // namespace

std::vector<std::string_view> references_in(std::string_view text) {
  std::vector<std::string_view> found;
  if (text.substr(0, kBytesSniffed).contains('\0')) return found;
  for (auto start = text.begin(); (start = std::find_if(start, text.end(), in_path)) != text.end();) {
    const auto end = std::find_if_not(start, text.end(), in_path);
    if (is_reference({text.begin(), start}, {start, end}, end == text.end() ? '\n' : *end))
      found.emplace_back(start, end);
    start = end;
  }
  return found;
}

}  // namespace wick::mount
