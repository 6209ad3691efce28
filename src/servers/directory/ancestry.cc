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
        const uint64_t object = directories.objects(index);
        const auto found = names.moving().contains(object) ? held_up() : load_directory(view, object);
        if (!found && found.error().code != Code::not_found && !directories.at_once())
          return fail(found.error());
        page.add_objects(found ? found->parent() : 0);
      }
      return page;
    })));
  }
  return parents;
}

Ancestry::Chain Ancestry::guess_chain(uint64_t from, uint64_t moving) const {
  Chain chain{from};
  for (auto hint = hints_.find(from); hint != hints_.end() && hint->second != kRootDirectory &&
                                      hint->second != moving && chain.size() <= kMostAncestors;
       hint = hints_.find(hint->second)) {
    chain.push_back(hint->second);
  }
  return chain;
}

Result<Ancestry::Parents> Ancestry::ask_parents(const Chain& directories, bool at_once) {
  std::map<GroupId, proto::Directories> by_group;
  for (const uint64_t directory : directories) by_group[group_of(directory)].add_objects(directory);
  Parents parents;
  WICK_TRY(parallel_for(names_.loop(), by_group.size(), kMostGroups, [&](size_t index) -> Result<void> {
    auto& [group, asked] = *std::next(by_group.begin(), static_cast<ptrdiff_t>(index));
    asked.set_at_once(at_once);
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
      // What fails here is met again after the announcement, if it matters.
      if (!ask_parents({directory}, false) || !hints_.contains(directory)) return;
      if (steps % kAncestorsInATurn == 0) names_.loop().yield();
    }
    const auto hint = hints_.find(directory);
    if (hint == hints_.end()) return;
    directory = hint->second;
  }
}

Result<Ancestry::Chain> Ancestry::climb(uint64_t from, uint64_t moving) {
  Parents known;
  Chain chain{from};
  while (chain.back() != kRootDirectory && chain.back() != moving && chain.size() <= kMostAncestors) {
    const uint64_t ancestor = chain.back();
    if (chain.size() % kAncestorsInATurn == 0) names_.loop().yield();
    if (!known.contains(ancestor)) {
      Result<Parents> found = ask_parents(guess_chain(ancestor, moving), true);
      // The guess may have gone through a group that the real chain does not need.
      if (!found && !names_.seems_silent(group_of(ancestor))) found = ask_parents({ancestor}, true);
      // Movers wait only for higher numbers, so they cannot deadlock, and of any crossed moves one goes on.
      if (found && !found->contains(ancestor) && ancestor > moving) found = ask_parents({ancestor}, false);
      known.merge(WICK_TRY(std::move(found)));
    }
    if (!known.contains(ancestor)) {
      ++names_.loop().counter("directory_moves_withdrawn_total");
      return held_up();
    }
    chain.push_back(known.at(ancestor));
  }
  return chain;
}

Result<void> Ancestry::check_move(uint64_t directory, uint64_t into) {
  const Chain chain = WICK_TRY(climb(into, directory));
  if (chain.back() == kRootDirectory) return {};
  // The parents were read at different times. Nothing new can move under an announced directory, so a chain
  // that is found twice was there between the two climbs.
  if (WICK_TRY(climb(into, directory)) != chain) return held_up();
  return chain.back() == directory ? fail(Code::invalid, "a directory cannot be moved into itself")
                                   : fail(Code::name_too_long, "the new name lies too deep");
}

}  // namespace wick::directory
