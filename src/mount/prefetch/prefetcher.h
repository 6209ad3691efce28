// Fetches what one job will probably read before it asks, so that its round trips do not grow with its files.
//
// A profile belongs to one of these, and the narrowest that has one is used:
//   - the owner's command in this directory, whatever its numbers: another frame, or the same compile again;
//   - the owner's commands with the same program and options, whatever their files;
//   - anyone's such commands;
//   - a file, such as an interpreter or a package's first module. It is asked for when the job opens a file
//     that nothing had predicted, and holds what followed that file.
// A profile holds only paths. They are resolved with this job's capability, and are never shown to it.
#pragma once

#include <deque>
#include <unordered_set>

#include "mount/prefetch/library_follower.h"
#include "mount/prefetch/live_profile.h"
#include "mount/prefetch/profile_store.h"
#include "mount/prefetch/reference_follower.h"
#include "mount/prefetch/sequence_follower.h"
#include "mount/prefetch/sidecars.h"
#include "mount/prefetch/walk_follower.h"

namespace wick::mount {

class Prefetcher {
 public:
  // Starts at once. `profiles` must outlive the session's background threads.
  Prefetcher(const Client& client, CommandLine command, ProfileStore& profiles, PrefillQueue& prefill,
             ClaimedLookup claimed);

  // What the job does. None of these blocks.
  void looked_up(std::string_view folder, std::string_view name, bool exists);
  void saw_entries(std::string_view folder, std::span<const Entry> entries);
  void listed(std::string folder);
  // False if no profile had expected it.
  bool opened(const std::string& path, const Entry& file, std::shared_ptr<const ChunkSet> chunks_read);
  void read(uint64_t object, files::Extent extent, LiveProfile::Read how = LiveProfile::Read::seen) {
    fetcher_.note_read(object, extent);
    live_.note_read(object, extent, how);
  }
  LiveProfile& live() { return live_; }

  // Sets `given` to those chunks of a large file whose pages are worth giving to Linux ahead.
  void choose_pages(const std::string& path, const File& file, ChunkSet& chunks);
  bool affords_whole(uint64_t size) { return fetcher_.affords_whole(size); }
  const AccessLog& log() const { return log_; }
  // Stops fetching, and adds this run to its profiles in the background.
  void learn() &&;

 private:
  enum class Audience : uint8_t { owner, everyone };
  // A profile, and the part of this run that it is to learn: from `first` in the log, and below `scope`.
  struct Lesson {
    std::string key;
    Audience audience = Audience::owner;
    size_t first = 0;
    std::string scope;  // Empty, or ends with a slash.
    Profile profile;
    bool has_stale_hints = false;
  };

  void follow_command_profiles();
  void follow_file_profile(const std::string& path);
  void follow(Lesson& lesson);
  // Blocks until the command's profile has come.
  bool is_expected(const std::string& path);
  std::optional<std::string> first_opened_in(std::string_view path);

  CommandLine command_;
  ProfileStore& profiles_;
  PrefillQueue& prefill_;
  PathFetcher fetcher_;
  Instant began_ = fetcher_.client().session.loop().now();
  ReferenceFollower references_;
  LibraryFollower libraries_;
  LiveProfile live_{fetcher_.client(), profiles_,
                    ProfileStore::live_key_of(command_, fetcher_.client().login.root), command_.numbers()};
  SequenceFollower sequences_;
  WalkFollower walks_;
  Sidecars sidecars_{command_.paths()};
  AccessLog log_;
  std::deque<Lesson> lessons_;
  std::unordered_map<std::string_view, const Profile::Use*> expected_;  // The lessons' files and listings.
  std::unordered_set<std::string> opened_under_;  // Folders, each with a slash at its end.
  uint64_t pages_for_programs_ = 256 << 20;       // This and the next are the bytes that may still be given.
  uint64_t pages_for_data_ = 8 << 20;             // A longer read gains more by starting at once.
  size_t files_opened_ = 0;
  // Some runs do without what hides the job's use from them, so that their profiles can forget.
  bool ages_profiles_;
  bool has_expectations_ = false;
  Signal got_expectations_;
  Threads threads_;
};

}  // namespace wick::mount
