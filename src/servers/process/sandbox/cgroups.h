// The cgroups of a node that has been given a subtree (version 2) to manage, as by systemd's `Delegate=`:
//
//   SUBTREE/node      the node itself, which goes ahead of every job
//   SUBTREE/shared    the launcher, the keepers, and commands that reserve nothing
//   SUBTREE/job-N     one command that reserves cores or memory
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "platform/linux/descriptor.h"
#include "servers/process/plan.pb.h"

namespace wick::process {

// The calling process's cgroup, if that is marked as delegated, has the controllers, and holds no other.
std::optional<std::filesystem::path> delegated_cgroup(const std::filesystem::path& mount = "/sys/fs/cgroup",
                                                      const std::filesystem::path& own = "/proc/self/cgroup");

class Cgroups {
 public:
  struct Job {
    std::string name;
    Descriptor entrance;  // A pid written here moves that process in.
  };

  // Moves the calling process into `shared`, so that the launcher is born there.
  static Result<Cgroups> take_over(const std::filesystem::path& subtree);
  Result<void> move_node_out() const;

  // The subtree's own limit, if it has one.
  std::optional<uint64_t> memory() const;

  Result<Job> add(const proto::Plan& plan);
  bool went_over_memory(const Job& job) const;
  // One whose processes are still dying is removed along with a later one.
  void remove(const std::string& name);

 private:
  explicit Cgroups(Descriptor subtree) : subtree_(std::move(subtree)) {}
  Result<void> make(const std::string& name) const;
  Result<void> set(const std::string& file, std::string_view value) const;

  Descriptor subtree_;
  uint64_t jobs_ = 0;
  std::vector<std::string> unwanted_;
};

}  // namespace wick::process
