#include "client/locate/seed_search.h"

#include <algorithm>

namespace wick {
namespace {

constexpr Duration kLookGap = 1s;

}  // namespace

SeedSearch::SeedSearch(Loop& loop, const ClusterAddress& cluster, std::function<void()> on_news)
    : loop_(loop), first_(cluster.seeds), on_news_(std::move(on_news)), answered_(loop), threads_(loop) {
  for (const SeedSource& source : cluster.sources) sources_.push_back({source});
}

std::vector<Address> SeedSearch::seeds() const {
  std::vector<Address> all = first_;
  for (const Source& source : sources_) {
    for (const Address& address : source.addresses) {
      if (std::ranges::count(all, address) == 0) all.push_back(address);
    }
  }
  return all;
}

void SeedSearch::look_again() {
  for (Source& source : sources_) {
    if (loop_.now() < source.due) continue;
    source.due = kNever;
    threads_.spawn([this, &source] { ask(source); });
  }
}

// A source that fails keeps its last addresses, since they may still be right.
void SeedSearch::ask(Source& source) {
  const Result<std::vector<Address>> found = source.ask(loop_);
  const bool is_news = found && !std::ranges::is_permutation(*found, source.addresses);
  if (found) source.addresses = *found;
  source.error = found ? std::nullopt : std::optional(found.error());
  source.due = loop_.now() + kLookGap;
  answered_.notify_all();
  if (is_news) on_news_();
}

Result<void> SeedSearch::await_any(Instant deadline) {
  const auto settled = [this] {
    return !seeds().empty() || std::ranges::count(sources_, kNever, &Source::due) == 0;
  };
  if (seeds().empty()) look_again();
  if (!answered_.wait_for(settled, deadline))
    return fail(Code::unavailable, "the name service did not say in time where the servers are");
  const auto failed = std::ranges::find_if(sources_, [](const Source& one) { return one.error.has_value(); });
  if (seeds().empty() && failed != sources_.end()) return fail(*failed->error);
  return {};
}

}  // namespace wick
