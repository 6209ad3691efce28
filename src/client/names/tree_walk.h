// Walking a tree of directories, several at a time, in bounded memory.
#pragma once

#include <functional>
#include <span>

#include "client/names/branch.h"
#include "client/names/tree_progress.h"
#include "wick/names.h"
#include "wick/threads.h"

namespace wick {

// Whether the entry is the home of a directory that can change.
inline bool is_own_tree(const Entry& entry) { return entry.home && !entry.sealed; }

class TreeWalk {
 public:
  using Choice = std::function<bool(const Entry&)>;
  using Visit = std::function<Result<void>(const Branch&)>;

  explicit TreeWalk(const Client& client) : client_(client) {}

  Result<void> each_page(const Capability& directory,
                         const std::function<Result<void>(std::span<const Entry>)>& visit);

  // Visits the chosen entries, side by side while the whole walk has room. Each visit runs on a fresh stack,
  // so `visit` may descend in turn, as deep as it allows itself. After an error it starts no more.
  Result<void> side_by_side(std::span<const Entry> entries, const Choice& chosen,
                            const std::function<Result<void>(const Entry&)>& visit);
  // The same for directories in `parent`. The fault of one of them is passed over.
  Result<void> descend(const Branch& parent, std::span<const Entry> entries, const Choice& chosen,
                       TreeProgress& progress, const Visit& visit);
  // The same for all the directories whose home is this one, unless they are sealed.
  Result<void> each_subdirectory(const Branch& parent, TreeProgress& progress, const Visit& visit);

 private:
  Client client_;
  size_t spare_threads_ = 32;
};

}  // namespace wick
