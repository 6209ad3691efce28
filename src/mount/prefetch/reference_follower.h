// Fetches the files that a job's words mention, then those that these mention, and so on. Each step is one
// round trip for the names and one for the bytes. It is how a job's new inputs, which are in no profile,
// arrive.
#pragma once

#include <functional>
#include <string>
#include <unordered_set>
#include <vector>

#include "mount/prefetch/command_line.h"
#include "mount/prefetch/path_fetcher.h"
#include "mount/prefetch/prefill_queue.h"

namespace wick::mount {

class ReferenceFollower {
 public:
  struct Found {
    std::string path;
    File file;
  };

  // Blocks until it can tell whether a path is being fetched already, with all that its file mentions.
  using IsExpected = std::function<bool(const std::string& path)>;

  ReferenceFollower(const CommandLine& command, const PathFetcher& fetcher, PrefillQueue& prefill,
                    IsExpected is_expected)
      : command_(command), fetcher_(fetcher), prefill_(prefill), is_expected_(std::move(is_expected)) {}

  // Both block.
  void follow_command();
  void follow_file(std::string path, File file);

  bool is_in_command(const std::string& path) const { return in_command_.contains(path); }
  bool has_followed(const File& file) const { return followed_.contains(file.capability.object); }

  // The job has looked here for something in vain, so this is probably on a search path.
  void add_search_folder(std::string_view folder);

  // The small files in a listing that differ from a mentioned path only by their extensions. A file that
  // names `a.o` or `shot.exr` often leaves its reader to find `a.c` or `shot.json`. Each is given once.
  std::vector<Found> namesakes_in(std::string_view folder, std::span<const Entry> entries);
  // Blocks.
  void follow_namesakes(std::vector<Found> files) { follow(fetch_bytes(std::move(files))); }

 private:
  bool note_mention(const std::string& path);
  std::vector<Found> fetch(std::span<const std::string> paths);
  std::vector<Found> fetch_bytes(std::vector<Found> wanted);
  void follow(std::vector<Found> files);
  void add_candidates(std::string_view folder, std::string_view reference, std::vector<std::string>& paths);

  const CommandLine& command_;
  const PathFetcher& fetcher_;
  PrefillQueue& prefill_;
  IsExpected is_expected_;
  std::vector<std::string> search_folders_;
  std::unordered_set<std::string> in_command_;
  std::unordered_set<std::string> tried_;
  std::unordered_set<size_t> stems_;       // Of the mentioned paths, by hash. A collision costs only a fetch.
  std::unordered_set<uint64_t> followed_;  // By object.
  size_t finds_ = 0;                       // The tried paths that were files.
  uint64_t bytes_ = 0;
  uint64_t bytes_of_large_mentions_ = 0;
};

}  // namespace wick::mount
