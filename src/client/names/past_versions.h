// Reading a directory's history.
#pragma once

#include <functional>

#include "protocol/directory.pb.h"
#include "wick/names.h"

namespace wick {

struct PastVersion : PastEntry {
  Instant asked = {};
  Duration age = {};         // As the server had it, some time after it was asked.
  Duration sure_age = {};    // Without the time of which only wall clocks tell.
  bool moved = false;        // It has gone to another name, with fewer rights.
  bool is_followed = false;  // It was renamed to make way for another file.
  uint64_t ended_at = 0;     // The version of the change that ended it; 0 before 0.5.0.

  // Whether it can be restored.
  bool is_version() const { return event == NameEvent::none || is_followed; }
};

using VersionVisitor = std::function<Result<void>(PastVersion)>;

// By name, and then oldest first. With no name, the history of all the directory's names.
Result<void> each_version(const Client& client, const Capability& directory, const std::string& name,
                          const VersionVisitor& visit);
// The same for all that the request asks for. Returns the last page, without its versions.
Result<proto::HistoryReply> each_version(const Client& client, const Capability& directory,
                                         proto::HistoryRequest request, const VersionVisitor& visit);

// One word: "replaced", "removed", "unfinished", or the event.
std::string_view ending_name(const PastEntry& past);

Author author_from(const proto::Author& wire);

}  // namespace wick
