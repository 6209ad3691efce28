#include "mount/prefetch/prefill_queue.h"

#include <sys/socket.h>

#include <algorithm>

#include "mount/prefetch/command_line.h"
#include "protocol/prefill.h"

namespace wick::mount {
namespace {

constexpr size_t kMostExpected = 32768;
constexpr size_t kWindow = 192;
constexpr size_t kLeastOrder = 64;
// Listing a folder takes two trips through FUSE, so it pays only for at least this many names.
constexpr size_t kLeastInAFolder = 2;

}  // namespace

void PrefillQueue::expect(const std::string& path) {
  if (path.empty() || expected_.size() == kMostExpected || places_.contains(path)) return;
  expected_.emplace_back(path);
  places_.emplace(expected_.back().path, expected_.size() - 1);
}

void PrefillQueue::start() { order_from(std::exchange(started_, expected_.size()), 1); }

void PrefillQueue::reached(std::string_view path) {
  const auto place = places_.find(path);
  if (place != places_.end() && !std::exchange(expected_[place->second].reached, true))
    order_from(place->second + 1, kLeastOrder);
}

void PrefillQueue::order_from(size_t first, size_t least) {
  if (lister_thread_ == 0 && recv(lister_.get(), &lister_thread_, sizeof lister_thread_, MSG_DONTWAIT) <= 0)
    return;
  const auto is_due = [](const Expected& each) { return !each.reached && !each.ordered; };
  const auto begin = expected_.begin() + static_cast<ptrdiff_t>(first);
  const auto end = begin + static_cast<ptrdiff_t>(std::min(kWindow, expected_.size() - first));
  if (begin == end || (!is_due(*begin) && std::cmp_less(std::count_if(begin, end, is_due), least))) return;

  // Each folder comes where its first name does.
  std::vector<std::pair<std::string, std::vector<std::string>>> folders;
  for (Expected& each : std::ranges::subrange(begin, end)) {
    if (!is_due(each)) continue;
    each.ordered = true;
    const std::string_view folder = folder_of(each.path);
    auto found =
        std::ranges::find(folders, folder, [](const auto& item) -> std::string_view { return item.first; });
    if (found == folders.end()) found = folders.insert(found, {std::string(folder), {}});
    found->second.emplace_back(each.path.substr(each.path.rfind('/') + 1));
  }
  std::string order;
  for (auto& [folder, names] : folders) {
    if (names.size() < kLeastInAFolder || order.size() + folder.size() + 2 > kLargestPrefillOrder) continue;
    std::deque<std::string>& queue = waiting_[folder];
    if (queue.size() > kWindow) queue.clear();
    std::ranges::move(names, std::back_inserter(queue));
    order.append(folder.empty() ? "." : folder).push_back('\0');
  }
  if (!order.empty()) send(lister_.get(), order.data(), order.size(), MSG_DONTWAIT | MSG_NOSIGNAL);
}

}  // namespace wick::mount
