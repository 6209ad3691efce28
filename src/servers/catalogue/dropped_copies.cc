#include "servers/catalogue/dropped_copies.h"

#include <algorithm>

namespace wick::files {
namespace {

constexpr size_t kMostForAServer = 16'384;
constexpr Duration kRememberedFor = 1min;
constexpr int kPageSize = 1024;

}  // namespace

void DroppedCopies::note(const View& view, ServerId server, const BlobId& blob) {
  Drops& drops = by_server_[server];
  drops.recent.push_back({view.index(), view.time(), blob});
  while (drops.recent.size() > kMostForAServer || drops.recent.front().time + kRememberedFor < view.time()) {
    drops.forgotten_through = drops.recent.front().index;
    drops.recent.pop_front();
  }
}

proto::DroppedPage DroppedCopies::list(const View& view, const proto::DroppedRequest& request) const {
  proto::DroppedPage page;
  page.set_through(view.index());
  const auto found = by_server_.find(request.server());
  if (found == by_server_.end()) return page;
  const std::deque<Drop>& recent = found->second.recent;
  page.set_has_gap(request.after() < found->second.forgotten_through);
  for (auto drop = std::ranges::upper_bound(recent, request.after(), {}, &Drop::index); drop != recent.end();
       ++drop) {
    // A page never divides a command's drops, since the next begins after a log index.
    if (page.blobs_size() >= kPageSize && drop->index != std::prev(drop)->index) {
      page.set_through(drop->index - 1);
      page.set_has_more(true);
      break;
    }
    page.add_blobs(std::string(view_of(drop->blob)));
  }
  return page;
}

}  // namespace wick::files
