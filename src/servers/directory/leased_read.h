// One read on behalf of a cache: gathers directories for the reply, and records them under the cache's lease.
#pragma once

#include <set>
#include <string>
#include <vector>

#include "protocol/directory_cache.pb.h"
#include "servers/directory/name_group.h"
#include "servers/directory/viewer.h"

namespace wick::directory {

// Reading this many holds the server's loop for a few milliseconds.
inline constexpr size_t kMostEntries = 4096;

class LeasedRead {
 public:
  // A directory whose capability has been verified, and has `r`.
  struct Opened {
    Capability capability;
    stored::Directory record;
  };

  struct MirrorRequest {
    uint64_t mirrored_at = 0;
    bool suffices = false;   // As `FetchRequest::mirror_suffices`.
    size_t whole_limit = 0;  // If it has fewer entries, they are all wanted. With 0, none are.
    // For a listing, which has recalled the claims of all but this claimant.
    std::optional<std::string> lists_after = std::nullopt;
    uint64_t claimant = 0;
    bool wants_outputs = false;
  };

  LeasedRead(NameGroup& names, View& view, const Call& call)
      : names_(names), view_(view), viewer_(names, call) {}

  Result<Opened> open(const Capability& capability);
  // Whether a claim hides any of its names.
  bool is_claimed(const Opened& directory) const;
  bool is_hot(const Opened& directory) const;
  // Whether it cannot be leased whole just now, although no claim hides all of it.
  bool is_busy(const Opened& directory) const;
  // Whether the name can be read at once, and leased.
  bool is_settled(const Opened& directory, std::string_view name) const;

  // Adds all of a directory that has fewer entries than the limit, and seldom changes; otherwise gives null.
  // The result lasts until the next call.
  Result<const Listing*> add_whole(const Opened& directory, size_t limit);
  // Adds the answers for these names and, unless the limit is 0, a page of entries.
  Result<void> add_part(const Opened& directory, std::span<const std::string_view> names,
                        const std::string& page_after = {}, size_t page_limit = 0);
  // Says that the capability, for a file of this group, is valid.
  Result<void> add_verdict(const Capability& file);
  // If another claimant's job has just saved the name, adds what it saved there.
  Result<void> add_fresh_outputs(const Opened& directory, const std::string& name, uint64_t claimant);
  // Adds the answers for these names, and what a mirror of a busy directory needs. False if it has added
  // nothing, since that would not pay.
  Result<bool> add_for_mirror(const Opened& directory, std::span<const std::string_view> names,
                              const MirrorRequest& wanted);
  Result<bool> has(const Opened& directory, std::string_view name);
  // The capability that the name gives for a directory of this group, if it does.
  Result<std::optional<Capability>> subdirectory(const Opened& directory, std::string_view name);

  // About how many entries' worth of time it has taken.
  size_t cost() const { return cost_; }
  // Nothing may block between this and the end of the read.
  proto::FetchReply finish(const proto::LeaseRequest& lease);

 private:
  Result<const Listing*> page(const Opened& directory, const std::string& after, size_t limit);
  Result<proto::FetchedDirectory> answer(const Opened& directory, std::span<const std::string_view> names);
  Result<void> add_with_bytes(const Opened& directory, std::span<const std::string_view> names);
  Result<void> add_outputs_among(const Opened& directory, const std::set<std::string>& changed,
                                 std::span<const std::string_view> asked);
  proto::FetchedDirectory::Changes hidden_in(const Opened& directory, const MirrorRequest& wanted) const;

  NameGroup& names_;
  View& view_;
  Viewer viewer_;
  // A claim's holder must be asked each time, so an answer that shows claimed names is not leased.
  bool shows_claimed_names_ = false;
  proto::FetchReply reply_;
  size_t cost_ = 0;
  std::vector<uint64_t> objects_;
  std::vector<Topic> covered_;
  std::vector<std::pair<uint64_t, uint64_t>> covered_entries_;  // Directories, with their versions.
};

}  // namespace wick::directory
