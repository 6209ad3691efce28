#include "shards/reply_cache.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include "platform/encoding.h"

namespace wick::shards {
namespace {

constexpr size_t kMostBytes = 16 << 20;
constexpr size_t kLongestRequest = 512;
constexpr size_t kBytesBesideAnEntry = 256;
// Far fewer than the cache holds, or a load too varied for it would pay for entries that are evicted unused.
constexpr size_t kSeenRequests = 4096;
// A popular reply that expires costs one more call to the first loop, and an idle server gets its memory
// back.
constexpr Duration kLifetime = 30s;
constexpr Duration kExpiryGap = 1s;

void append_capability(std::string& out, const Capability& capability) {
  std::array<char, Capability::kWireSize> wire;
  capability.write_wire(wire.data());
  out.append(view_of(wire));
}

uint64_t key_of(kernel::RelayedCall call) { return uint64_t{call.port} << 32 | call.handle; }

}  // namespace

size_t ReplyCache::Entry::bytes() const {
  const size_t answer = reply ? reply->body.size() + reply->bulk.size() : reply.error().message.size();
  return kBytesBesideAnEntry + request.size() + answer + warrant->cells.size() * sizeof(ChangeBoard::Cell);
}

ReplyCache::ReplyCache(Loop& loop, std::function<void()> expired)
    : loop_(loop),
      seed_(loop.random_below(UINT64_MAX)),
      bytes_gauge_(loop.counter("kernel_reply_cache_bytes")),
      expiry_(loop, [this, expired = std::move(expired)] {
        evict();
        expired();
      }) {}

// The seed is secret, so the time that a comparison takes tells nothing of another's capability.
uint64_t ReplyCache::hash_of(std::string_view request) const {
  return XXH3_64bits_withSeed(request.data(), request.size(), seed_);
}

bool ReplyCache::has_seen(uint64_t hash) {
  seen_.resize(kSeenRequests);
  const auto tag = static_cast<uint32_t>(hash >> 32);
  return std::exchange(seen_[hash % kSeenRequests], tag) == tag;
}

const ReplyCache::Entry* ReplyCache::find(uint32_t port, Request& request, Instant since) {
  const Message& message = request.message;
  if (request.id || !request.pass || !message.bulk.empty() || message.body.size() > kLongestRequest)
    return nullptr;
  request_.clear();
  append_big_endian(request_, uint64_t{port} << 32 | request.operation);
  append_capability(request_, request.capability);
  append_capability(request_, *request.pass);
  request_ += message.body;

  const uint64_t hash = hash_of(request_);
  const auto kept = entries_.find(hash);
  if (kept != entries_.end() && kept->second.request == request_ && kept->second.warrant->holds(since) &&
      (!request.point || request.point->term == kept->second.warrant->term))
    return &kept->second;
  if (has_seen(hash) || kept != entries_.end()) {
    request.reuse = Request::Reuse::wanted;
    awaited_[key_of({port, request.reply_handle})] = request_;
  }
  return nullptr;
}

void ReplyCache::offer(kernel::RelayedCall call, const Result<Message>& reply,
                       std::shared_ptr<const kernel::Warrant> warrant) {
  auto awaited = awaited_.extract(key_of(call));
  if (!warrant) return;
  WICK_CHECK(!awaited.empty());
  const auto [kept, added] = entries_.try_emplace(hash_of(awaited.mapped()));
  if (added) {
    arrivals_.push_back({kept->first, loop_.now()});
  } else {
    bytes_ -= kept->second.bytes();
  }
  kept->second = {std::move(awaited.mapped()), reply, std::move(warrant)};
  bytes_ += kept->second.bytes();
  evict();
}

void ReplyCache::evict() {
  const Instant now = loop_.now();
  while (!arrivals_.empty() && (bytes_ > kMostBytes || arrivals_.front().time + kLifetime <= now)) {
    bytes_ -= entries_.extract(arrivals_.front().hash).mapped().bytes();
    arrivals_.pop_front();
  }
  bytes_gauge_ = static_cast<int64_t>(bytes_);
  if (!arrivals_.empty() && !expiry_.running())
    expiry_.start(arrivals_.front().time + kLifetime + kExpiryGap);
}

}  // namespace wick::shards
