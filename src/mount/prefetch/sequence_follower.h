// Notices that a job is reading a numbered sequence of files, such as frames or texture tiles, and says which
// come next. The further the job has gone, the further ahead that is.
#pragma once

#include <cstdint>
#include <string>
#include <unordered_map>
#include <vector>

namespace wick::mount {

class SequenceFollower {
 public:
  // For each file that the job opens. Gives the paths to fetch now, and no path twice.
  std::vector<std::string> after(const std::string& path, uint64_t size);

 private:
  struct Sequence {
    int64_t last = 0;
    int64_t step = 0;
    int64_t opened = 0;  // How many files have been opened in a row with that step.
    int64_t ahead = 0;   // How many files after the last have been given.
  };

  std::unordered_map<std::string, Sequence> sequences_;  // By the path without its number.
};

}  // namespace wick::mount
