// A directory is stored as a listing, which names pages. A page ends after a name with a certain hash, so a
// change to one name rewrites one short page, and the listings above it.
#pragma once

#include "backup/pieces.h"

namespace wick::backup {

class ListingWriter {
 public:
  explicit ListingWriter(Pieces& pieces) : pieces_(pieces) {}

  // In byte order.
  Result<void> add(stored::Name name);
  // Gives the listing's hash.
  Result<std::string> finish();

  stored::Listing listing;

 private:
  Result<std::string> store(const google::protobuf::MessageLite& message);
  Result<void> end_page();

  Pieces& pieces_;
  stored::Page page_;
};

Result<stored::Listing> read_listing(Pieces& pieces, const stored::Name& directory);

// Visits the names in order, some hundreds at a time. It goes on past a page that cannot be read if `lost`
// succeeds.
using Batch = std::span<const stored::Name>;
Result<void> each_batch(Pieces& pieces, const stored::Listing& listing,
                        const std::function<Result<void>(Batch)>& visit,
                        const std::function<Result<void>(const Error&)>& lost);

inline std::string path_in(const std::string& directory, std::string_view name) {
  return (directory == "/" ? "" : directory) + "/" + std::string(name);
}

// Walks subdirectories side by side, as far as the walk's `turns` allow, and otherwise in turn. Each has a
// stack of its own, so a tree may have any depth.
Result<void> for_subdirectories(Loop& loop, Semaphore& turns, size_t count,
                                const std::function<Result<void>(size_t)>& walk);
inline constexpr size_t kDirectoriesAtOnce = 48;

}  // namespace wick::backup
