// Fetches the shared libraries that a program needs, all at once. The dynamic loader opens them one after
// another, and waits several round trips for each, so a program in no profile would wait for hundreds.
//
// A library is looked for in every folder that the loader might search, since a wrong guess costs only a
// fetch.
#pragma once

#include <functional>
#include <set>
#include <string>
#include <unordered_map>
#include <unordered_set>
#include <vector>

#include "client/files/open_file.h"
#include "mount/prefetch/command_line.h"
#include "mount/prefetch/elf_layout.h"
#include "mount/prefetch/path_fetcher.h"
#include "mount/prefetch/prefill_queue.h"

namespace wick::mount {

class LibraryFollower {
 public:
  // Whether a profile is bringing that path already.
  using IsExpected = std::function<bool(const std::string& path)>;

  LibraryFollower(const CommandLine& command, const PathFetcher& fetcher, PrefillQueue& prefill,
                  IsExpected is_expected);

  // For any file that the job has opened. Blocks until all that it needs has been asked for.
  void follow(const std::string& path, const File& file);
  // The chunks of the file that the loader will read. None unless it has been followed that far.
  std::vector<uint64_t> start_of(uint64_t object) const;

 private:
  void fetch_start(const files::OpenFile& file, const ElfLayout& layout);
  void add_folder(std::string_view from, std::string_view folder);
  void look_for_missing();

  const CommandLine& command_;
  const PathFetcher& fetcher_;
  PrefillQueue& prefill_;
  IsExpected is_expected_;
  std::set<std::string> folders_;
  std::set<std::string> missing_;          // The names of libraries that are needed and not yet found.
  std::unordered_set<std::string> tried_;  // The paths that have been tried.
  std::unordered_set<uint64_t> followed_;  // By object.
  std::unordered_map<uint64_t, std::vector<uint64_t>> starts_;  // Likewise.
  uint64_t bytes_ = 0;
};

}  // namespace wick::mount
