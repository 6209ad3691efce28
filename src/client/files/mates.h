// The few processors from which this one takes a shot's tiles, and what each has said that it has. They are
// asked for their news directly, so a tile from a mate costs the servers nothing. See journal/mates.md.
//
// All of it is hearsay. A wrong entry costs a round trip, and whatever a mate sends is verified.
#pragma once

#include <memory>
#include <vector>

#include "client/files/part_log.h"
#include "client/files/part_ranges.h"

namespace wick::files {

class Mates {
 public:
  using Spot = std::pair<FileTag, uint64_t>;  // With a chunk's number.
  struct SpotHasher {
    size_t operator()(const Spot& spot) const { return spot.first + spot.second * 0x9e3779b97f4a7c15; }
  };

  // A read may keep one after its shot has ended on this node.
  struct Mate {
    struct Had {
      Leaves leaves = 0;
      Leaves read = 0;  // By its jobs of the shot.
      Instant heard{};
      uint32_t turn = 0;  // Of the latest such read.
    };

    void note_answer(Duration took);
    void note_refusal(const Spot& spot, Instant now);

    Peer peer;
    bool is_senior = false;
    bool is_on_this_machine = false;
    bool answers = false;  // Its last news came, and no read has found it silent since.
    Instant shunned_until{};
    Instant close_until{};  // Until then its frame counts as being at the same tiles as this node's.
    Instant news_as_of{};   // When the last news that came in full were asked for.
    uint32_t reached = 0;   // The turn of its frame's latest read,
    uint32_t matched = 0;   // and of the latest that this node has made too.
    Duration usual{};       // For an answer.
    int reads = 0;          // Under way.
    int refusals = 0;       // In a row.
    RecentMap<Spot, Had, SpotHasher> has{1 << 16};
  };

  Mates(Session& session, PartRanges& ranges, uint64_t shot);

  uint64_t shot() const { return shot_; }
  bool any() const { return !members_.empty(); }
  void introduce(const Peer& peer, bool is_senior);
  // Drops all but so many of those that were introduced last. It keeps a few anyway, since the roll may have
  // been lost.
  void keep_latest(size_t count);
  // Mates are asked for news only while this node reads.
  void note_read(const Spot& spot, Leaves leaves);

  // The one that should answer soonest, of those that have the leaves or are fetching them. Null if none.
  std::shared_ptr<Mate> choose(const Spot& spot, Leaves leaves);
  // Frames that keep abreast would each take the next tile from a holder, before any had heard of the others.
  // So a junior first waits briefly for its seniors' news.
  // All such times grow with `pace`, which is how long the holders take.
  void await_seniors(const Spot& spot, Leaves leaves, Duration pace);
  void note_from_holder(const Spot& spot, Leaves leaves);

  // What the shot's frames have read on two mates, in the order in which that was heard. It only grows.
  const std::vector<TaggedPart>& popular() const { return popular_; }
  // It is notified whenever news have come.
  Signal& heard() { return heard_; }

 private:
  struct Member {
    explicit Member(Loop& loop) : thread(loop) {}

    std::shared_ptr<Mate> mate = std::make_shared<Mate>();
    Threads thread;
  };
  struct Readers {
    Leaves one = 0;
    Leaves two = 0;
  };

  void follow(Mate& mate);
  void take(Mate& mate, const TaggedPart& part);
  bool is_awaited(const Mate& mate) const;

  Session& session_;
  Loop& loop_ = session_.loop();
  PartRanges& ranges_;
  const uint64_t shot_;
  RecentMap<Spot, Readers, SpotHasher> readers_{1 << 17};
  std::vector<TaggedPart> popular_;
  RecentMap<Spot, std::pair<Leaves, Instant>, SpotHasher> from_holders_{1 << 10};
  Instant last_activity_ = loop_.now();
  Instant last_wait_{};
  Duration pace_{};
  Signal active_{loop_};
  Signal waiting_{loop_};
  Signal heard_{loop_};
  std::vector<std::unique_ptr<Member>> members_;  // The latest to be introduced is last.
};

}  // namespace wick::files
