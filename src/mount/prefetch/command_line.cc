#include "mount/prefetch/command_line.h"

#include <algorithm>
#include <charconv>
#include <climits>
#include <set>

#include "platform/encoding.h"

namespace wick::mount {
namespace {

constexpr size_t kMostWords = 8192;

// One argument may be a whole script for a shell, or a list.
template <typename Visit>
void each_word(std::string_view text, Visit visit) {
  constexpr std::string_view kSeparators = " \t\n\r\"'`;&|<>()=,:@?";
  while (!text.empty()) {
    const size_t size = std::min(text.find_first_of(kSeparators), text.size());
    if (size > 0) visit(text.substr(0, size));
    text.remove_prefix(std::min(size + 1, text.size()));
  }
}

bool is_option(std::string_view word) { return word.starts_with('-') || word.starts_with('+'); }
bool is_digit(char letter) { return letter >= '0' && letter <= '9'; }

void append_without_numbers(std::string& out, std::string_view word) {
  for (const char letter : word) {
    if (!is_digit(letter) || !out.ends_with('#')) out += is_digit(letter) ? '#' : letter;
  }
  out += '\0';
}

// This treats `..` as plain text, which is wrong after a symlink but good enough for a guess.
void descend(std::string& from, std::string_view path) {
  while (!path.empty()) {
    const std::string_view name = path.substr(0, path.find('/'));
    path.remove_prefix(std::min(name.size() + 1, path.size()));
    if (name == "..") {
      from.resize(folder_of(from).size());
    } else if (!name.empty() && name != ".") {
      from.append(from.empty() ? "" : "/").append(name);
    }
  }
}

}  // namespace

std::string_view folder_of(std::string_view path) {
  const size_t slash = path.rfind('/');
  return path.substr(0, slash == std::string_view::npos ? 0 : slash);
}

std::array<std::string_view, 2> paths_in_word(std::string_view word) {
  if (!is_option(word)) return {word};
  const size_t slash = word.find('/');
  return {word.size() > 2 && word[1] != '-' ? word.substr(2) : "",
          slash == std::string_view::npos ? "" : word.substr(slash)};
}

std::vector<std::string> CommandLine::roots() const {
  std::vector<std::string> folders;
  for (const Mount& mount : mounts) {
    if (mount.shows == "/") folders.push_back(mount.folder);
  }
  return folders;
}

std::optional<std::string> CommandLine::locate(std::string_view from, std::string_view path) const {
  if (path.empty() || path.size() > PATH_MAX) return std::nullopt;
  if (path.starts_with('/')) {
    const auto mount = std::ranges::find_if(mounts, [&](const Mount& each) {
      return path.starts_with(each.folder) &&
             (path.size() == each.folder.size() || path[each.folder.size()] == '/');
    });
    if (mount == mounts.end()) return std::nullopt;
    path.remove_prefix(mount->folder.size());
    from = mount->shows;
  }
  std::string found;
  descend(found, from);
  descend(found, path);
  return found;
}

std::vector<std::string> CommandLine::paths() const {
  std::vector<std::string> found;
  std::set<std::string, std::less<>> seen;
  const auto add = [&](std::string_view path) {
    const auto located = found.size() < kMostWords ? locate(directory, path) : std::nullopt;
    if (located && seen.insert(*located).second) found.push_back(*located);
  };
  for (const std::string& argument : arguments) {
    if (!is_option(argument) && !argument.contains('\n')) add(argument);
    each_word(argument, [&](std::string_view word) {
      for (const std::string_view path : paths_in_word(word)) add(path);
    });
  }
  for (const std::string& variable : environment) {
    each_word(variable, [&](std::string_view word) {
      if (!word.starts_with('/')) return;
      add(word);
      if (variable.starts_with("PATH=") && !arguments.empty() && !arguments.front().contains('/'))
        add(std::string(word) + '/' + arguments.front());
    });
  }
  return found;
}

std::string CommandLine::without_numbers(Folders folders) const {
  std::string text = directory + '\0';
  for (const std::string& argument : arguments) {
    append_without_numbers(text, argument);
    if (folders == Folders::kept)
      each_word(argument, [&](std::string_view word) { text += folder_of(word); });
  }
  return text;
}

std::string CommandLine::numbers() const {
  constexpr size_t kMostBytes = 64 * sizeof(uint32_t);
  std::string numbers;
  for (const std::string& argument : arguments) {
    const char* end = argument.data() + argument.size();
    for (const char* at = std::find_if(argument.data(), end, is_digit);
         at != end && numbers.size() < kMostBytes; at = std::find_if(at, end, is_digit)) {
      uint32_t number = UINT32_MAX;
      at = std::from_chars(at, end, number).ptr;
      numbers += big_endian(number);
    }
  }
  return numbers;
}

std::string CommandLine::without_files() const {
  std::set<std::string> words;
  for (const std::string& argument : arguments) {
    each_word(argument, [&](std::string_view word) {
      const size_t dot = word.rfind('.');
      const bool has_extension = dot != std::string_view::npos && !word.substr(dot).contains('/');
      std::string kept;
      append_without_numbers(kept, has_extension ? word.substr(dot) : word);
      words.insert(std::move(kept));
    });
  }
  std::string text = arguments.empty() ? "" : arguments.front();
  for (const std::string& word : words) text += word;
  return text;
}

}  // namespace wick::mount
