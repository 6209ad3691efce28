// The benchmark's data and users in the cluster: made afresh for each run, so that every cache starts cold.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "tools/bench/studio/workload.h"
#include "wick/names.h"

namespace wick::bench {

struct User {
  std::string name;
  // Their root has a link to their show, and one to the software that only reads.
  Login login;
};

struct Stage {
  std::string path;         // Of the run's directory.
  std::vector<File> files;  // Bare, and so spread over all the groups: what background calls ask about.
  std::vector<User> users;
  std::optional<Capability> archive;
  std::vector<Capability> archive_leaves;
};

// Fills `stage` as it goes, so that even half of one can be cleared.
Result<void> set_stage(const Client& client, const Workload& workload, const std::filesystem::path& libraries,
                       Stage& stage);
// Before `set_stage`, which gives each user a link to it.
Result<void> find_archive(const Client& client, const StudioOptions& options, Stage& stage);
Result<void> clear_stage(const Client& client, const Stage& stage);

}  // namespace wick::bench
