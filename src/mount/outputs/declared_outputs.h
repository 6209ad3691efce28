// A job's declared outputs, which other machines see change only once the attempt has succeeded.
//
// What is written or moved to such a name stays a draft, which `Drafts` holds. A removal is noted here, and
// hides the servers' entry from the job. So does the removal of a directory with nothing but hidden entries.
//
// An output is a *log* from its first open for appending until it is changed in any other way. Meanwhile it
// is not covered, and so is a file like any other.
//
// A link gives a folder several paths, so an output is known by its folder as well as by its path.
#pragma once

#include <chrono>
#include <map>
#include <set>
#include <span>
#include <string>

#include "client/jobs/job_paths.h"
#include "mount/files/inodes.h"
#include "mount/names/committer.h"
#include "mount/prefetch/index_feeder.h"

namespace wick::mount {

class Processes;

// Whether it is a draft that differs from its name's saved version in more than its mode and time.
bool has_new_bytes(const Inode& inode);

// A new mode or time gives the same bytes another version.
bool has_same_bytes(const Entry& one, const Entry& other);

class DeclaredOutputs {
 public:
  DeclaredOutputs(const Client& client, Committer& committer) : client_(client), committer_(committer) {}

  // The paths are from the root, in their normal form unless they have `..`. Symlinks on the way are followed
  // at each change.
  void declare(std::span<const std::string> paths, const MountedFolders& mounts);
  // Adds a path that an output has been found to lead to. False if it is known.
  bool add(const std::string& path);
  bool has_logs() const { return !logs_.empty(); }
  bool empty() const { return paths_.empty(); }
  // Finds out which declared paths lead to the place now. Call it before a change there. Blocks only if an
  // output has that name and another path.
  Result<void> recognise(const Place& place);
  // The same for these places and the hidden ones, with every path that leads to each.
  Result<void> recognise_all(std::vector<Place> places);
  // Fails if the place's own path is declared, but another machine has moved a folder on the way. Blocks.
  Result<void> check_not_moved(const Place& place);
  // Whether an output has this last name, so that a declared path may lead to it now or later.
  bool may_cover(const std::string& name) const { return paths_by_name_.contains(name); }
  // Whether this name is declared because a database is.
  bool is_journal(const std::string& name) const;
  // Keeps the shared index from hiding a lookup of an output.
  void keep_from(IndexFeeder& index) const;
  bool declares(const Place& place) const {
    return may_cover(place.name) && (recognised_.contains(place.key()) || paths_.contains(place.path()));
  }
  bool covers(const Place& place) const { return declares(place) && !is_log(place); }
  bool is_log(const Place& place) const { return logs_.contains(place.key()); }
  bool is_rewritten(const Place& place) const { return rewritten_.contains(place.key()); }
  // For any open that can write. Never blocks.
  void note_open(const Place& place, int flags, pid_t thread);
  void note_rewrite(const Place& place);
  void note_append(const Place& place) { note_use(place); }
  // When any of those three last came to an output. With no outputs, it is when any file was last opened to
  // be written, other than by appending. The sandbox's keeper has this clock too.
  std::chrono::steady_clock::time_point last_change() const;
  // For the close of a descriptor that can write. Never blocks.
  void note_close(const Inode& file, pid_t thread, const Processes& processes);
  // It counts as its own open if its parent has opened the output only to hand it on, and that is the file
  // which it holds. `held` is an inode number.
  bool has_opened(pid_t thread, uint64_t held) const;
  // Whether a draft there waits for the job's outcome, as one in a hidden directory's place must too.
  bool holds(const Place& place) const { return covers(place) || hides_directory(place); }
  // The place's own path, and the declared ones that were found to lead to it.
  std::vector<std::string> paths_to(const Place& place) const;
  // These two block, and fail only in an outage. The second gives the paths by which symlinks lead to a file.
  Result<std::optional<PlaceKey>> key_at(const std::string& path);
  Result<std::set<std::string>> spellings_of(const std::string& path);

  // `directory` is the object that the entry stands for, if it is one. Blocks.
  Result<void> hide(const Place& place, std::optional<uint64_t> directory);
  bool hides(const Inode& directory, const std::string& name) const;
  bool hides_file(const Place& place) const;
  bool hides_directory(const Place& place) const {
    return hides(*place.parent, place.name) && !hides_file(place);
  }
  bool hides_any_in(const Inode& directory) const;
  // Stops hiding the entry, because it is wanted after all or has been replaced.
  void show(const Place& place);
  // The declared paths that lead to or through a hidden entry.
  std::vector<std::string> hidden_paths() const;
  // The hidden entries that are the journals of outputs.
  std::vector<Place> hidden_journals() const;
  // Removes the hidden entries at or below the path from the servers, but no file that another has saved
  // there since. Blocks.
  Result<void> remove_hidden(std::string_view path);

 private:
  // What an opener's closes have shown.
  struct Parent {
    // If it had the file as its own standard output or error, its children may merely have inherited that.
    // Where its descriptors could not be seen, a second one is taken for such a copy.
    bool has_only_handed_on() const { return !had_as_stream && unseen_closes <= 1; }

    bool had_as_stream = false;
    size_t unseen_closes = 0;
    std::set<std::pair<pid_t, uint64_t>> children;  // Each with the file's inode number.
  };
  // Of a place with an output's last name. Whether it is that output may be found out only afterwards.
  struct Use {
    Place place;
    std::chrono::steady_clock::time_point last;
    std::set<pid_t> openers;
    std::map<pid_t, Parent> parents;
  };

  Use& note_use(const Place& place);
  Result<std::optional<Capability>> folder_at(const std::string& path);
  std::string path_of(Place place) const;
  Result<bool> is_in(std::string_view path, const Capability& directory);
  Result<Entry> look_up(const std::string& path);
  Result<void> remove(const Place& hidden);

  const Client& client_;
  Committer& committer_;
  MountedFolders mounts_;
  std::set<std::string> paths_;
  std::map<std::string, std::vector<std::string>> paths_by_name_;  // By their last names.
  std::map<PlaceKey, std::vector<std::string>> recognised_;
  std::map<PlaceKey, Use> uses_;
  std::chrono::steady_clock::time_point last_plain_open_;
  std::set<PlaceKey> logs_;
  std::set<PlaceKey> rewritten_;  // These can never be logs again.
  std::map<PlaceKey, Place> hidden_;
  std::map<PlaceKey, Entry> when_hidden_;  // What the servers had then, if it was no directory.
  std::map<uint64_t, Place> removed_;      // Where each hidden directory was, by its object number.
};

}  // namespace wick::mount
