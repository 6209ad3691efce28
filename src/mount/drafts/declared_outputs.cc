#include "mount/drafts/declared_outputs.h"

#include <algorithm>
#include <ranges>

namespace wick::mount {
namespace {

bool is_within(std::string_view path, std::string_view top) {
  return path.starts_with(top) && (path.size() == top.size() || path[top.size()] == '/');
}

}  // namespace

void DeclaredOutputs::declare(std::span<const std::string> paths) {
  for (const std::string& path : paths) {
    paths_.insert(path);
    names_.insert(path.substr(path.rfind('/') + 1));
  }
}

// A hidden directory's inode has no parent any more, so the way up goes through the place that it had.
std::string DeclaredOutputs::path_of(Place place) const {
  std::string path = place.path();
  for (size_t steps = 0; steps < removed_.size(); ++steps) {
    const Inode* top = place.parent.get();
    while (top->parent) top = top->parent.get();
    const auto above = removed_.find(top->entry.capability.object);
    if (top->id == FUSE_ROOT_ID || above == removed_.end()) break;
    place = above->second;
    path.insert(0, place.path());
  }
  return path;
}

void DeclaredOutputs::hide(const Place& place, std::optional<uint64_t> directory) {
  if (directory) removed_.insert_or_assign(*directory, place);
  hidden_.emplace(Key(place.parent->entry.capability.object, place.name), place);
}

bool DeclaredOutputs::hides(const Inode& directory, const std::string& name) const {
  return !hidden_.empty() && hidden_.contains({directory.entry.capability.object, name});
}

bool DeclaredOutputs::hides_any_in(const Inode& directory) const {
  const auto first = hidden_.lower_bound({directory.entry.capability.object, {}});
  return first != hidden_.end() && first->first.first == directory.entry.capability.object;
}

void DeclaredOutputs::show(const Place& place) {
  hidden_.erase({place.parent->entry.capability.object, place.name});
}

std::vector<std::string> DeclaredOutputs::hidden_paths() const {
  std::vector<std::string> found;
  for (const Place& place : hidden_ | std::views::values) {
    const std::string top = path_of(place);
    for (auto path = paths_.lower_bound(top); path != paths_.end() && path->starts_with(top); ++path) {
      if (is_within(*path, top)) found.push_back(*path);
    }
  }
  return found;
}

Result<void> DeclaredOutputs::remove_hidden(std::string_view path) {
  // In this order a directory comes after what is in it.
  std::map<std::string, Place, std::greater<>> wanted;
  for (const Place& place : hidden_ | std::views::values) {
    if (std::string own = path_of(place); is_within(own, path)) wanted.emplace(std::move(own), place);
  }
  for (const Place& place : wanted | std::views::values) {
    const Result<Entry> removed = committer_.change(place.target(), Removal::any);
    if (!removed && removed.error().code != Code::not_found) return fail(removed.error());
    show(place);
  }
  return {};
}

}  // namespace wick::mount
