#include "servers/directory/ancestry.h"

#include <map>

#include "servers/directory/reading.h"

namespace wick::directory {
namespace {

constexpr size_t kMostHints = 16 * kMostAncestors;
constexpr int kAncestorsInATurn = 256;

}  // namespace

Result<proto::Directories> read_parents(NameGroup& names, const proto::Directories& directories) {
  proto::Directories parents;
  while (parents.objects_size() < directories.objects_size()) {
    if (!parents.objects().empty()) names.loop().yield();
    const int end = std::min(parents.objects_size() + kAncestorsInATurn, directories.objects_size());
    parents.MergeFrom(WICK_TRY(names.read([&](View& view) -> Result<proto::Directories> {
      proto::Directories page;
      for (int index = parents.objects_size(); index < end; ++index) {
        const auto found = load_directory(view, directories.objects(index));
        if (!found && found.error().code != Code::not_found) return fail(found.error());
        page.add_objects(found ? found->parent() : 0);
      }
      return page;
    })));
  }
  return parents;
}

std::vector<uint64_t> Ancestry::guess_chain(uint64_t directory) const {
  std::vector<uint64_t> chain{directory};
  for (auto hint = hints_.find(directory);
       hint != hints_.end() && hint->second != kRootDirectory && chain.size() <= kMostAncestors;
       hint = hints_.find(hint->second)) {
    chain.push_back(hint->second);
  }
  return chain;
}

Result<Ancestry::Parents> Ancestry::ask_parents(const std::vector<uint64_t>& directories) {
  std::map<GroupId, proto::Directories> by_group;
  for (const uint64_t directory : directories) by_group[group_of(directory)].add_objects(directory);
  Parents parents;
  WICK_TRY(parallel_for(names_.loop(), by_group.size(), kMostGroups, [&](size_t index) -> Result<void> {
    const auto& [group, asked] = *std::next(by_group.begin(), static_cast<ptrdiff_t>(index));
    const Result<proto::Directories> found =
        group == names_.id() ? read_parents(names_, asked)
                             : names_.ask(group, &proto::DirectoryPeersStub::read_parents, asked);
    if (hints_.size() >= kMostHints) hints_.clear();
    for (int each = 0; each < asked.objects_size(); ++each) {
      // A wrong hint may have led to a silent group, so it must not do that again.
      hints_.erase(asked.objects(each));
      if (!found || each >= found->objects_size() || found->objects(each) == 0) continue;
      hints_[asked.objects(each)] = parents[asked.objects(each)] = found->objects(each);
    }
    return found ? Result<void>() : fail(found.error());
  }));
  return parents;
}

void Ancestry::learn(uint64_t directory) {
  for (size_t steps = 1; directory != kRootDirectory && steps <= kMostAncestors; ++steps) {
    // Many moves into one deep tree share the climb.
    one_learnt_.wait_for([&] { return !learning_.contains(directory); });
    if (!hints_.contains(directory)) {
      learning_.insert(directory);
      const Finally learnt([&] {
        learning_.erase(directory);
        one_learnt_.notify_all();
      });
      // What fails here is met again under the lock, if it matters.
      if (!ask_parents({directory}) || !hints_.contains(directory)) return;
      if (steps % kAncestorsInATurn == 0) names_.loop().yield();
    }
    const auto hint = hints_.find(directory);
    if (hint == hints_.end()) return;
    directory = hint->second;
  }
}

Result<void> Ancestry::check_move(uint64_t directory, uint64_t into) {
  Parents known;
  for (uint64_t ancestor = into, steps = 1; ancestor != kRootDirectory; ++steps) {
    if (ancestor == directory) return fail(Code::invalid, "a directory cannot be moved into itself");
    if (steps > kMostAncestors) return fail(Code::name_too_long, "the new name lies too deep");
    if (steps % kAncestorsInATurn == 0) names_.loop().yield();
    if (!known.contains(ancestor)) {
      Result<Parents> found = ask_parents(guess_chain(ancestor));
      // The guess may have gone through a group that the real chain does not need.
      if (!found && !names_.seems_silent(group_of(ancestor))) found = ask_parents({ancestor});
      known.merge(WICK_TRY(std::move(found)));
    }
    if (!known.contains(ancestor)) return held_up();
    ancestor = known.at(ancestor);
  }
  return {};
}

}  // namespace wick::directory
