// Makes a frame's node a mate of the others that run its shot, and fetches the tiles that their frames have
// read. So the first frames, which have no profile, do not each wait for every tile. See
// journal/live-profiles.md and journal/mates.md.
//
// It fetches only from mates, and only from files that the job has opened, with the job's own capabilities.
#pragma once

#include <map>
#include <unordered_map>

#include "client/files/pool.h"
#include "mount/prefetch/profile_store.h"

namespace wick::mount {

class LiveProfile {
 public:
  // The key stands for the shot, whose frames sort by `frame`.
  LiveProfile(const Client& client, ProfileStore& profiles, std::string_view key, std::string frame);

  // Neither blocks. `read` must be kept up to date by the caller.
  void opened(const File& file, std::shared_ptr<const ChunkSet> read);
  // Mates are not told of a guess that the job is only taken to have read.
  enum class Read : uint8_t { seen, unseen };
  void note_read(uint64_t object, files::Extent read, Read how = Read::seen);

  // It hears of each part as its turn comes, whether or not that must be fetched. It must not block.
  std::function<void(const files::OpenFile& file, uint64_t chunk, files::Leaves leaves)> on_guess;

 private:
  struct Opened {
    files::OpenFile file;
    std::shared_ptr<const ChunkSet> read;
  };
  struct Expected {
    uint32_t turn = 0;
    files::Leaves leaves = 0;
    files::Leaves guessed = 0;  // Fetched, and not read yet.
  };

  void keep_joining();
  void keep_listening();
  void note_hit(const files::Mates::Spot& spot, files::Leaves leaves);
  // Whether so many bytes could be guessed now.
  bool may_guess(uint64_t bytes);
  void keep_fetching();

  Client client_;
  ProfileStore& profiles_;
  files::Pool* pool_;
  const uint64_t shot_;
  const std::string frame_;
  std::shared_ptr<files::Mates> mates_;                // From the first tile on.
  std::unordered_map<uint64_t, files::FileTag> tags_;  // By object.
  std::unordered_map<files::FileTag, Opened> opened_;
  std::unordered_map<files::Mates::Spot, Expected, files::Mates::SpotHasher> expected_;
  std::multimap<uint32_t, files::TaggedPart> due_;  // By turn.
  std::unordered_multimap<files::FileTag, files::TaggedPart> unopened_;
  uint64_t tiles_read_ = 0;
  int64_t position_ = 0;  // The turn that the job has reached, as its mates count.
  uint64_t bytes_read_ = 0;
  uint64_t bytes_guessed_ = 0;
  uint64_t bytes_of_hits_ = 0;
  Signal has_read_;
  Signal may_fetch_;
  Threads threads_;
};

}  // namespace wick::mount
