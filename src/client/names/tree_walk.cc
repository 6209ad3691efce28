#include "client/names/tree_walk.h"

#include <fmt/format.h>

#include "client/names/name_calls.h"

namespace wick {
namespace {

// A server knows a directory only by its capability, so it cannot say which one in a tree was refused.
Result<void> with_name(Result<void> visited, const Entry& directory) {
  if (visited || !std::ranges::count(std::array{Code::bad_capability, Code::denied, Code::not_found},
                                     visited.error().code))
    return visited;
  return fail(visited.error().code,
              fmt::format("in {}: {}", quoted_name(directory.name), visited.error().message));
}

}  // namespace

Result<void> TreeWalk::each_page(const Capability& directory,
                                 const std::function<Result<void>(std::span<const Entry>)>& visit) {
  for (std::string after;;) {
    const name_calls::Page page = WICK_TRY(name_calls::fetch_page(client_, directory, after));
    if (!page.entries.empty()) WICK_TRY(visit(page.entries));
    if (!page.more) return {};
    after = page.entries.back().name;
  }
}

Result<void> TreeWalk::descend(std::span<const Entry> entries, size_t depth,
                               const std::function<bool(const Entry&)>& chosen,
                               const std::function<Result<void>(const Entry&)>& visit) {
  Result<void> outcome;
  size_t running = 0;
  Signal one_ended(client_.session.loop());
  Threads threads(client_.session.loop());
  for (const Entry& entry : entries) {
    if (!chosen(entry)) continue;
    if (depth >= kMaxPathDepth)
      outcome = fail(Code::name_too_long, "the tree is too deep: move a part of it up");
    // A walk of one child at a time needs no spare thread, so it can always make progress.
    one_ended.wait_for([&] { return running == 0 || spare_threads_ > 0; });
    if (!outcome) break;
    if (running++ > 0) --spare_threads_;
    threads.spawn([&, child = &entry] {
      const Result<void> visited = with_name(visit(*child), *child);
      if (outcome) outcome = visited;
      if (--running > 0) ++spare_threads_;
      one_ended.notify_all();
    });
  }
  threads.join();
  return outcome;
}

Result<void> TreeWalk::each_subdirectory(const Capability& directory, size_t depth,
                                         const std::function<Result<void>(const Entry&)>& visit) {
  return each_page(directory, [&](std::span<const Entry> page) {
    return descend(page, depth, [](const Entry& entry) { return entry.home && !entry.sealed; }, visit);
  });
}

}  // namespace wick
