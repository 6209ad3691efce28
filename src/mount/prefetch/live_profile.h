// Fetches the tiles that other running frames of a job's shot have read, so that the first frames, which have
// no profile, do not each wait for every tile. See journal/live-profiles.md.
//
// It fetches only from files that the job has opened, with the job's own capabilities.
#pragma once

#include <deque>
#include <unordered_map>

#include "client/files/open_file.h"
#include "mount/prefetch/profile_store.h"

namespace wick::mount {

class LiveProfile {
 public:
  LiveProfile(const Client& client, ProfileStore& profiles, std::string key);

  // Neither blocks. `read` must be kept up to date by the caller.
  void opened(const File& file, std::shared_ptr<const ChunkSet> read);
  void note_read(uint64_t object, files::Extent read);

 private:
  using Spot = std::pair<uint64_t, uint64_t>;  // A file's object number, and a chunk's number.
  struct Part {
    Spot spot;
    files::Leaves leaves = 0;
  };
  struct Opened {
    files::OpenFile file;
    std::shared_ptr<const ChunkSet> read;
  };
  struct Known {
    files::Leaves on_board = 0;  // As told by this job, or to it.
    files::Leaves guessed = 0;   // Fetched, and not read yet.
  };

  Known* known_at(const Spot& spot);
  void keep_trading();
  void take(const Part& part);
  void keep_fetching();

  Client client_;
  ProfileStore& profiles_;
  std::string key_;
  std::unordered_map<uint64_t, Opened> opened_;
  std::map<Spot, Known> known_;
  std::map<Spot, files::Leaves> untold_;
  std::deque<Part> due_;
  std::multimap<uint64_t, Part> unopened_;  // By object.
  size_t tiles_read_ = 0;
  uint64_t bytes_read_ = 0;
  uint64_t bytes_guessed_ = 0;
  uint64_t bytes_of_hits_ = 0;
  Signal has_read_;
  Signal may_fetch_;
  Threads threads_;
};

}  // namespace wick::mount
