// Turns libfuse's callbacks into operations, each on a Wick thread of its own unless it cannot block.
#pragma once

#include <memory>
#include <unordered_map>

#include "mount/fuse/listing.h"
#include "mount/tree.h"

namespace wick::mount {

struct Dispatcher {
  Dispatcher(LinuxLoop& loop, const Client& client, const MountOptions& options, Connection& connection)
      : tree(loop, client, options, connection), threads(loop) {}

  // For a session whose user data points to a `std::optional<Dispatcher>`.
  static const fuse_lowlevel_ops& operations();

  Tree tree;
  ListingMemory listing_memory;
  std::unordered_map<uint64_t, std::shared_ptr<OpenDirectory>> listings;
  Threads threads;
};

}  // namespace wick::mount
