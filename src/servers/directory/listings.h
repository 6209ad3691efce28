// Pages of directories as they were last sent to a cache, since a job's frames all ask for the same few at
// once.
//
// A page is kept until a name within its span changes, so a directory that is being filled keeps most of
// them.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <tuple>
#include <vector>

#include "wick/capability.h"
#include "wick/time.h"

namespace wick::directory {

struct Listing {
  std::string entries;  // A serialised `FetchedDirectory` that has only entries.
  size_t count = 0;
  std::optional<std::string> through;      // The last name, unless the page reaches the directory's end.
  std::vector<Capability> subdirectories;  // Those in the same group.
};

class Listings {
 public:
  // A page that starts after the name, and has no more entries than the limit. Viewers of different
  // kinds share none.
  const Listing* find(const Capability& directory, const std::string& after, size_t limit,
                      uint8_t viewer = 0) const;
  // The result lasts until the next change to this object.
  const Listing& keep(const Capability& directory, const std::string& after, size_t limit, Listing&& listing,
                      Duration log_time, uint8_t viewer = 0);
  // With no name, all of the directory's pages.
  void forget(uint64_t directory, std::string_view name);
  void clear();

 private:
  using Key = std::tuple<uint64_t, std::string, Rights, GrantId, uint8_t, size_t>;

  static constexpr size_t kMostBytes = 16 << 20;
  // This is limited because each change to a name checks all the kept pages of its directory.
  static constexpr size_t kMostPagesOfADirectory = 128;
  // Pages expire, or those of removed directories would pile up for hours.
  static constexpr Duration kLongestKept = 1min;

  std::map<Key, Listing> kept_;
  Duration cleared_at_{};
  size_t bytes_ = 0;
};

}  // namespace wick::directory
