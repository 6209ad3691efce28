// The first loop's side of a server's shards. Their requests join its own in each port's inbox, so they are
// taken in the same order of classes.
#pragma once

#include <deque>

#include "kernel/socket_kernel.h"
#include "shards/server_kernel.h"
#include "shards/shard.h"

namespace wick::shards {

// Which loop gets the packets of which channel.
Steering steering_for(const ShardPlan& plan);

class Shards final : public kernel::InboxFeeder {
 public:
  // Takes all of the sockets but the first.
  Shards(std::unique_ptr<LoopSet> loops, std::span<std::unique_ptr<Socket>> sockets, const ShardPlan& plan,
         const KernelLimits& limits, kernel::SocketKernel& first);
  ~Shards() override;

  void serve(std::shared_ptr<kernel::Inbox> inbox) override;
  void share_ranges(const kernel::Inbox& inbox) override;

 private:
  class ShardRelay final : public kernel::Relay {
   public:
    ShardRelay(LoopSet& loops, size_t index);

    Answers& gathering();
    void flush();

    // Made before its loop starts, and destroyed on that loop.
    std::optional<Shard> shard;

   private:
    void on_taken(kernel::RelayedCall call, Instant now) override {
      gathering().taken.push_back({call, now});
    }
    void on_reply(kernel::RelayedCall call, Result<Message> result,
                  std::shared_ptr<const kernel::Warrant> warrant) override {
      gathering().replies.push_back({call, std::move(result), std::move(warrant)});
    }

    LoopSet& loops_;
    size_t index_;
    Answers gathered_;
    Timer flush_;
  };

  void accept(ShardRelay& relay, Requests requests);

  std::unique_ptr<LoopSet> loops_;
  Loop& loop_;
  kernel::ClockCheck& clock_check_;
  std::vector<std::shared_ptr<kernel::Inbox>> inboxes_;  // By port number.
  std::map<std::string_view, int64_t> gauges_;  // The shards' part of each counter that is not a total.
  std::deque<ShardRelay> relays_;
};

}  // namespace wick::shards
