// Clients move a few directories into each other at the same time. Two crossed moves that both succeeded
// would cut a loop off from the root, so at the end each directory must be found exactly once.
#include <fmt/format.h>

#include "tools/verify/workload.h"

namespace wick::verify {
namespace {

constexpr size_t kBranches = 4;

class Tree final : public Workload {
 public:
  explicit Tree(Stage& stage) : stage_(stage) {}

  Result<void> prepare(Client& client) override {
    directories_.push_back(WICK_TRY(make_directory(client, "tree")));
    for (size_t index = 0; index < kBranches; ++index) {
      const std::string name = fmt::format("branch{}", index);
      directories_.push_back(
          {name, WICK_TRY(Names(client).mkdir({directories_[0].capability, {name}})).capability});
    }
    return {};
  }

  void step(User& user) override {
    const Directory& branch = directories_[1 + stage_.random.below(kBranches)];
    const Directory destination = stage_.pick(directories_);
    Names names(user.client);
    for (const Directory& parent : directories_) {
      const Target source{parent.capability, {branch.name}};
      if (parent.name == destination.name || !names.lookup(source)) continue;
      stage_.history.record({Kind::move_directory, user.name, branch.name, destination.name}, [&](Event&) {
        return outcome_of(names.rename(source, {destination.capability, {branch.name}}));
      });
      return;
    }
  }

  void finish(User& user) override {
    stage_.audit(kNames, "each moved directory is in the tree once", [&]() -> Result<void> {
      std::vector<Capability> found{directories_[0].capability};
      std::vector<std::string> names;
      for (size_t next = 0; next < found.size() && names.size() <= kBranches; ++next) {
        for (const Entry& entry : WICK_TRY(Names(user.client).list_page(found[next], ""))) {
          found.push_back(entry.capability);
          names.push_back(entry.name);
        }
      }
      std::ranges::sort(names);
      if (names.size() == kBranches && std::ranges::adjacent_find(names) == names.end()) return {};
      return fail(Code::corrupt, fmt::format("it holds: {}", fmt::join(names, " ")));
    });
  }

 private:
  Stage& stage_;
  std::vector<Directory> directories_;  // The top, and then the branches.
};

}  // namespace

std::unique_ptr<Workload> make_tree_workload(Stage& stage) { return std::make_unique<Tree>(stage); }

}  // namespace wick::verify
