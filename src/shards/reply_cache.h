// The replies that one shard may give again by itself, for as long as their warrants hold. The design and its
// figures are in journal/reply-cache.md.
#pragma once

#include <deque>
#include <memory>
#include <string>
#include <unordered_map>
#include <vector>

#include "kernel/serving/inbox.h"
#include "shards/warrant.h"

namespace wick::shards {

class ReplyCache {
 public:
  // `expired` is told when entries have gone with time.
  ReplyCache(Loop& loop, std::function<void()> expired);

  struct Entry {
    size_t bytes() const;

    std::string request;
    Result<Message> reply;
    std::shared_ptr<const kernel::Warrant> warrant;
  };

  // The reply to exactly this request, from a caller with the same pass, if its warrant runs to `since` at
  // least; it lasts until the next call of this class. Otherwise null, and a request that has been seen
  // before is marked as wanting a warrant.
  const Entry* find(uint32_t port, Request& request, Instant since);
  // For the first loop's reply to each call that `find` did not answer.
  void offer(kernel::RelayedCall call, const Result<Message>& reply,
             std::shared_ptr<const kernel::Warrant> warrant);

 private:
  struct Arrival {
    uint64_t hash = 0;
    Instant time;
  };

  uint64_t hash_of(std::string_view request) const;
  bool has_seen(uint64_t hash);
  void evict();

  Loop& loop_;
  uint64_t seed_;
  std::string request_;         // Reused, to save an allocation for each call.
  std::vector<uint32_t> seen_;  // Recent requests, by hash. One that never recurs costs no more than this.
  std::unordered_map<uint64_t, std::string> awaited_;  // The requests that want a warrant, by call.
  std::unordered_map<uint64_t, Entry> entries_;        // By the hash of the request.
  std::deque<Arrival> arrivals_;                       // One for each entry, the oldest first.
  size_t bytes_ = 0;
  int64_t& bytes_gauge_;
  Timer expiry_;
};

}  // namespace wick::shards
