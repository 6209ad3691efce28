#include "mount/prefetch/shared_indexes.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

namespace wick {
namespace {

constexpr size_t kMostUnused = 16;
constexpr Duration kKeepUnused = 2min;
// A name takes about this many times as much room in the name cache.
constexpr size_t kDensity = 4;

}  // namespace

SharedIndexes::SharedIndexes(Session& session, int folder)
    : session_(session), folder_(folder), sweeper_(session.loop(), [this] { drop_unused(); }) {
  session_.leases().add_cache(*this);
}

SharedIndexes::~SharedIndexes() { session_.leases().remove_cache(*this); }

std::shared_ptr<mount::IndexWriter> SharedIndexes::for_root(const Capability& root) {
  auto kept = std::ranges::find(indexes_, root, &Kept::root);
  if (kept == indexes_.end()) {
    auto made = mount::IndexFile::create(folder_, fmt::format("index-{}", ++made_), most_bytes());
    if (!made) {
      spdlog::warn("{}", made.error().message);
      return nullptr;
    }
    kept =
        indexes_.insert(indexes_.end(), {root, std::make_shared<mount::IndexWriter>(std::move(*made), root)});
    for (GroupId group = 0; group < kMostGroups; ++group)
      kept->index->set_lease_end(group, session_.leases().ends(group));
  }
  indexes_.splice(indexes_.begin(), indexes_, kept);
  kept->last_used = session_.loop().now();
  std::shared_ptr<mount::IndexWriter> index = kept->index;
  drop_unused();
  return index;
}

std::shared_ptr<mount::IndexWriter> SharedIndexes::for_desk(Session& session, const Capability& root) {
  struct Own {
    explicit Own(Session& session) : indexes(session, mount::IndexFile::kNoFolder) {}

    SharedIndexes indexes;
    std::shared_ptr<mount::IndexWriter> index;
  };
  const auto own = std::make_shared<Own>(session);
  own->index = own->indexes.for_root(root);
  return {own, own->index.get()};
}

size_t SharedIndexes::most_bytes() const { return session_.options().name_cache_bytes / kDensity; }

void SharedIndexes::drop_unused() {
  const Instant now = session_.loop().now();
  size_t unused = 0;
  size_t unused_bytes = 0;
  indexes_.remove_if([&](Kept& kept) {
    if (kept.index.use_count() > 1) {
      kept.last_used = now;
      return false;
    }
    unused_bytes += kept.index->file().heap_size();
    return kept.last_used + kKeepUnused <= now || ++unused > kMostUnused || unused_bytes > most_bytes();
  });
  int64_t& bytes = session_.loop().counter("shared_index_bytes") = 0;
  for (const Kept& kept : indexes_) bytes += static_cast<int64_t>(kept.index->file().heap_size());
  if (!indexes_.empty()) sweeper_.start(now + kKeepUnused / 2);
}

void SharedIndexes::forget(uint64_t object, std::string_view name) {
  for (const Kept& kept : indexes_) kept.index->forget(object, name);
}

void SharedIndexes::forget_group(GroupId group) {
  for (const Kept& kept : indexes_) kept.index->forget_group(group);
}

void SharedIndexes::renewed(GroupId group, Instant ends) {
  for (const Kept& kept : indexes_) kept.index->set_lease_end(group, ends);
}

}  // namespace wick
