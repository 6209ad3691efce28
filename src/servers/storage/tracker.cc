#include "servers/storage/tracker.h"

#include "client/files/crowd.h"

namespace wick::files {
namespace {

// A reader counts as reading for this long after it has asked.
constexpr Duration kReading = 100ms;
// Readers who arrive within this time of each other have been started together, and more may follow.
constexpr Duration kTogether = 50ms;

// The thresholds of a kind of gathering. It begins once `newcomers` or `readers` is reached, and lasts for
// `outlasts` after `remaining` was last reached.
struct Gathering {
  size_t newcomers;
  size_t readers;
  size_t remaining;
  Duration outlasts;
};
// Two holders serve a few readers faster than peers would, and readers who merely overlap are soon gone.
constexpr Gathering kCrowd{.newcomers = 4, .readers = 6, .remaining = 3, .outlasts = 1s};
// At this smaller size, readers only keep their chunks, in case a crowd is forming.
constexpr Gathering kCompany{.newcomers = 2, .readers = 3, .remaining = 2, .outlasts = kCrowd.outlasts};
constexpr size_t kServedDirectly = 2;
constexpr size_t kChildren = 3;
constexpr size_t kReferrals = 3;
constexpr size_t kMaxCrowd = 1024;
// Memory is counted in askers, and an entry of a table costs as much as several.
constexpr size_t kMaxCost = 1 << 20;
constexpr size_t kEntryCost = 6;

template <typename Table>
Table::mapped_type& renew(Table& recent, Table& older, const typename Table::key_type& key, size_t& cost) {
  const auto [entry, is_new] = recent.try_emplace(key);
  if (is_new) {
    if (auto old = older.extract(key)) entry->second = std::move(old.mapped());
    cost += kEntryCost;
  }
  return entry->second;
}

}  // namespace

void Tracker::Readers::add(const Port& port, Instant called, Instant now) {
  std::erase_if(latest, [&](const Reader& reader) { return reader.asked + kReading <= now; });
  const auto own = std::ranges::find(latest, port, &Reader::port);
  const Instant arrived = own == latest.end() ? called : own->arrived;
  if (own != latest.end() || latest.size() == kCrowd.readers)
    latest.erase(own != latest.end() ? own : latest.begin());
  latest.push_back({port, arrived, now});

  const auto newcomers = static_cast<size_t>(std::ranges::count_if(latest, [&](const Reader& reader) {
    return reader.arrived <= called && called < reader.arrived + kTogether;
  }));
  const auto judge = [&](const Gathering& rule, Instant& until) {
    const bool begins = newcomers >= rule.newcomers || latest.size() >= rule.readers;
    if (begins || (now < until && latest.size() >= rule.remaining)) until = now + rule.outlasts;
  };
  judge(kCompany, company_until);
  judge(kCrowd, crowded_until);
}

Tracker::Advice Tracker::refer(const BlobId& blob, const Hash& chunk, const Peer& peer, Instant called) {
  const Instant now = loop_.now();
  if (now > period_began_ + kReferralLife || recent_cost_ > kMaxCost) {
    older_ = std::exchange(recent_, {});
    recent_cost_ = 0;
    period_began_ = now;
  }
  Readers& readers = renew(recent_.readers, older_.readers, blob, recent_cost_);
  readers.add(peer.port, called, now);
  const bool crowded = now < readers.crowded_until;
  Advice advice{.has_company = now < readers.company_until};

  std::vector<Asker>& askers = renew(recent_.askers, older_.askers, {blob, chunk}, recent_cost_);
  std::erase_if(askers, [&](const Asker& other) { return other.asked + kReferralLife <= now; });
  const auto own = std::ranges::find(askers, peer.port, [](const Asker& other) { return other.peer.port; });
  const std::span earlier(askers.begin(), own);
  if (crowded && earlier.size() >= kServedDirectly) advice.peers = choose_parents(earlier, peer.port);
  if (own == askers.end() && askers.size() < kMaxCrowd) {
    askers.push_back({peer, now, advice.has_company});
    ++recent_cost_;
  }
  return advice;
}

// The nearest that have room. Distance is the same for every chunk, so a node deals with few others.
std::vector<Tracker::Peer> Tracker::choose_parents(std::span<Asker> earlier, const Port& port) {
  std::vector<Asker*> keepers;
  for (Asker& other : earlier) {
    if (other.keeps_chunk) keepers.push_back(&other);
  }
  if (keepers.empty()) return {};
  const auto best = keepers.begin() + static_cast<ptrdiff_t>(std::min(kReferrals, keepers.size()));
  std::ranges::partial_sort(keepers, best, {}, [&](const Asker* other) {
    return std::pair(other->children >= kChildren,
                     std::hash<Port>()(other->peer.port) ^ std::hash<Port>()(port));
  });
  ++keepers.front()->children;
  std::vector<Peer> peers;
  std::transform(keepers.begin(), best, std::back_inserter(peers),
                 [](const Asker* one) { return one->peer; });
  return peers;
}

}  // namespace wick::files
