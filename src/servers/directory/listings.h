// Whole directories as they were last sent to a cache, since a job's frames all ask for the same few at once.
//
// Every change to a name also changes its directory's record, so a listing is good while that is the same.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "wick/capability.h"
#include "wick/time.h"

namespace wick::directory {

struct Listing {
  std::string record;                      // The directory's, serialised.
  std::string entries;                     // A serialised `FetchedDirectory` that has only entries.
  std::vector<Capability> subdirectories;  // Those in the same group.
};

class Listings {
 public:
  const Listing* find(const Capability& directory, const std::string& record) const {
    const auto found = kept_.find({directory.object, directory.rights});
    return found != kept_.end() && found->second.record == record ? &found->second : nullptr;
  }

  // The result lasts until the next call.
  const Listing& keep(const Capability& directory, Listing listing, Duration log_time) {
    if (bytes_ > kMostBytes || log_time > cleared_at_ + kLongestKept) {
      kept_.clear();
      cleared_at_ = log_time;
      bytes_ = 0;
    }
    bytes_ += sizeof listing + listing.record.size() + listing.entries.size();
    return kept_[{directory.object, directory.rights}] = std::move(listing);
  }

 private:
  static constexpr size_t kMostBytes = 4 << 20;
  // Or those of removed directories would pile up for hours.
  static constexpr Duration kLongestKept = 1min;

  std::map<std::pair<uint64_t, Rights>, Listing> kept_;
  Duration cleared_at_{};
  size_t bytes_ = 0;  // Counts replaced listings too, which only brings the next clearing nearer.
};

}  // namespace wick::directory
