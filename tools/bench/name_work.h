// The work of `wick bench names`: a tree of small files, and clients that each make one call after another.
#pragma once

#include <array>
#include <functional>
#include <span>
#include <string>
#include <vector>

#include "client/connect/connect.h"
#include "wick/names.h"

namespace wick::bench {

struct NameTree {
  // The branches are on the second level, so they lie in all the name groups.
  static constexpr size_t kBranches = 24;
  static constexpr size_t kLeafSize = 1000;

  size_t leaves_with_files = 0;  // The rest hold symlinks, which load much faster.
  std::vector<Capability> branches;
  std::vector<Capability> leaves;
};

// One name of the tree. All about it follows from its number, so whoever reads it can check the answer.
struct TreeName {
  size_t leaf = 0;
  size_t index = 0;

  static TreeName numbered(size_t number) {
    return {number / NameTree::kLeafSize, number % NameTree::kLeafSize};
  }
  size_t branch() const { return leaf % NameTree::kBranches; }
  std::array<std::string, 2> path_in_branch() const;
  uint64_t serial() const;
  std::string contents() const;  // If it is a file.
};

// Makes a leaf directory and its names, unless an earlier run has.
Result<Capability> fill_leaf(const Client& client, const NameTree& tree, size_t leaf);

// Makes one call and checks its answer.
using NameCall = std::function<Result<void>()>;

struct NameWork {
  std::string_view name;
  // Sets one client up. The arguments outlive the result.
  Result<NameCall> (*start)(const Client& client, const NameTree& tree, size_t number);
};

std::span<const NameWork> name_works();

}  // namespace wick::bench
