// Names, and the text of targets.
#include "wick/entry.h"

#include <fmt/format.h>

#include <algorithm>

#include "client/connect/text.h"

namespace wick {
namespace {

constexpr size_t kCapabilityTextSize = 32 + 1 + 16 + 1 + 8 + 1 + 32;

// This test is loose on purpose, so that a mistyped capability is reported as one and not looked up as a
// name.
bool resembles_capability(std::string_view word) {
  return word.size() > kCapabilityTextSize / 2 && std::ranges::count(word, ':') == 3;
}

std::string_view take_component(std::string_view& path) {
  const std::string_view first = path.substr(0, path.find('/'));
  path.remove_prefix(std::min(first.size() + 1, path.size()));
  return first;
}

}  // namespace

std::string_view kind_name(EntryKind kind) {
  switch (kind) {
    case EntryKind::file:
      return "file";
    case EntryKind::directory:
      return "directory";
    case EntryKind::symlink:
      return "symlink";
    case EntryKind::other:
      break;
  }
  return "other";
}

Result<void> check_name(std::string_view name) {
  if (name.size() > kMaxNameSize) {
    return fail(Code::name_too_long,
                fmt::format("a name has {} bytes; the most is {}", name.size(), kMaxNameSize));
  }
  if (name.empty() || name == "." || name == ".." || name.contains('/') || name.contains('\0')) {
    return fail(Code::invalid, quoted_name(name) + " cannot be a name");
  }
  return {};
}

std::string quoted_name(std::string_view name) { return fmt::format("{:?}", name); }

Result<Target> Target::parse(const Capability& root, std::string_view text) {
  if (text.empty()) return fail(Code::invalid, "the target is empty: give a path or a capability");
  Target target{root};
  if (resembles_capability(tidy_text(text.substr(0, text.find('/'))))) {
    target.start = WICK_TRY(Capability::parse(tidy_text(take_component(text))));
  }
  while (!text.empty()) {
    const std::string_view name = take_component(text);
    if (name.empty() || name == ".") continue;
    if (name == "..") {
      if (!target.names.empty()) target.names.pop_back();
      continue;
    }
    WICK_TRY(check_name(name));
    if (target.names.size() == kMaxPathDepth) {
      return fail(Code::name_too_long, fmt::format("a path can have at most {} names", kMaxPathDepth));
    }
    target.names.emplace_back(name);
  }
  return target;
}

Target Target::child(std::string name) const {
  Target longer = *this;
  longer.names.push_back(std::move(name));
  return longer;
}

}  // namespace wick
