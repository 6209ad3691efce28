#include "kernel/secure/ephemeral.h"

#include <sodium.h>

#include <map>
#include <mutex>

#include "capability/random_secret.h"

namespace wick::kernel {
namespace {

// A pair is erased once it is this old and its handshakes have ended.
constexpr Duration kPairLife = 10s;
constexpr size_t kMostRemembered = 8192;

}  // namespace

std::optional<Secret> agree(const Secret& ours, const PublicKey& theirs) {
  Secret shared;
  if (crypto_scalarmult(shared.data(), ours.data(), theirs.data()) != 0) return std::nullopt;
  return shared;
}

struct Ephemeral::Pair {
  explicit Pair(const PortKey& pair) : keys(pair) {}
  ~Pair() {
    sodium_memzero(keys.secret.data(), keys.secret.size());
    for (auto& [theirs, shared] : agreed) sodium_memzero(shared.data(), shared.size());
  }

  PortKey keys;
  std::mutex mutex;
  std::map<PublicKey, Secret> agreed;
};

Ephemeral::Ephemeral(const PortKey& pair) : pair_(std::make_shared<Pair>(pair)) {}

const PublicKey& Ephemeral::public_key() const { return pair_->keys.public_key; }

std::optional<Secret> Ephemeral::agree_with(const PublicKey& theirs) const {
  std::unique_lock lock(pair_->mutex);
  if (const auto known = pair_->agreed.find(theirs); known != pair_->agreed.end()) return known->second;
  lock.unlock();
  const std::optional<Secret> shared = agree(pair_->keys.secret, theirs);
  lock.lock();
  if (shared && pair_->agreed.size() < kMostRemembered) pair_->agreed.emplace(theirs, *shared);
  return shared;
}

size_t Ephemeral::keys_met() const {
  const std::lock_guard lock(pair_->mutex);
  return pair_->agreed.size();
}

PortKey Ephemerals::make(Loop& loop) { return PortKey::from_secret(random_secret(loop)); }

Ephemeral Ephemerals::take() {
  if (!present_) {
    present_.emplace(make(loop_));
    end_.start(loop_.now() + kPairLife);
  }
  loop_.fill_random(present_->salt_);
  return *present_;
}

}  // namespace wick::kernel
