// The copies that a group has lately taken off its servers' lists, so that a server can erase them without
// waiting for its survey of everything. They are only hints: the server checks each as the audit does, and
// the audit finds what they miss. So they are in memory, on every member, and a new leader has them too.
#pragma once

#include <deque>
#include <map>

#include "client/files/content.h"
#include "replica/group.h"
#include "servers/storage/records.pb.h"

namespace wick::files {

class DroppedCopies {
 public:
  // Within a command.
  void note(const View& view, ServerId server, const BlobId& blob);
  proto::DroppedPage list(const View& view, const proto::DroppedRequest& request) const;
  void clear() { by_server_.clear(); }

 private:
  struct Drop {
    uint64_t index = 0;
    Duration time{};
    BlobId blob{};
  };
  struct Drops {
    std::deque<Drop> recent;  // In the order of the log.
    uint64_t forgotten_through = 0;
  };

  std::map<ServerId, Drops> by_server_;
};

}  // namespace wick::files
