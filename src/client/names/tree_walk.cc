#include "client/names/tree_walk.h"

#include "client/names/name_calls.h"

namespace wick {

Result<void> TreeWalk::each_page(const Capability& directory,
                                 const std::function<Result<void>(std::span<const Entry>)>& visit) {
  for (std::string after;;) {
    const name_calls::Page page = WICK_TRY(name_calls::fetch_page(client_, directory, after));
    if (!page.entries.empty()) WICK_TRY(visit(page.entries));
    if (!page.more) return {};
    after = page.entries.back().name;
  }
}

Result<void> TreeWalk::side_by_side(std::span<const Entry> entries, const Choice& chosen,
                                    const std::function<Result<void>(const Entry&)>& visit) {
  Result<void> outcome;
  size_t running = 0;
  Signal one_ended(client_.session.loop());
  Threads threads(client_.session.loop());
  for (const Entry& entry : entries) {
    if (!chosen(entry)) continue;
    // A walk of one child at a time needs no spare thread, so it can always make progress.
    one_ended.wait_for([&] { return running == 0 || spare_threads_ > 0; });
    if (!outcome) break;
    if (running++ > 0) --spare_threads_;
    threads.spawn([&, child = &entry] {
      const Result<void> visited = visit(*child);
      if (outcome) outcome = visited;
      if (--running > 0) ++spare_threads_;
      one_ended.notify_all();
    });
  }
  threads.join();
  return outcome;
}

Result<void> TreeWalk::descend(const Branch& parent, std::span<const Entry> entries, const Choice& chosen,
                               TreeProgress& progress, const Visit& visit) {
  return side_by_side(entries, chosen, [&](const Entry& entry) {
    const Result<Branch> child = parent.below(entry);
    const Result<void> visited = child ? visit(*child) : fail(child.error());
    return visited ? visited : progress.pass_over(parent.path(entry.name), visited);
  });
}

Result<void> TreeWalk::each_subdirectory(const Branch& parent, TreeProgress& progress, const Visit& visit) {
  return each_page(parent.directory(), [&](std::span<const Entry> page) {
    return descend(parent, page, is_own_tree, progress, visit);
  });
}

}  // namespace wick
