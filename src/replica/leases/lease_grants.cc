// The lease table's holders: how they come, renew, listen and go.
#include "platform/encoding.h"
#include "protocol/safety_times.h"
#include "replica/leases/lease_table.h"

namespace wick {
namespace {

constexpr size_t kMaxHolders = 20'000;
// A *cover* records that a holder may have cached something. A holder may have more than its share for as
// long as the whole table has room.
constexpr size_t kShareOfCovers = 20'000;
constexpr size_t kRoomForCovers = 1'000'000;
// A holder does not say what it has dropped, and the cover of a name that never changes again stays. So a
// holder whose covers go on to double after this time must start afresh.
constexpr Duration kWarmingTime = 1h;
constexpr size_t kSpareCovers = 1024;
constexpr size_t kCoversErasedInATurn = 1024;
constexpr Duration kLongestAwait = 10s;

}  // namespace

LeaseTable::LeaseTable(Loop& loop)
    : loop_(loop),
      notices_sent_(loop.counter("lease_notices_total")),
      leases_waited_out_(loop.counter("lease_waited_out_total")),
      reign_ended_(loop) {}

void LeaseTable::start_leading(Instant predecessor_ended) {
  leading_ = true;
  last_grant_ = predecessor_ended;
  predecessor_leases_end_ = predecessor_ended + kCacheLease;
}

void LeaseTable::stop_leading() {
  leading_ = false;
  ++reign_;
  for (const auto& [id, holder] : holders_) forget(holder);
  for (const auto& change : unsettled_) change->done.notify_all();
  reign_ended_.notify_all();
  holders_.clear();
  unsettled_.clear();
  recent_changes_.clear();
}

Instant LeaseTable::last_grant() const { return last_grant_; }

std::shared_ptr<LeaseHolder> LeaseTable::find(const proto::LeaseRequest& request) const {
  const auto found = holders_.find(request.holder());
  return found != holders_.end() && found->second->life == request.life() ? found->second : nullptr;
}

bool LeaseTable::knows(const proto::LeaseRequest& request) const { return find(request) != nullptr; }

LeaseHolder* LeaseTable::grant(const proto::LeaseRequest& request, proto::Grant& out) {
  if (request.holder() == 0 || !leading_ || !granting_) return nullptr;
  const Instant now = loop_.now();
  auto found = holders_.find(request.holder());
  if (found != holders_.end() && found->second->overflowed) {
    // Until its lease has run out, the holder may still answer from what it cached before, so its record
    // stays and changes wait for it.
    if (found->second->expires > now) return nullptr;
    forget(found->second);
    holders_.erase(std::exchange(found, holders_.end()));
  }
  if (found == holders_.end()) {
    make_room();
    if (holders_.size() >= kMaxHolders) return nullptr;
    const uint64_t life = 1 + loop_.random_below(UINT64_MAX);
    found = holders_.emplace(request.holder(), std::make_shared<LeaseHolder>(loop_, request.holder(), life))
                .first;
  }
  LeaseHolder& holder = *found->second;
  const bool same_life = holder.life == request.life();
  if (same_life) holder.acknowledge(request.dropped());
  const Instant from = std::min(confirmed_, now);
  holder.expires = std::max(holder.expires, from + kCacheLease);
  last_grant_ = std::max(last_grant_, from);
  out.set_duration(std::max<Duration>(from + usable_part(kCacheLease) - now, 0ns).count());
  holder.describe(same_life ? request.applied() : 0, out);
  return &holder;
}

void LeaseTable::cover_names(LeaseHolder& holder, const Topic& topic) {
  cover_object(holder, topic.object);
  std::string key = big_endian(topic.object);
  if (holder.covered_names.contains(key)) return;
  key += topic.name;
  cover(holder, std::move(key)).warning = 0;
}

void LeaseTable::cover_entries(LeaseHolder& holder, uint64_t directory, uint64_t version) {
  cover_object(holder, directory);
  if (!holder.covered_names.contains(big_endian(directory)))
    cover(holder, entries_key(directory)).version = version;
}

LeaseHolder::Cover& LeaseTable::cover(LeaseHolder& holder, std::string key) {
  const auto [found, added] = holder.covered_names.try_emplace(key);
  if (!added) return found->second;
  std::vector<LeaseHolder*>& holders = covered_[std::move(key)];
  found->second.place = holders.size();
  holders.push_back(&holder);
  const size_t count = holder.covered_names.size();
  if (++covers_ > kRoomForCovers && count > kShareOfCovers) holder.overflowed = true;
  if (!holder.usual_covers && loop_.now() > holder.born + kWarmingTime) holder.usual_covers = count;
  if (holder.usual_covers && count > 2 * *holder.usual_covers + kSpareCovers) holder.overflowed = true;
  return found->second;
}

proto::Grant LeaseTable::await(const proto::LeaseRequest& request) {
  proto::Grant news;
  const std::shared_ptr<LeaseHolder> holder = find(request);
  if (!holder) return news;
  holder->acknowledge(request.dropped());
  const uint64_t reign = reign_;
  const Instant latest = loop_.now() + kLongestAwait;
  while (reign == reign_ && holder->last_notice() <= request.applied() &&
         loop_.now() < std::min(holder->expires, latest)) {
    holder->has_news.wait(std::min(holder->expires, latest));
  }
  if (reign == reign_) holder->describe(request.applied(), news);
  return news;
}

void LeaseTable::give_up(const proto::LeaseRequest& request) {
  const std::shared_ptr<LeaseHolder> holder = find(request);
  if (!holder) return;
  holder->acknowledge(holder->last_notice());
  holder->expires = Instant::min();
  forget(holder);
  holders_.erase(holder->id);
}

void LeaseTable::make_room() {
  const Instant now = loop_.now();
  const bool full = holders_.size() >= kMaxHolders;
  if (now < last_sweep_ + (full ? kCacheLease : kRememberHolders / 10)) return;
  last_sweep_ = now;
  std::erase_if(holders_, [&](const auto& entry) {
    if (entry.second->expires > (full ? now : now - kRememberHolders)) return false;
    forget(entry.second);
    return true;
  });
}

void LeaseTable::forget(std::shared_ptr<LeaseHolder> holder) {
  holder->departed = true;
  holder->has_news.notify_all();
  departed_.push_back(std::move(holder));
  if (departed_.size() == 1) eraser_.spawn([this] { erase_departed(); });
}

// Erases departed holders a slice at a time, since a thousand may leave at once, each with thousands of
// covers.
void LeaseTable::erase_departed() {
  for (size_t erased = 1; !departed_.empty(); ++erased) {
    LeaseHolder& holder = *departed_.front();
    if (holder.covered_names.empty()) {
      departed_.pop_front();
    } else {
      uncover(holder, std::string(holder.covered_names.begin()->first));
    }
    if (erased % kCoversErasedInATurn == 0 && !departed_.empty()) loop_.yield();
  }
}

void LeaseTable::uncover(LeaseHolder& holder, const std::string& key) {
  const auto found = covered_.find(key);
  WICK_CHECK(found != covered_.end() && covers_ > 0);
  std::vector<LeaseHolder*>& holders = found->second;
  const size_t place = holder.covered_names.at(key).place;
  // The table and the holder each list the cover, and must agree on its place.
  WICK_CHECK(place < holders.size() && holders[place] == &holder);
  holders[place] = holders.back();
  holders[place]->covered_names.at(key).place = place;
  holders.pop_back();
  holder.covered_names.erase(key);
  --covers_;
  if (holders.empty()) covered_.erase(found);
}

}  // namespace wick
