#include "servers/directory/cache_service.h"

#include <algorithm>

#include "replica/lease_table.h"
#include "servers/directory/reading.h"

namespace wick::directory {
namespace {

// Reading this many holds the server's loop for some milliseconds.
constexpr uint32_t kMostEntries = 8192;
// Even an empty directory costs the server a read and a record.
constexpr uint64_t kEntriesForEachDirectory = 8;

}  // namespace

Result<proto::FetchReply> CacheService::fetch(Call& call, const proto::FetchRequest& request) {
  ++fetches_;
  return names_.read([&](View& view) { return read(view, call.capability, request); });
}

bool CacheService::fits_whole(uint64_t object, const stored::Directory& directory, uint64_t limit) const {
  return directory.entries() < limit && directory.held().empty() && !names_.group().leases().too_hot(object);
}

Result<Listing> CacheService::list(View& view, const Capability& capability,
                                   const stored::Directory& directory) {
  Listing listing{.record = directory.SerializeAsString()};
  proto::FetchedDirectory one;
  WICK_TRY(scan_entries(view, capability.object, directory, {}, [&](auto name, const stored::Entry& entry) {
    one.Clear();
    export_entry(names_.keys(), directory, capability.rights, name, entry, *one.add_entries());
    one.AppendToString(&listing.entries);
    if (kind_of(entry) == EntryKind::directory && entry.home() && group_of(entry.object()) == names_.id()) {
      listing.subdirectories.push_back(
          capability_of(names_.keys(), entry, capability.rights & shown_rights(directory, entry)));
    }
    return true;
  }));
  return listing;
}

// Serialised messages merge when they are joined.
Result<std::string> CacheService::read_whole(View& view, const Capability& capability,
                                             const stored::Directory& directory,
                                             std::vector<Capability>& subdirectories) {
  view.observe({capability.object});
  const Listing* listing = listings_.find(capability, directory.SerializeAsString());
  if (listing == nullptr)
    listing = &listings_.keep(capability, WICK_TRY(list(view, capability, directory)), view.time());
  std::ranges::copy(listing->subdirectories, std::back_inserter(subdirectories));
  proto::FetchedDirectory head;
  head.set_capability(capability.wire());
  head.set_modified(directory.modified());
  head.set_whole(true);
  return head.SerializeAsString() + listing->entries;
}

Result<proto::FetchReply> CacheService::read(View& view, const Capability& capability,
                                             const proto::FetchRequest& request) {
  const stored::Directory directory = WICK_TRY(open_directory(view, names_.keys(), names_.id(), capability));
  WICK_TRY(require_rights(capability, kRead));
  proto::FetchReply reply;
  proto::FetchedDirectory asked;
  asked.set_modified(directory.modified());
  std::vector<Topic> covered;
  std::vector<Capability> subdirectories;
  if (fits_whole(capability.object, directory, std::min(request.whole_limit(), kMostEntries))) {
    reply.add_directories(WICK_TRY(read_whole(view, capability, directory, subdirectories)));
    covered.push_back({capability.object});
  } else if (!request.name().empty()) {
    WICK_TRY(check_name(request.name()));
    if (const auto entry = WICK_TRY(get_entry(view, capability.object, directory, request.name()))) {
      export_entry(names_.keys(), directory, capability.rights, request.name(), *entry, *asked.add_entries());
    }
    covered.push_back({capability.object, request.name()});
  } else {
    view.observe({capability.object});
  }
  if (reply.directories().empty()) reply.add_directories(asked.SerializeAsString());

  // Breadth first, since a job's next lookup is most likely near the top.
  uint64_t budget = std::min(request.subtree_limit(), kMostEntries);
  for (size_t next = 0; next < subdirectories.size() && budget > kEntriesForEachDirectory; ++next) {
    budget -= kEntriesForEachDirectory;
    const Capability child = subdirectories[next];
    const auto record = open_directory(view, names_.keys(), names_.id(), child);
    if (!record || !child.allows(kRead) || !fits_whole(child.object, *record, budget)) continue;
    budget -= record->entries();
    reply.add_directories(WICK_TRY(read_whole(view, child, *record, subdirectories)));
    covered.push_back({child.object});
  }

  LeaseTable& leases = names_.group().leases();
  if (request.unless_hot() && leases.too_hot(capability.object)) return reply;
  if (LeaseHolder* holder = leases.grant(request.lease(), *reply.mutable_grant())) {
    LeaseTable::cover_object(*holder, capability.object);
    for (const Topic& topic : covered) leases.cover_names(*holder, topic);
  }
  return reply;
}

}  // namespace wick::directory
