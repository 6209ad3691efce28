#include "mount/pages/page_stores.h"

#include <fmt/format.h>
#include <sys/resource.h>
#include <sys/vfs.h>
#include <unistd.h>

#include "client/files/file_cache.h"
#include "client/leases/permits.h"
#include "protocol/outage.h"

namespace wick::mount {
namespace {

constexpr size_t kMostStores = 2048;
constexpr size_t kDescriptorsForAStore = 8;
constexpr size_t kMostCapabilities = 16;
constexpr Duration kSweepEvery = 1s;

static_assert(kMostGroups <= preload::kMostGroups);

// Each takes a descriptor, and the node needs most of those for its jobs.
size_t most_stores() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  return std::clamp<size_t>(limit.rlim_cur / kDescriptorsForAStore, 1, kMostStores);
}

// Jobs' segments and indexes need room there too.
int64_t half_of(int folder) {
  struct statfs space{};
  fstatfs(folder, &space);
  return static_cast<int64_t>(space.f_blocks / 2) * space.f_bsize;
}

}  // namespace

PageStores::PageStores(Session& session, int folder)
    : session_(session),
      folder_(folder),
      most_stores_(most_stores()),
      most_bytes_(half_of(folder)),
      sweeper_(session.loop(), [this] { sweep(); }),
      emptying_(session.loop()) {
  session_.leases().add_cache(*this);
}

PageStores::~PageStores() {
  session_.leases().remove_cache(*this);
  for (const Kept& kept : stores_) session_.file_cache().chunks.detach(kept.file);
}

bool PageStores::admits(const PageStore& store) const {
  if (bytes_ >= most_bytes_) return false;
  return std::ranges::all_of(store.shown_under, [&](const Capability& capability) {
    return session_.permits().known(capability) &&
           session_.leases().ends(group_of(capability.object)) > session_.loop().now();
  });
}

PageStores::Stores::iterator PageStores::find(const files::OpenFile& file) {
  for (auto [each, last] = by_object_.equal_range(file.capability.object); each != last; ++each) {
    if (each->second->file == file.key({})) return each->second;
  }
  return stores_.end();
}

// A job may have the file open, so closing it would not give the memory back.
void PageStores::drop(Stores::iterator kept) {
  session_.file_cache().chunks.detach(kept->file);
  auto file = std::make_shared<Descriptor>(kept->store->close());
  const auto [first, last] = by_object_.equal_range(kept->file.object);
  by_object_.erase(std::find_if(first, last, [&](const auto& each) { return each.second == kept; }));
  stores_.erase(kept);
  emptying_.spawn(
      [this, file] { session_.loop().offload([&] { std::ignore = ftruncate(file->get(), 0); }); });
}

Result<void> PageStores::prepare(const files::OpenFile& file) {
  if (const auto kept = find(file); kept != stores_.end()) {
    stores_.splice(stores_.begin(), stores_, kept);
    return {};
  }
  if (stores_.size() == most_stores_) drop(std::prev(stores_.end()));
  std::shared_ptr<PageStore> store =
      WICK_TRY(PageStore::create(folder_, fmt::format("pages-{}", ++made_), file.size, bytes_,
                                 std::bind_front(&PageStores::admits, this)));
  session_.file_cache().chunks.attach(file.key({}), *store);
  stores_.push_front({file.key({}), std::move(store)});
  by_object_.emplace(file.capability.object, stores_.begin());
  return {};
}

Result<std::shared_ptr<PageStore>> PageStores::to_offer(const Client& client, const files::OpenFile& file) {
  Permits& permits = session_.permits();
  const auto check = [&](const Capability& capability) {
    return permits.check(capability, ObjectKind::file, kRead, client.deadline());
  };
  WICK_TRY(check(file.capability));
  const Capability own = file.capability.restricted(kRead).value();
  WICK_TRY(prepare(file));
  const std::shared_ptr<PageStore> store = find(file)->store;
  bool is_spoilt =
      store->shown_under.size() == kMostCapabilities && std::ranges::count(store->shown_under, own) == 0;
  for (const Capability& other : std::vector(store->shown_under)) {
    const Result<void> valid = permits.known(other) ? Result<void>() : check(other);
    if (!valid && is_silence(valid.error())) return fail(valid.error());
    is_spoilt |= !valid;
  }
  if (const auto kept = find(file); is_spoilt && kept != stores_.end() && kept->store == store) drop(kept);
  // Without a cached verdict no notice would come to withdraw the offer.
  if (!permits.known(own)) return fail(Code::busy);
  WICK_TRY(prepare(file));
  std::shared_ptr<PageStore> latest = find(file)->store;
  if (std::ranges::count(latest->shown_under, own) == 0) {
    if (latest->shown_under.size() == kMostCapabilities) return fail(Code::busy);
    latest->shown_under.push_back(own);
  }
  return latest;
}

void PageStores::add_table(preload::OfferTable& table) {
  tables_.insert(&table);
  for (GroupId group = 0; group < kMostGroups; ++group)
    table.lease_ends[group] = session_.leases().ends(group).time_since_epoch().count();
  if (!std::exchange(is_sweep_due_, true)) sweeper_.start(session_.loop().now() + kSweepEvery);
}

void PageStores::sweep() {
  for (auto next = stores_.begin(); next != stores_.end();) {
    if (const auto kept = next++; kept->store->is_idle() || kept->store->is_swollen()) drop(kept);
  }
  is_sweep_due_ = !tables_.empty();
  if (is_sweep_due_) sweeper_.start(session_.loop().now() + kSweepEvery);
}

// The pages stay, so a change of leader costs a job one request for each file.
void PageStores::forget(uint64_t object, std::string_view name) {
  if (kind_of(object) == ObjectKind::removed_account) {
    for (const Kept& kept : stores_) kept.store->withdraw_offers();
  } else if (name.empty()) {
    for (auto [each, last] = by_object_.equal_range(object); each != last; ++each)
      each->second->store->withdraw_offers();
  }
}

void PageStores::forget_group(GroupId group) {
  for (const Kept& kept : stores_) {
    if (group_of(kept.file.object) == group) kept.store->withdraw_offers();
  }
}

void PageStores::renewed(GroupId group, Instant ends) {
  for (preload::OfferTable* table : tables_) table->lease_ends[group] = ends.time_since_epoch().count();
}

}  // namespace wick::mount
