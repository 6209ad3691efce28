#include "client/names/branch.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <vector>

namespace wick {
namespace {

// Any number of links may each have a copy of a directory. But links below links multiply: thirty
// directories that each link to the one before twice would make a thousand million copies.
constexpr size_t kMostCopiesBelowALink = 16;

}  // namespace

Result<void> Branch::require_room_below() const {
  if (depth_ >= kMaxPathDepth)
    return fail(Code::name_too_long, "it lies too deep: move a part of the tree up");
  return {};
}

Result<Branch> Branch::below(const Entry& directory) const {
  WICK_TRY(require_room_below());
  Branch child(directory.capability, directory.name);
  child.parent_ = this;
  child.depth_ = depth_ + 1;
  if (directory.home && !copies_) return child;

  for (const Branch* above = this; above != nullptr; above = above->parent_) {
    if (above->directory_.same_object(directory.capability))
      return fail(Code::invalid, "it links to a directory above it");
  }
  child.copies_ = copies_ ? copies_ : std::make_shared<std::unordered_map<uint64_t, size_t>>();
  if (++(*child.copies_)[directory.capability.object] > kMostCopiesBelowALink) {
    return fail(Code::too_large,
                fmt::format("it has been copied {} times already below one link", kMostCopiesBelowALink));
  }
  return child;
}

std::string Branch::path(std::string_view name) const {
  std::vector<std::string_view> names{name};
  for (const Branch* at = this; at != nullptr; at = at->parent_) names.push_back(at->name_);
  std::erase(names, "");
  return fmt::format("{}", fmt::join(names.rbegin(), names.rend(), "/"));
}

}  // namespace wick
