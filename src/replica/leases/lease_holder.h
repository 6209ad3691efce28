// What a leader knows of one cache.
#pragma once

#include <array>
#include <bitset>
#include <cstdint>
#include <deque>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <unordered_map>
#include <vector>

#include "protocol/lease.pb.h"
#include "replica/group.h"
#include "wick/threads.h"

namespace wick {

// A change that running leases may still hide. None of its topics is shown until all have been dropped, or a
// reader could meet the new half of a batch or a rename and then the old.
struct UnsettledChange {
  UnsettledChange(Loop& loop, uint64_t index) : index(index), done(loop) {}

  Instant settled_at() const { return waiting_for.empty() ? Instant::min() : *waiting_for.rbegin(); }

  uint64_t index;
  std::vector<Topic> topics;
  // The end of the lease of each holder that has not dropped it yet. Later renewals do not extend the wait,
  // because they carry the notice.
  std::multiset<Instant> waiting_for;
  Signal done;
};

// A Bloom filter, since a holder may have permission for any number of files, and a needless notice is
// harmless.
class ObjectFilter {
 public:
  void add(uint64_t object) { bits_.set(bit(object, 0)).set(bit(object, 1)); }
  bool may_have(uint64_t object) const { return bits_[bit(object, 0)] && bits_[bit(object, 1)]; }

 private:
  static constexpr int kIndexBits = 14;
  static size_t bit(uint64_t object, int which) {
    return (object * 0x9e3779b97f4a7c15 << which * kIndexBits) >> (64 - kIndexBits);
  }

  std::bitset<1 << kIndexBits> bits_;
};

struct LeaseHolder {
  struct Notice {
    Topic topic;
    std::shared_ptr<UnsettledChange> change;  // Null if this holder is not waited for.
    Instant lease_end;
  };

  struct Cover {
    size_t place = 0;      // Its index among the holders of the same key.
    uint64_t version = 0;  // For `LeaseTable::cover_entries`.
    uint64_t warning = 0;  // A notice that was sent for this one name after it was last fetched.
  };

  LeaseHolder(Loop& loop, uint64_t id, uint64_t life)
      : id(id), life(life), born(loop.now()), has_news(loop) {}

  uint64_t last_notice() const { return dropped + notices.size(); }
  // It rises whenever the holder is given anything of the object to cache.
  uint64_t& covers_of(uint64_t object) { return covers[object % covers.size()]; }

  void acknowledge(uint64_t through) {
    for (; dropped < through && !notices.empty(); ++dropped) {
      if (const std::shared_ptr<UnsettledChange>& change = notices.front().change) {
        const Instant before = change->settled_at();
        // Each notice that a change waits for has one lease end in its set.
        const auto awaited = change->waiting_for.find(notices.front().lease_end);
        WICK_CHECK(awaited != change->waiting_for.end());
        change->waiting_for.erase(awaited);
        if (change->settled_at() != before) change->done.notify_all();
      }
      notices.pop_front();
    }
  }

  void describe(uint64_t applied, proto::Grant& grant) const {
    grant.set_life(life);
    grant.set_last_notice(last_notice());
    for (uint64_t number = std::max(applied, dropped); number < last_notice(); ++number) {
      const Topic& topic = notices[number - dropped].topic;
      proto::Notice& notice = *grant.add_notices();
      notice.set_object(topic.object);
      notice.set_name(topic.name);
      notice.set_claimed_by(topic.claimed_by);
    }
  }

  uint64_t id;
  uint64_t life;
  Instant born;
  Instant expires = Instant::min();
  // It has more notices or covers than are kept, so it gets no renewal in this life.
  bool overflowed = false;
  uint64_t dropped = 0;        // The last notice that it has acknowledged.
  std::deque<Notice> notices;  // The notices after that one.
  ObjectFilter objects;
  std::set<std::pair<uint16_t, uint64_t>> frozen;  // Those of them that a snapshot shows, after their slots.
  std::array<uint64_t, 31> covers{};  // Objects share these counters, which at worst costs a second notice.
  std::unordered_map<std::string, Cover> covered_names;
  std::optional<size_t> usual_covers;   // How many it had once its cache was warm.
  bool departed = false;                // It is no longer a holder, and its covers are being erased.
  std::weak_ptr<void> foretold_change;  // The last one of which a mirror of its was forewarned.
  Signal has_news;
};

}  // namespace wick
