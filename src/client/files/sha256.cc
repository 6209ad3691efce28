// OpenSSL 3's replacement for these calls loads its providers first, which takes a short command
// milliseconds.
#define OPENSSL_SUPPRESS_DEPRECATED

#include "client/files/sha256.h"

#include <openssl/sha.h>

#ifdef WICK_IPSEC_MB
#include "platform/ipsec_mb.h"
#endif

namespace wick::files {
namespace {

// A message that has been hashed up to the end of some block.
struct Progress {
  explicit Progress(std::string_view message) : rest(message) { SHA256_Init(&state); }

  Hash finish() {
    SHA256_Update(&state, rest.data(), rest.size());
    Hash hash;
    SHA256_Final(hash.data(), &state);
    return hash;
  }

  SHA256_CTX state;
  std::string_view rest;
};

#ifdef WICK_IPSEC_MB
constexpr size_t kStateWords = 8;

// This is `SHA256_ARGS` of Intel's IPsec library, whose header does not declare it.
struct alignas(64) Lanes {
  std::array<uint32_t, kStateWords * kHashLanes> words;
  std::array<const char*, kHashLanes> data;
};
extern "C" void call_sha256_x16_avx512_from_c(Lanes* lanes, uint32_t blocks);
extern "C" void call_sha256_ni_x2_sse_from_c(Lanes* lanes, uint32_t blocks);

// Hashes several messages at once, and takes as long whether or not its lanes are full.
struct Routine {
  void (*run)(Lanes* lanes, uint32_t blocks);
  size_t lanes;
  size_t fewest;  // With fewer messages, a narrower routine is faster.
  size_t lane_stride;
  size_t word_stride;
};
constexpr Routine kSixteen{call_sha256_x16_avx512_from_c, kHashLanes, 9, 1, kHashLanes};
constexpr Routine kPair{call_sha256_ni_x2_sse_from_c, 2, 2, kStateWords, 1};

// Hashes all the messages side by side, up to the last whole block of the shortest.
void advance_together(const Routine& routine, std::span<Progress* const> messages) {
  const size_t shortest =
      std::ranges::min(messages, {}, [](const Progress* one) { return one->rest.size(); })->rest.size();
  const size_t bytes = shortest / SHA256_CBLOCK * SHA256_CBLOCK;
  Lanes lanes;
  const auto state = [&](size_t lane, size_t word) -> uint32_t& {
    return lanes.words[lane * routine.lane_stride + word * routine.word_stride];
  };
  for (size_t lane = 0; lane < routine.lanes; ++lane) {
    // A lane cannot be idle, so a spare one repeats another's work.
    const Progress& message = *messages[lane % messages.size()];
    for (size_t word = 0; word < kStateWords; ++word) state(lane, word) = message.state.h[word];
    lanes.data[lane] = message.rest.data();
  }
  routine.run(&lanes, bytes / SHA256_CBLOCK);
  for (size_t lane = 0; lane < messages.size(); ++lane) {
    Progress& message = *messages[lane];
    for (size_t word = 0; word < kStateWords; ++word) message.state.h[word] = state(lane, word);
    const uint64_t bits = (uint64_t{message.state.Nh} << 32 | message.state.Nl) + 8 * bytes;
    message.state.Nh = bits >> 32;
    message.state.Nl = static_cast<uint32_t>(bits);
    message.rest.remove_prefix(bytes);
  }
}

void advance_with(const Routine& routine, std::span<Progress> messages) {
  std::vector<Progress*> waiting;
  for (Progress& message : messages) {
    if (message.rest.size() >= SHA256_CBLOCK) waiting.push_back(&message);
  }
  // The longest start first, so that the lanes stay full until near the end.
  std::ranges::sort(waiting, {}, [](const Progress* one) { return one->rest.size(); });
  std::vector<Progress*> running;
  while (running.size() + waiting.size() >= routine.fewest) {
    for (; running.size() < routine.lanes && !waiting.empty(); waiting.pop_back())
      running.push_back(waiting.back());
    advance_together(routine, running);
    std::erase_if(running, [](const Progress* one) { return one->rest.size() < SHA256_CBLOCK; });
  }
}

void advance_in_lanes(std::span<Progress> messages) {
  if (!is_known_ipsec_mb()) return;
  if (__builtin_cpu_supports("avx512bw") && __builtin_cpu_supports("avx512vl"))
    advance_with(kSixteen, messages);
  if (__builtin_cpu_supports("sha") && __builtin_cpu_supports("sse4.1")) advance_with(kPair, messages);
}
#else
void advance_in_lanes(std::span<Progress> /*messages*/) {}
#endif

}  // namespace

Hash sha256(std::string_view bytes) { return Progress(bytes).finish(); }

std::vector<Hash> sha256_all(std::span<const Bytes> messages) {
  std::vector<Progress> all;
  all.reserve(messages.size());
  for (const Bytes& message : messages) all.emplace_back(message.view());
  advance_in_lanes(all);
  std::vector<Hash> hashes(all.size());
  std::ranges::transform(all, hashes.begin(), &Progress::finish);
  return hashes;
}

}  // namespace wick::files
