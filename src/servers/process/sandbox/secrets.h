// Keeps the cluster's own files from jobs, even if they lie among the installed programs.
//
// Symlinks and bind mounts give a folder many paths, so it is known by what it is and not by its path: a
// place in a file system, which each mount of that file system may show.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <string>
#include <vector>

#include "wick/error.h"

namespace wick::process {

class Secrets {
 public:
  // Finds the cluster's folder, its servers' disks, and what is mounted in them or linked from the folder.
  // Call it in the machine's root.
  static Result<Secrets> find(const std::filesystem::path& folder);
  // Where the folder's servers list their disks, or would. `find` must run again when one changes.
  static std::vector<std::filesystem::path> disk_lists(const std::filesystem::path& folder);

  // For a path of the machine with no links in it.
  bool include(const std::filesystem::path& path) const;
  // Covers them wherever this process's root shows them, and every mount of a name space too.
  Result<void> cover() const;
  // Looks for them by another route than `cover` takes, and fails if one can still be reached.
  Result<void> check_covered() const;

 private:
  struct Inode {
    static Inode at(const std::filesystem::path& path);
    bool operator==(const Inode&) const = default;

    dev_t device = 0;
    ino_t number = 0;
  };

  struct Secret {
    std::filesystem::path path;  // On the machine, with no links in it.
    std::string device;          // As the table of mounts has it.
    std::filesystem::path path_in_device;
    std::vector<Inode> lineage;  // Its own inode, and then each of the folders above it.
  };

  std::vector<Secret> secrets_;
};

}  // namespace wick::process
