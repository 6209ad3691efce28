// What `put` knows of a local file, and how much of that Wick can store. A function here that takes no client
// waits for the disk, so it must be called off the loop.
#pragma once

#include <sys/stat.h>

#include <span>
#include <string>
#include <vector>

#include "cli/command.h"
#include "cli/tar.h"
#include "wick/names.h"

namespace wick::cli {

struct Local {
  Path path;
  struct stat status = {};
  std::string points_to = {};
  bool has_extended_attributes = false;
  std::optional<Error> fault = std::nullopt;  // Why its folder lists it, but no more is known of it.

  NameOptions attributes() const;
};

// The nearest time that Wick can store.
Duration since_epoch(const timespec& time);

Result<Local> describe_folder(const Path& folder);
Result<std::vector<Local>> list_folder(const Path& folder);
// Fails if a name has come or gone since the folder was described, since a walk may then have missed one.
Result<void> require_same_names(const Local& folder);

// As `read`, but it waits even on a descriptor that is not blocking.
ssize_t read_some(int descriptor, std::span<char> buffer);
// Fills as much of the buffer as the input has, since a pipe gives only a little at a time.
Result<size_t> read_up_to(int descriptor, std::span<char> buffer, const Path& path);

// Whether saving it would only repeat the entry.
bool is_unchanged(const Client& client, const Local& local, const Entry& entry);

// Counts what a tree has and Wick does not store.
class Losses {
 public:
  void add(const Local& local);
  void add(const TarEntry& entry);
  void add_hard_link(const Path& path) { hard_links_.count(path); }
  // Empty if there are none.
  std::string text() const;

 private:
  struct Kind {
    void count(const Path& path);

    uint64_t names = 0;
    Path example;
  };

  Kind owners_;
  Kind extended_attributes_;
  Kind hard_links_;
};

}  // namespace wick::cli
