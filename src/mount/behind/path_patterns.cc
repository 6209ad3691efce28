#include "mount/behind/path_patterns.h"

#include "wick/entry.h"

namespace wick::mount {
namespace {

constexpr std::string_view kFrameSetting = "WICK_FRAME=";
constexpr std::string_view kDigits = "0123456789";
constexpr size_t kMostRandom = 8;
constexpr size_t kLeastFixed = 2;  // At the start of the name.

std::string_view name_of(std::string_view path) { return path.substr(path.rfind('/') + 1); }

}  // namespace

bool differ_as_random_names(std::string_view one, std::string_view other) {
  if (one.size() != other.size() || one == other) return false;
  const size_t first = std::ranges::mismatch(one, other).in1 - one.begin();
  const size_t rest = std::min(one.size(), first + kMostRandom);
  return first >= one.size() - name_of(one).size() + kLeastFixed && folder_of(one) == folder_of(other) &&
         one.substr(rest) == other.substr(rest);
}

PathPatterns::PathPatterns(const CommandLine& command) : paths_(command.paths()) {
  for (const std::string& setting : command.environment) {
    if (setting.starts_with(kFrameSetting)) frame_ = setting.substr(kFrameSetting.size());
  }
}

// It takes the longest start, and of those one in the same folder.
PathPatterns::Pattern PathPatterns::pattern_of(std::string_view path) const {
  const std::string_view name = name_of(path);
  Pattern pattern;
  std::pair<size_t, bool> best = {0, true};
  for (const bool of_parent : {false, true}) {
    for (size_t index = 0; index < paths_.size(); ++index) {
      const std::string_view whole = of_parent ? folder_of(paths_[index]) : paths_[index];
      const std::string_view given = name_of(whole);
      const std::string_view start = name.starts_with(given) ? given : given.substr(0, given.rfind('.'));
      const std::pair fit = {start.size(), folder_of(whole) == folder_of(path)};
      if (!name.starts_with(start) || fit <= best || (of_parent && whole != path)) continue;
      best = fit;
      pattern.set_path(index);
      pattern.set_of_parent(of_parent);
      pattern.set_dropped(std::string(given.substr(start.size())));
    }
  }
  if (!pattern.has_path() || !best.second) pattern.set_folder(std::string(folder_of(path)));
  pattern.set_middle(std::string(name.substr(best.first)));
  find_frame(pattern);
  return pattern;
}

void PathPatterns::find_frame(Pattern& pattern) const {
  const std::string text = pattern.middle();
  const size_t at = frame_.empty() ? std::string::npos : text.rfind(frame_);
  if (at == std::string::npos) return;
  const size_t end = at + frame_.size();
  size_t begin = at;
  while (begin > 0 && text[begin - 1] == '0') --begin;
  if ((begin > 0 && kDigits.contains(text[begin - 1])) || (end < text.size() && kDigits.contains(text[end])))
    return;
  pattern.set_middle(text.substr(0, begin));
  pattern.set_frame_digits(begin < at ? end - begin : 1);
  pattern.set_end(text.substr(end));
}

std::optional<std::string> PathPatterns::path_of(const Pattern& pattern) const {
  if ((pattern.has_path() && pattern.path() >= paths_.size()) || pattern.frame_digits() > kMaxNameSize ||
      (pattern.frame_digits() > 0 && frame_.empty()))
    return std::nullopt;
  std::string_view given = pattern.has_path() ? paths_[pattern.path()] : std::string_view();
  if (pattern.of_parent()) given = folder_of(given);
  std::string name(name_of(given));
  if (!name.ends_with(pattern.dropped())) return std::nullopt;
  name.replace(name.size() - pattern.dropped().size(), pattern.dropped().size(), pattern.middle());
  if (const size_t digits = pattern.frame_digits(); digits > 0)
    name.append(digits - std::min(digits, frame_.size()), '0').append(frame_);
  name += pattern.end();
  if (!check_name(name)) return std::nullopt;
  const std::string folder(pattern.has_folder() ? pattern.folder() : folder_of(given));
  return folder.empty() ? name : folder + "/" + name;
}

}  // namespace wick::mount
