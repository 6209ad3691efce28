// Hashes chunks as they are read, written or stored. A few are hashed on the loop, and more on other cores.
// Sixteen together cost a third as much for each byte, so while plenty more are on their way, chunks wait for
// each other.
#pragma once

#include <memory>

#include "client/files/hash_tree.h"
#include "platform/spare_time.h"
#include "wick/threads.h"

namespace wick::files {

class Hasher {
 public:
  explicit Hasher(Loop& loop);

  // Notes that this many bytes have been asked for. Destroy the result once they have been hashed.
  auto expect(size_t bytes) {
    expected_ += bytes;
    return Finally([this, bytes] { expected_ -= bytes; });
  }

  size_t expected() const { return expected_; }

  // Both block, unless there is little to hash.
  Hash hash(const Bytes& message) { return hash_all({&message, 1}).front(); }
  std::vector<Hash> hash_all(std::span<const Bytes> messages) { return hash_for(Caller::waiting, messages); }
  // For part of a long run of chunks. It always waits for more, and for longer.
  std::vector<Hash> hash_in_stream(std::span<const Bytes> messages) {
    return hash_for(Caller::stream, messages);
  }

 private:
  enum class Caller : uint8_t { waiting, stream };
  struct Batch;

  std::vector<Hash> hash_for(Caller caller, std::span<const Bytes> messages);
  void start_batch();

  Loop& loop_;
  size_t expected_ = 0;
  size_t arrived_ = 0;  // How many of the expected bytes have arrived, and are being gathered or hashed.
  std::shared_ptr<Batch> gathering_;
  Instant gathers_until_;
  SpareTime spare_time_;
  Timer timer_;
  Threads threads_;
};

}  // namespace wick::files
