#include "mount/prefetch/profile.h"

#include <algorithm>
#include <bit>
#include <ranges>

#include "protocol/profile.pb.h"

namespace wick::mount {
namespace {

constexpr uint32_t kRunsRemembered = 8;
constexpr size_t kMostChunks = 1 << 15;
constexpr size_t kLongestPath = 4096;

// A file of which each run wants other parts starts afresh once its set has outgrown any one run's.
bool learn_chunks(Profile::Use& use, const ChunkSet& read) {
  if (use.chunks.contains_all(read)) return false;
  use.most_chunks = std::max<uint64_t>(use.most_chunks, read.size());
  use.chunks.add_all(read);
  if (use.chunks.size() > 3 * use.most_chunks) use.chunks = read;
  return true;
}

}  // namespace

Result<Profile> Profile::parse(const Bytes& wire) {
  const auto malformed = [] { return fail(Code::corrupt, "the profile is malformed"); };
  proto::Profile message;
  if (!message.ParseFromArray(wire.data(), static_cast<int>(wire.size()))) return malformed();
  Profile profile;
  profile.runs_ = std::min(message.runs(), kRunsRemembered);
  profile.hints = std::move(*message.mutable_hints());
  profile.uses_.reserve(message.uses_size());
  std::string path;
  for (const proto::Profile::Use& each : message.uses()) {
    if (each.shared() > path.size() || each.shared() + each.rest().size() > kLongestPath ||
        each.kind() > std::to_underlying(Need::contents)) {
      return malformed();
    }
    path.replace(each.shared(), std::string::npos, each.rest());
    Use& use = profile.uses_.emplace_back(path, static_cast<Need>(each.kind()), each.history());
    use.most_chunks = each.most_chunks();
    use.operand = each.operand();
    for (uint64_t chunk = 0; const int64_t step : each.chunk_steps()) use.chunks.add(chunk += step);
  }
  return profile;
}

Bytes Profile::wire() const {
  proto::Profile message;
  message.set_runs(runs_);
  message.set_hints(hints);
  std::string_view before;
  for (const Use& use : uses_) {
    proto::Profile::Use& each = *message.add_uses();
    each.set_shared(std::ranges::mismatch(before, use.path).in1 - before.begin());
    each.set_rest(use.path.substr(each.shared()));
    each.set_kind(std::to_underlying(use.need));
    each.set_history(use.history);
    each.set_most_chunks(use.most_chunks);
    each.set_operand(use.operand);
    for (uint64_t last = 0; const uint64_t chunk : use.chunks | std::views::take(kMostChunks))
      each.add_chunk_steps(static_cast<int64_t>(chunk - std::exchange(last, chunk)));
    before = use.path;
  }
  return Bytes(message.SerializeAsString());
}

// A wrong guess of a name or a small file costs a hundredth of a miss, so it need only have been used again.
bool Profile::is_likely(const Use& use) const {
  const uint32_t used = std::popcount(use.history);
  // An operand of the only run is not expected again, since the next command names its own.
  return (runs_ == 1 && !use.operand) || (used >= 2 && (use.chunks.empty() || 2 * used >= runs_));
}

std::vector<const Profile::Use*> Profile::likely() const {
  std::vector<const Use*> found;
  for (const Use& use : uses_) {
    if (is_likely(use)) found.push_back(&use);
  }
  return found;
}

bool Profile::learn(std::span<const PathUse* const> run, UnseenNames unseen) {
  bool changed = runs_ < kRunsRemembered;
  std::unordered_map<std::string_view, Use*> earlier;
  for (Use& use : uses_) earlier.emplace(use.path, &use);

  std::vector<Use> now;
  for (const PathUse* access : run) {
    if (access->path.size() > kLongestPath) continue;
    const auto found = earlier.extract(access->path);
    Use& use = found ? now.emplace_back(std::exchange(*found.mapped(), {})) : now.emplace_back(access->path);
    const auto history = static_cast<uint8_t>(use.history << 1 | 1);
    changed |= std::exchange(use.history, history) != history;
    changed |= std::exchange(use.need, access->need) != access->need;
    use.operand = access->operand;
    if (access->chunks_read) changed |= learn_chunks(use, *access->chunks_read);
  }
  for (Use& use : uses_) {
    if (use.history == 0) continue;
    const bool kept = use.need == Need::name && unseen == UnseenNames::keep && is_likely(use);
    changed |= !kept;
    if (!kept) use.history <<= 1;
    if (use.history != 0 && now.size() < AccessLog::kMostPaths) now.push_back(std::move(use));
  }
  uses_ = std::move(now);
  runs_ = std::min(runs_ + 1, kRunsRemembered);
  return changed;
}

}  // namespace wick::mount
