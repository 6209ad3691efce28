// A directory as a walk has reached it. It keeps a walk that follows links finite.
#pragma once

#include <memory>
#include <string>
#include <string_view>
#include <unordered_map>

#include "wick/entry.h"

namespace wick {

class Branch {
 public:
  // `path` stands for the top in the paths below it.
  explicit Branch(const Capability& top, std::string path = {}) : directory_(top), name_(std::move(path)) {}

  // Refuses a directory that is too deep, a loop, and a copy too many. This branch must outlive the result,
  // and stay where it is.
  Result<Branch> below(const Entry& directory) const;

  // Whether a path can lead to the names in this directory.
  Result<void> require_room_below() const;

  const Capability& directory() const { return directory_; }
  size_t depth() const { return depth_; }
  // With a name, the path of that entry.
  std::string path(std::string_view name = {}) const;

 private:
  Capability directory_;
  std::string name_;
  const Branch* parent_ = nullptr;
  size_t depth_ = 0;
  // How often each directory has been reached below the outermost link on the way here, if there is one.
  std::shared_ptr<std::unordered_map<uint64_t, size_t>> copies_;
};

}  // namespace wick
