// Walking a tree of directories, several at a time, in bounded memory.
#pragma once

#include <functional>
#include <span>

#include "wick/names.h"
#include "wick/threads.h"

namespace wick {

class TreeWalk {
 public:
  explicit TreeWalk(const Client& client) : client_(client) {}

  Result<void> each_page(const Capability& directory,
                         const std::function<Result<void>(std::span<const Entry>)>& visit);

  // Visits the chosen entries of a directory at `depth`, side by side while the whole walk has room. Each
  // visit runs on a fresh stack, so `visit` may descend in turn. After an error it starts no more.
  Result<void> descend(std::span<const Entry> entries, size_t depth,
                       const std::function<bool(const Entry&)>& chosen,
                       const std::function<Result<void>(const Entry&)>& visit);
  // The same for the directories whose home is this one, unless they are sealed.
  Result<void> each_subdirectory(const Capability& directory, size_t depth,
                                 const std::function<Result<void>(const Entry&)>& visit);

 private:
  Client client_;
  size_t spare_threads_ = 32;
};

}  // namespace wick
