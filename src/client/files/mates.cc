#include "client/files/mates.h"

#include "protocol/file.wick.h"

namespace wick::files {
namespace {

constexpr size_t kMatesKeptAnyway = 6;
constexpr size_t kMostMates = 16;
constexpr size_t kMostPopular = 1 << 18;
constexpr int kMostPartsInNews = 4096;
// Between two calls for news. A fast frame's mates are asked sooner, or it would run out of what it knows.
constexpr Duration kShortestGap = 4ms;
constexpr Duration kUsualGap = 100ms;
constexpr Duration kLongestGap = 800ms;
constexpr int kReadsWorthACall = 128;
constexpr Duration kCallTime = 2s;
// Two frames are close if they come to a tile within this time of each other.
constexpr Duration kCloseTime = 150ms;
constexpr Duration kCloseFor = 500ms;
// Holders that answer faster have bytes to spare, and a wait would take longer than they do. When they are
// slow, a second copy from them costs more and a wait less.
constexpr Duration kFastestPace = 2ms;
constexpr Duration kSlowestPace = 100ms;
constexpr int kPacesOfCloseness = 4;
// A frame's threads read out of order.
constexpr uint32_t kTurnsAbreast = 24;
// A mate that spoke of a part this lately may still be waiting for it.
constexpr Duration kArrivalTime = 50ms;
// One that refuses so often has emptied its cache, used up its ration, or lied.
constexpr int kRefusalsForARest = 8;
constexpr Duration kRest = 500ms;

// Between two calls for news that a read waits for.
Duration gap_at(Duration pace) { return std::clamp<Duration>(2 * pace, kShortestGap, 15ms + pace / 2); }

}  // namespace

void Mates::Mate::note_answer(Duration took) { usual += usual == Duration() ? took : (took - usual) / 8; }

void Mates::Mate::note_refusal(const Spot& spot, Instant now) {
  if (Had* had = has.find(spot)) had->leaves = 0;
  if (++refusals >= kRefusalsForARest) shunned_until = std::max(shunned_until, now + kRest);
}

Mates::Mates(Session& session, PartRanges& ranges, uint64_t shot)
    : session_(session), ranges_(ranges), shot_(shot) {}

void Mates::introduce(const Peer& peer, bool is_senior) {
  const auto known =
      std::ranges::find(members_, peer.port, [](const auto& each) { return each->mate->peer.port; });
  if (known != members_.end()) {
    (*known)->mate->is_senior = is_senior;
    std::rotate(known, known + 1, members_.end());
    return;
  }
  Member& member = *members_.emplace_back(std::make_unique<Member>(loop_));
  member.mate->peer = peer;
  member.mate->is_senior = is_senior;
  member.mate->is_on_this_machine = peer.address.ip == session_.kernel().address().ip;
  member.thread.spawn([this, &mate = *member.mate] { follow(mate); });
}

void Mates::keep_latest(size_t count) {
  while (members_.size() > std::clamp(count, kMatesKeptAnyway, kMostMates)) members_.erase(members_.begin());
}

void Mates::note_read(const Spot& spot, Leaves leaves) {
  for (const auto& member : members_) {
    Mate& mate = *member->mate;
    const Mate::Had* had = mate.is_senior ? mate.has.find(spot) : nullptr;
    if (had != nullptr && (had->read & leaves) != 0 && had->turn <= mate.reached)
      mate.matched = std::max(mate.matched, had->turn);
  }
  last_activity_ = loop_.now();
  active_.notify_all();
}

// A senior that is known to be further on has passed this tile by, so the tile is this frame's own.
bool Mates::is_awaited(const Mate& mate) const {
  return mate.is_senior && mate.reached < mate.matched + kTurnsAbreast && mate.answers &&
         loop_.now() < mate.close_until && mate.news_as_of < last_wait_;
}

void Mates::follow(Mate& mate) {
  proto::NewsRequest request;
  request.set_shot(shot_);
  // The first gaps are short, so that frames which start together soon find that they are close.
  for (Duration gap = kShortestGap;;) {
    const Instant asked = loop_.now();
    ++loop_.counter("file_mate_news_total");
    session_.kernel().hint(mate.peer.port, mate.peer.address);
    const auto news =
        proto::PeerCacheStub(session_.kernel()).news({mate.peer.port}, request, {asked + kCallTime});
    mate.answers = news && news->parts_size() <= 2 * kMostPartsInNews;
    int reads = 0;
    if (mate.answers) {
      ranges_.keep_ticket(mate.peer.port, news->ticket());
      // Otherwise one that was once slow would never be tried again.
      if (mate.reads == 0) mate.note_answer(loop_.now() - asked);
      for (int at = 0; at + 1 < news->parts_size(); at += 2) {
        const TaggedPart part = TaggedPart::unpack(news->parts(at), news->parts(at + 1));
        reads += part.turn == 0 ? 0 : 1;
        take(mate, part);
      }
      request.set_since(news->next());
      if (!news->has_more()) mate.news_as_of = asked;
    }
    heard_.notify_all();
    gap = std::clamp(gap * kReadsWorthACall / std::max(reads, kReadsWorthACall / 2), kShortestGap,
                     reads > 0 ? kUsualGap : kLongestGap);
    const bool has_more = mate.answers && news->has_more();
    if (!has_more) {
      loop_.sleep_until(asked + gap_at(pace_));
      waiting_.wait_for([&] { return is_awaited(mate); }, asked + gap);
    }
    active_.wait_for([&] { return loop_.now() < last_activity_ + kLongestGap; });
  }
}

void Mates::take(Mate& mate, const TaggedPart& part) {
  const Spot spot{part.file, part.chunk};
  const Instant now = loop_.now();
  Mate::Had& had = mate.has[spot];
  if (part.turn != 0) {
    had.turn = mate.reached = part.turn;
    mate.matched = std::min(mate.matched, mate.reached);
  }
  if (part.is_had && (part.leaves & ~had.leaves) != 0) {
    had.leaves |= part.leaves;
    // A backlog says nothing of where its frame is now.
    const bool is_recent = now < mate.news_as_of + kLongestGap + kUsualGap;
    if (is_recent) had.heard = now;
    const auto* own = is_recent ? from_holders_.find(spot) : nullptr;
    if (own != nullptr && (own->first & part.leaves) != 0 &&
        now < own->second + std::max(kCloseTime, kPacesOfCloseness * pace_)) {
      mate.close_until = now + kCloseFor;
      mate.matched = mate.reached;
    }
  }
  const Leaves read = part.turn == 0 ? 0 : part.leaves & ~had.read;
  if (read == 0) return;
  had.read |= read;
  Readers& readers = readers_[spot];
  const Leaves popular = read & readers.one & ~readers.two;
  readers.one |= read;
  readers.two |= popular;
  if (popular != 0 && popular_.size() < kMostPopular)
    popular_.push_back({part.file, part.chunk, popular, part.turn});
}

std::shared_ptr<Mates::Mate> Mates::choose(const Spot& spot, Leaves leaves) {
  const Instant now = loop_.now();
  const Member* best = nullptr;
  Duration least = Duration::max();
  for (const auto& member : members_) {
    Mate& mate = *member->mate;
    const Mate::Had* had = mate.answers && now >= mate.shunned_until ? mate.has.find(spot) : nullptr;
    if (had == nullptr || (leaves & ~had->leaves) != 0) continue;
    const bool is_fresh = now < had->heard + kArrivalTime;
    if (is_fresh && now < mate.close_until) mate.close_until = now + kCloseFor;
    // A read on this machine takes nothing from the links.
    const Duration cost =
        mate.usual * (4 + mate.reads) * (is_fresh ? 2 : 1) / (mate.is_on_this_machine ? 4 : 1);
    if (cost >= least) continue;
    least = cost;
    best = member.get();
  }
  return best == nullptr ? nullptr : best->mate;
}

void Mates::await_seniors(const Spot& spot, Leaves leaves, Duration pace) {
  pace_ = std::min(pace, kSlowestPace);
  if (pace < kFastestPace) return;
  const Instant began = last_wait_ = loop_.now();
  const auto is_behind = [&](const auto& member) {
    return is_awaited(*member->mate) && member->mate->news_as_of < began;
  };
  if (std::ranges::none_of(members_, is_behind)) return;
  ++loop_.counter("file_mate_waits_total");
  waiting_.notify_all();
  heard_.wait_for([&] { return std::ranges::none_of(members_, is_behind) || choose(spot, leaves); },
                  began + gap_at(pace_) + 3 * pace_);
  note_read(spot, leaves);
}

void Mates::note_from_holder(const Spot& spot, Leaves leaves) { from_holders_[spot] = {leaves, loop_.now()}; }

}  // namespace wick::files
