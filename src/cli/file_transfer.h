// Copies between the local machine and the name space, in bounded memory. Local calls run off the loop.
#pragma once

#include <functional>
#include <string>

#include "cli/command.h"
#include "platform/linux/descriptor.h"
#include "wick/names.h"
#include "wick/threads.h"

namespace wick::cli {

// What has been copied so far. On a terminal, a copy that takes a while shows it in one line on stderr.
class Progress {
 public:
  explicit Progress(Loop& loop);
  Progress(const Progress&) = delete;
  Progress& operator=(const Progress&) = delete;
  ~Progress();

  uint64_t files = 0;
  uint64_t bytes = 0;
  uint64_t unchanged = 0;       // Names that did not need copying.
  uint64_t expected_bytes = 0;  // 0 if unknown.

 private:
  void show(Duration elapsed);

  bool shown_ = false;
  Threads threads_;
};

// Hands a range of the file to `write`, which runs off the loop, and adds its bytes to `copied`.
Result<void> copy_out(const Client& client, const File& file, uint64_t offset, uint64_t size,
                      uint64_t& copied, const std::function<Result<void>(std::string_view)>& write);

// `-` stands for stdin.
Result<Entry> put_file(const Client& client, const Path& local, const Target& target, Progress& progress);
Result<void> get_file(const Client& client, const Entry& entry, const Path& local, Progress& progress);

// Both add to what is there already, and replace files of the same name.
Result<void> put_tree(const Client& client, const Path& local, const Target& target, Progress& progress);
Result<void> get_tree(const Client& client, const Entry& entry, const Path& local, Progress& progress);

}  // namespace wick::cli
