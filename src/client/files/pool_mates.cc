// How a node that runs frames reads a part: from a mate if one has it, and otherwise from a holder. No
// tracker is asked or told.
#include "client/files/pool.h"
#include "client/leases/permits.h"

namespace wick::files {
namespace {

// A mate may itself be waiting for the part, and one that is dead is noticed sooner than this.
constexpr int kUsualTimesOfPatience = 8;
constexpr Duration kLeastPatience = 200ms;
constexpr Duration kMostPatience = 2s;
// The servers' links are the scarcest, so a mate is passed over only if it is this much slower than they are.
constexpr int kSlowestBesideHolders = 4;
constexpr Duration kNeverSlow = 40ms;
constexpr Duration kShunTime = 10s;

}  // namespace

std::shared_ptr<Mates> Pool::mates_for(uint64_t shot) {
  std::erase_if(shots_, [](const auto& each) { return each.second.expired(); });
  std::shared_ptr<Mates> mates = shots_[shot].lock();
  if (!mates) shots_[shot] = mates = std::make_shared<Mates>(session_, ranges_, shot);
  return mates;
}

bool Pool::has_mates() const {
  return std::ranges::any_of(shots_, [](const auto& shot) {
    const std::shared_ptr<Mates> mates = shot.second.lock();
    return mates && mates->any();
  });
}

std::optional<FileTag> Pool::tag_of(const OpenFile& file) { return peers_.share(file).transform(tag_in); }

std::shared_ptr<Mates::Mate> Pool::choose_mate(const Mates::Spot& spot, Leaves leaves) {
  for (const auto& [shot, weak] : shots_) {
    const std::shared_ptr<Mates> mates = weak.lock();
    std::shared_ptr<Mates::Mate> mate = mates ? mates->choose(spot, leaves) : nullptr;
    if (mate && mate->usual < kNeverSlow + kSlowestBesideHolders * usual_at_holders_) return mate;
  }
  return nullptr;
}

// A node waits only for a mate that had begun to fetch the part before it did, so no wait goes in a circle.
// That is why it tells of the part only once it has chosen, and tries no second mate.
Result<Pool::Source> Pool::fetch_among_mates(const Read& read, std::string_view name) {
  const Mates::Spot spot{tag_in(name), read.chunk};
  std::vector<std::shared_ptr<Mates>> shots;
  shots.reserve(shots_.size());
  for (const auto& [shot, mates] : shots_) shots.push_back(mates.lock());
  std::shared_ptr<Mates::Mate> mate = choose_mate(spot, read.leaves);
  for (size_t index = 0; index < shots.size() && !mate && read.is_awaited; ++index) {
    shots[index]->await_seniors(spot, read.leaves, usual_at_holders_);
    mate = choose_mate(spot, read.leaves);
  }
  peers_.log({{spot.first, read.chunk, read.leaves, 0, true}, read.file.capability.object});
  if (mate && take_from(*mate, read, name)) return Source::peer;
  if (mate) ++loop_.counter("file_mate_misses_total");

  for (const std::shared_ptr<Mates>& mates : shots) mates->note_from_holder(spot, read.leaves);
  const Instant asked = loop_.now();
  WICK_TRY(read.from_holders({}));
  usual_at_holders_ += (std::min(loop_.now() - asked, 4 * usual_at_holders_ + 1ms) - usual_at_holders_) / 8;
  return Source::holder;
}

bool Pool::take_from(Mates::Mate& mate, const Read& read, std::string_view name) {
  const bool wants_proof = read.proof.hashes().empty();
  if (wants_proof && !digests_.expect(read.file, read.chunk)) return false;
  const Instant asked = loop_.now();
  const Duration patience = std::clamp(kUsualTimesOfPatience * std::max(mate.usual, usual_at_holders_),
                                       kLeastPatience, kMostPatience);
  // At least half of the time is kept for the holders.
  const Instant until = asked + std::min(patience, (read.deadline() - asked) / 2);
  session_.permits().prefetch({&read.file.capability, 1});
  ++mate.reads;
  const Finally ended([&] { --mate.reads; });
  const Result<PartRanges::Answer> answer = ranges_.from_peer(
      mate.peer, name,
      {read.file, read.chunk, read.leaves, wants_proof, read.is_awaited, until, Instant::min(), true});
  if (answer || answer.error().code == Code::timeout) mate.note_answer(loop_.now() - asked);
  if (!answer) {
    ++loop_.counter(answer.error().code == Code::denied ? "file_mate_refusals_total"
                                                        : "file_mate_silences_total");
    if (answer.error().code == Code::unavailable) mate.answers = false;
    mate.note_refusal({tag_in(name), read.chunk}, loop_.now());
    return false;
  }
  mate.refusals = 0;

  // With no holder to do it, the capability is checked here, as it is for bytes from the node's own cache.
  const Instant latest = loop_.now() + std::min(kMostPatience, (read.deadline() - loop_.now()) / 2);
  if (wants_proof) read.proof.trust(digests_.await(read.file, read.chunk, latest));
  if (!read.proof.can_judge() ||
      !session_.permits().check(read.file.capability, ObjectKind::file, kRead, latest))
    return false;
  const Result<void> accepted = read.accept({answer->bytes, answer->leaf_hashes, answer->own_hashes});
  if (accepted) {
    ++loop_.counter("file_reads_without_holder_total");
  } else if (accepted.error().code == Code::corrupt) {
    mate.shunned_until = loop_.now() + kShunTime;
    digests_.forget(read.file, read.chunk);
  }
  return accepted.has_value();
}

}  // namespace wick::files
