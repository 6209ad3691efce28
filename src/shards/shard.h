// One shard of a server's kernel. All but its construction happens on its own loop.
#pragma once

#include <atomic>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "kernel/clock/clock_check.h"
#include "kernel/serving/acceptor.h"
#include "shards/reply_cache.h"

namespace wick::shards {

// Ports are numbered in the order in which the kernel first listened on them.
using PortNumber = uint32_t;
using CounterChanges = std::vector<std::pair<std::string_view, int64_t>>;

// What a shard gathers in one turn for the first loop.
struct Requests {
  struct Call {
    PortNumber port = 0;
    Instant deadline;
    Request request;  // With the shard's handle.
  };

  std::vector<Call> calls;
  std::optional<Instant> clock_in_doubt;  // Since a hello came then, or a caller's clock leapt.
  CounterChanges counters;                // The names are kept by the shard's loop.
};

// What the first loop gathers in one turn for a shard.
struct Answers {
  struct Opened {
    PortKey key;
    kernel::SharedStamp stamp;
  };
  struct Taken {
    kernel::RelayedCall call;
    Instant when;
  };
  struct Reply {
    kernel::RelayedCall call;
    Result<Message> result;
    std::shared_ptr<const kernel::Warrant> warrant = nullptr;
  };

  std::vector<Opened> opened;
  std::vector<std::pair<PortNumber, std::shared_ptr<kernel::RangeSource>>> ranges;
  std::vector<Taken> taken;
  std::vector<Reply> replies;
};

class Shard {
 public:
  Shard(Loop& loop, std::unique_ptr<Socket> socket, const KernelLimits& limits, kernel::Classifier classifier,
        const kernel::ClockCheck& clock_check, std::function<void(Requests)> post);

  kernel::Endpoint& endpoint() { return endpoint_; }
  void accept(Answers answers);
  // The one call that is made on the first loop: it has received what was posted.
  void on_received() { oldest_unreceived_.store(kNever, std::memory_order_relaxed); }

 private:
  // A call whose reply is kept, but cannot be given until the lease is renewed or the clock is vouched for.
  struct Waiting {
    Requests::Call call;
    std::shared_ptr<const kernel::Warrant> warrant;
    Instant until;
  };

  void receive(Address from, std::span<uint8_t> datagram);
  const Result<Message>* answer_or_gather(PortNumber port, Request& request, Instant deadline, Instant now);
  bool may_repeat(const Request& request, const kernel::Warrant& warrant, Instant now) const;
  void review_waiting();
  void doubt_clock(Instant since);
  bool first_loop_has_stalled() const;
  Requests& gathering();
  void flush();
  void report_soon();
  void report_counters();

  Loop& loop_;
  const kernel::ClockCheck& clock_check_;  // The first loop's.
  ReplyCache cache_;
  int64_t& replies_reused_;
  std::function<void(Requests)> post_;
  Requests gathered_;
  std::vector<Waiting> waiting_;
  std::atomic<Instant> oldest_unreceived_ = kNever;
  std::map<std::string_view, int64_t> reported_;
  Timer flush_;
  Timer review_;
  Timer report_;
  kernel::Endpoint endpoint_;
  kernel::Acceptor acceptor_;
  std::vector<std::shared_ptr<kernel::Inbox>> inboxes_;  // By port number.
};

}  // namespace wick::shards
