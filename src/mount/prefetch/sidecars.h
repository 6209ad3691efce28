// A *sidecar* is a name that a program makes by adding a suffix to an operand's, as for a precompiled header
// or a picture's metadata. Each job has new ones, so a profile keeps only the suffix, after a slash.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

namespace wick::mount {

class Sidecars {
 public:
  // A command's own inputs mostly come last.
  explicit Sidecars(std::span<const std::string> operands)
      : operands_(operands.end() - std::min(std::ssize(operands), kMostOperands), operands.end()) {}

  // What a profile should keep of the path, if it is a sidecar's.
  std::optional<std::string> pattern_of(std::string_view path) const {
    for (const std::string& operand : operands_) {
      const std::string_view suffix = path.starts_with(operand) ? path.substr(operand.size()) : "";
      if (suffix.starts_with('.') && !suffix.contains('/')) return '/' + std::string(suffix);
    }
    return std::nullopt;
  }

  static bool is_pattern(std::string_view path) { return path.starts_with('/'); }
  void expand(std::string_view pattern, std::vector<std::string>& paths) const {
    for (const std::string& operand : operands_) paths.push_back(operand + std::string(pattern.substr(1)));
  }

 private:
  static constexpr ptrdiff_t kMostOperands = 16;

  std::vector<std::string> operands_;
};

}  // namespace wick::mount
