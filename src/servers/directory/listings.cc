#include "servers/directory/listings.h"

namespace wick::directory {
namespace {

size_t bytes_of(const Listing& listing) {
  return 2 * sizeof listing + listing.entries.size() + listing.subdirectories.size() * sizeof(Capability);
}

}  // namespace

// A page that reaches the end serves every limit that it fits, so it is kept under the limit 0.
const Listing* Listings::find(const Capability& directory, const std::string& after, size_t limit,
                              uint8_t viewer) const {
  for (const size_t kept_under : {size_t{0}, limit}) {
    const auto found =
        kept_.find({directory.object, after, directory.rights, directory.grant, viewer, kept_under});
    if (found != kept_.end() && found->second.count <= limit) return &found->second;
  }
  return nullptr;
}

const Listing& Listings::keep(const Capability& directory, const std::string& after, size_t limit,
                              Listing&& listing, Duration log_time, uint8_t viewer) {
  if (bytes_ > kMostBytes || log_time > cleared_at_ + kLongestKept) {
    clear();
    cleared_at_ = log_time;
  }
  const auto pages = std::distance(kept_.lower_bound({directory.object, {}, 0, {}, 0, 0}),
                                   kept_.lower_bound({directory.object + 1, {}, 0, {}, 0, 0}));
  if (static_cast<size_t>(pages) >= kMostPagesOfADirectory) forget(directory.object, {});
  const auto [place, added] = kept_.try_emplace(
      {directory.object, after, directory.rights, directory.grant, viewer, listing.through ? limit : 0},
      std::move(listing));
  if (added) bytes_ += bytes_of(place->second);
  return place->second;
}

void Listings::forget(uint64_t directory, std::string_view name) {
  auto each = kept_.lower_bound({directory, {}, 0, {}, 0, 0});
  while (each != kept_.end() && std::get<0>(each->first) == directory) {
    const Listing& page = each->second;
    if (name.empty() || (name > std::get<1>(each->first) && (!page.through || name <= *page.through))) {
      bytes_ -= bytes_of(page);
      each = kept_.erase(each);
    } else {
      ++each;
    }
  }
}

void Listings::clear() {
  kept_.clear();
  bytes_ = 0;
}

}  // namespace wick::directory
