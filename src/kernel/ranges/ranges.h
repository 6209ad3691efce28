// The path for ranges: reads of bytes that never change, and whose size the reader knows.
//
// Such a read is harmless to repeat, so it needs no slot, stored reply or acknowledgement. The reader *asks*
// for a span of the answer, and the server sends it as *cells* and forgets it. The reader asks again for what
// it lacks. Asks and cells are frames of an ordinary channel, so they share
// its keys and its packet numbers. See docs/internals/ranges.md.
#pragma once

#include <array>
#include <memory>
#include <optional>

#include "kernel/wire/packet.h"
#include "wick/kernel.h"

namespace wick::kernel {

// A chunk of a file, and its proof.
inline constexpr uint32_t kMostRangeBytes = 260 << 10;

// Names an answer, and shows the right to it. Only the port's service knows what is in it.
using RangeSubject = std::array<char, 32>;

struct RangeSpan {
  uint32_t begin = 0;
  uint32_t end = 0;

  uint32_t size() const { return end - begin; }
};

// A span of an answer.
struct RangeQuery {
  static constexpr size_t kWireSize = sizeof(RangeSubject) + 2 * sizeof(uint32_t);

  RangeSubject subject{};
  RangeSpan span;

  // Nothing if it is malformed.
  static std::optional<RangeQuery> read(Reader& in) {
    RangeQuery query;
    copy_exactly(in.bytes(query.subject.size()), query.subject);
    query.span = {in.number<uint32_t>(), in.number<uint32_t>()};
    if (!in.ok() || query.span.begin >= query.span.end || query.span.end > kMostRangeBytes)
      return std::nullopt;
    return query;
  }
  void write(Writer& out) const { out.bytes(view_of(subject)).number(span.begin).number(span.end); }
};

// An answer, or a span of one, is these two end to end.
struct RangeBytes {
  Bytes head;
  Bytes bulk;

  size_t size() const { return head.size() + bulk.size(); }
};

class RangeSource {
 public:
  virtual ~RangeSource() = default;

  // Runs on whichever loop has the channel, outside any thread. If it gives nothing, the port gets a request
  // for `operation`, whose bulk is the query. The reply's bulk must be the span.
  virtual std::optional<RangeBytes> read_at_once(Loop& loop, const RangeQuery& query) = 0;
  virtual Operation operation() const = 0;
};

struct RangeRequest {
  Port port;
  RangeSubject subject{};
  uint32_t head_size = 0;
  uint32_t bulk_size = 0;
  bool is_awaited = true;  // The others are guesses, and go later.
  Instant deadline = kNever;
  Instant stretch_until = Instant::min();  // As in `CallOptions`.
  // It ends as `busy` once the server says that its link is full, and a turn on it takes longer than this.
  Duration most_wait = Duration::max();
};

struct LinkQueue {
  Duration wait{};  // For each turn.
  // Until then, the wait holds and explains the server's silence.
  Instant until = Instant::min();
};

// What a real kernel offers beside `Kernel`.
class Ranges {
 public:
  // Null for a kernel that only wraps another.
  static Ranges* of(Kernel& kernel) { return dynamic_cast<Ranges*>(&kernel); }

  // Blocks. It uses only a channel that calls have opened, and leaves all searching to them. So it gives
  // `unavailable` if there is no such channel or the server falls silent, `denied` if the server refuses for
  // any reason, and `timeout`.
  virtual Result<RangeBytes> read_range(const RangeRequest& request) = 0;
  // What the port's server last said of its link, in answer to reads or to calls with long replies.
  virtual LinkQueue queue_at(const Port& port) = 0;
  // Until then, long requests to the port, or its replies to a server, are known to be getting their turns.
  virtual Instant takes_turns_until(const Port& port) = 0;
  // For turns on this machine's way in.
  virtual size_t senders_waiting() = 0;
  // For a new kernel on another loop of the same server, whose turns are then handed out with this one's.
  // `post` runs a task on that loop.
  virtual void share_way_in(Kernel& courier, std::function<void(Task)> post) = 0;
  // For a port that this kernel listens on. Null ends that, though other loops may use the source for a
  // moment longer.
  virtual void serve_ranges(const Port& port, std::shared_ptr<RangeSource> source) = 0;

 protected:
  ~Ranges() = default;
};

}  // namespace wick::kernel
