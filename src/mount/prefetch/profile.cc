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

Profile::ChunkHistory always_whole(uint32_t turn) {
  Profile::ChunkHistory history{turn};
  history.leaves.fill(files::kAllLeaves);
  return history;
}

// Each run takes other branches, so a program's chunks are gathered until they have outgrown any one run's.
bool learn_program(Profile::Use& use, const ChunkSet& read) {
  const size_t known = use.chunks.size();
  use.most_chunks = std::max<uint64_t>(use.most_chunks, read.visits.size());
  for (const auto& [chunk, visit] : read.visits) use.chunks[chunk] = always_whole(visit.turn);
  if (use.chunks.size() == known) return false;
  if (use.chunks.size() > 3 * use.most_chunks)
    std::erase_if(use.chunks, [&](const auto& each) { return !read.visits.contains(each.first); });
  return true;
}

bool learn_chunks(Profile::Use& use, ChunkSet read) {
  // What was given counts as read. A program's own profile has it already, and must see only what is new.
  for (uint32_t turn = 0; const uint64_t chunk : read.given) {
    if (!read.is_program || use.chunks.empty()) read.add(files::Extent::of_chunk(chunk), turn++);
  }
  // Linux may have had the pages already.
  if (read.visits.empty()) return false;
  if (read.is_program) return learn_program(use, read);
  for (const auto& [chunk, visit] : read.visits) use.chunks[chunk].turn = visit.turn;
  bool changed = false;
  for (auto& [chunk, history] : use.chunks) {
    const auto before = history.leaves;
    std::shift_right(history.leaves.begin(), history.leaves.end(), 1);
    history.leaves.front() = read.visits.contains(chunk) ? read.visits.at(chunk).leaves : 0;
    changed |= history.leaves != before;
  }
  std::erase_if(use.chunks, [](const auto& each) { return std::ranges::max(each.second.leaves) == 0; });
  return changed;
}

// Earlier releases stored only the chunks' numbers, in the order of their use.
void parse_chunks(const proto::Profile::Use& stored, Profile::Use& use) {
  uint64_t chunk = 0;
  for (int index = 0, next_leaves = 0; index < stored.chunk_steps_size(); ++index) {
    Profile::ChunkHistory history = always_whole(index < stored.turns_size() ? stored.turns(index) : index);
    for (files::Leaves& leaves : history.leaves) {
      if (next_leaves < stored.leaves_size()) leaves = stored.leaves(next_leaves++);
    }
    use.chunks[chunk += stored.chunk_steps(index)] = history;
  }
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
    parse_chunks(each, use);
  }
  return profile;
}

Bytes Profile::wire() const {
  proto::Profile message;
  message.set_runs(runs_);
  message.set_hints(hints);
  std::string_view before;
  size_t chunks = 0;
  for (const Use& use : uses_) {
    proto::Profile::Use& each = *message.add_uses();
    each.set_shared(std::ranges::mismatch(before, use.path).in1 - before.begin());
    each.set_rest(use.path.substr(each.shared()));
    each.set_kind(std::to_underlying(use.need));
    each.set_history(use.history);
    each.set_most_chunks(use.most_chunks);
    each.set_operand(use.operand);
    for (uint64_t last = 0; const auto& [chunk, history] : use.chunks) {
      if (++chunks > kMostChunks) break;
      each.add_chunk_steps(static_cast<int64_t>(chunk - std::exchange(last, chunk)));
      each.add_turns(history.turn);
      for (const files::Leaves leaves : history.leaves) each.add_leaves(static_cast<int64_t>(leaves));
    }
    before = use.path;
  }
  return Bytes(message.SerializeAsString());
}

// Those that two runs have read, or the only run that has used the file.
files::Leaves Profile::Use::likely_leaves(const ChunkHistory& chunk) const {
  files::Leaves once = 0;
  files::Leaves twice = 0;
  for (const files::Leaves leaves : chunk.leaves) {
    twice |= once & leaves;
    once |= leaves;
  }
  return std::popcount(history) == 1 ? once : twice;
}

bool Profile::Use::is_read_whole(uint64_t size) const {
  const files::Extent all{0, size};
  return std::ranges::all_of(all.chunks(), [&](uint64_t chunk) {
    return chunks.contains(chunk) && (all.leaves_in(chunk) & ~chunks.at(chunk).leaves.front()) == 0;
  });
}

bool Profile::Use::is_read_all_over(uint64_t size) const {
  const files::Extent all{0, size};
  const auto is_read_in_part = [&](const auto& chunk) {
    return std::ranges::any_of(chunk.second.leaves, [&](files::Leaves read) {
      return read != 0 && (all.leaves_in(chunk.first) & ~read) != 0;
    });
  };
  return 2 * std::ranges::count_if(chunks, is_read_in_part) > std::ssize(all.chunks());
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
