#include "shards/shards.h"

namespace wick::shards {
namespace {

// Each of `count` shards gets twice its even share, since channels are spread by chance.
KernelLimits share_of(KernelLimits limits, size_t count) {
  const auto divide = [count](size_t& limit, size_t least) {
    limit = std::min(limit, std::max(2 * limit / count, least));
  };
  for (size_t* limit : {&limits.channels, &limits.strangers, &limits.calls_in_progress}) divide(*limit, 1);
  for (size_t* limit : {&limits.assembly_bytes, &limits.request_bytes, &limits.reply_bytes})
    divide(*limit, 2 * kMaxMessageSize);
  return limits;
}

}  // namespace

Steering steering_for(const ShardPlan& plan) {
  const auto bulk = static_cast<uint32_t>(plan.for_bulk);
  const auto calls = static_cast<uint32_t>(plan.for_calls);
  // The label and the spread are the first two and the last four bytes of the channel's id.
  Steering steering{.label_offset = kernel::kPrefixSize - sizeof(kernel::ChannelId),
                    .spread_offset = kernel::kPrefixSize - 4,
                    .unsteered = kernel::kPassOn | kernel::kPassedOn};
  steering.by_label[kernel::kServersLabel] = {};
  if (bulk > 0) steering.by_label[kernel::label_for(plan.bulk_port)] = {1, bulk};
  if (calls > 0) steering.otherwise = {1 + bulk, calls};
  return steering;
}

Shards::ShardRelay::ShardRelay(LoopSet& loops, size_t index)
    : loops_(loops), index_(index), flush_(loops.loop(0), [this] { flush(); }) {}

Answers& Shards::ShardRelay::gathering() {
  flush_.start_when_idle();
  return gathered_;
}

void Shards::ShardRelay::flush() {
  const size_t size = gathered_.replies.size();
  loops_.post(index_, [this, answers = std::exchange(gathered_, {})]() mutable {
    shard->accept(std::move(answers));
  });
  // Room is reserved because the next turn will probably be like this one, and growing by steps would move
  // every reply twice.
  gathered_.taken.reserve(size);
  gathered_.replies.reserve(size);
}

Shards::Shards(std::unique_ptr<LoopSet> loops, std::span<std::unique_ptr<Socket>> sockets,
               const ShardPlan& plan, const KernelLimits& limits, kernel::SocketKernel& first)
    : loops_(std::move(loops)), loop_(loops_->loop(0)), clock_check_(first.clock_check()) {
  const auto way_out = std::make_shared<kernel::SharedLink>(kernel::SharedLink::Way::out);
  const auto way_in = std::make_shared<kernel::SharedLink>(kernel::SharedLink::Way::in);
  const auto join_link = [&](kernel::Endpoint& endpoint, size_t index) {
    endpoint.link_turns().join(way_out, std::bind_front(&LoopSet::post, loops_.get(), index));
    endpoint.intake_turns().join(way_in, std::bind_front(&LoopSet::post, loops_.get(), index));
  };
  join_link(first.endpoint(), 0);
  for (size_t index = 1; index < loops_->size(); ++index) {
    ShardRelay& relay = relays_.emplace_back(*loops_, index);
    relay.shard.emplace(loops_->loop(index), std::move(sockets[index]),
                        share_of(limits, index <= plan.for_bulk ? plan.for_bulk : plan.for_calls),
                        plan.class_of, clock_check_, [this, &relay](Requests requests) {
                          loops_->post(0, [this, &relay, requests = std::move(requests)]() mutable {
                            accept(relay, std::move(requests));
                          });
                        });
    join_link(relay.shard->endpoint(), index);
  }
  loop_.counter("kernel_shards") = std::ssize(relays_);
  loops_->start();
}

Shards::~Shards() {
  for (ShardRelay& relay : relays_) relay.flush();
  loops_->stop([this](size_t index) { relays_[index - 1].shard.reset(); });
  for (const auto& [name, value] : gauges_) loop_.counter(name) -= value;
  loop_.counter("kernel_shards") = 0;
}

void Shards::serve(std::shared_ptr<kernel::Inbox> inbox) {
  if (std::ranges::count(inboxes_, inbox) > 0) return;
  for (ShardRelay& relay : relays_)
    relay.gathering().opened.push_back({*inbox->key(), inbox->shared_stamp()});
  inboxes_.push_back(std::move(inbox));
}

void Shards::share_ranges(const kernel::Inbox& inbox) {
  const auto served = std::ranges::find(inboxes_, &inbox, &std::shared_ptr<kernel::Inbox>::get);
  WICK_CHECK(served != inboxes_.end());
  for (ShardRelay& relay : relays_)
    relay.gathering().ranges.emplace_back(served - inboxes_.begin(), inbox.ranges);
}

void Shards::accept(ShardRelay& relay, Requests requests) {
  relay.shard->on_received();
  if (requests.clock_in_doubt) clock_check_.begin(*requests.clock_in_doubt);
  for (const auto& [name, change] : requests.counters) {
    loop_.counter(name) += change;
    if (!name.ends_with("_total")) gauges_[name] += change;
  }
  const Instant now = loop_.now();
  for (auto& [port, deadline, request] : requests.calls) {
    const kernel::Origin origin{
        .deadline = deadline, .relay = &relay, .relayed = {port, request.reply_handle}};
    const Result<void> queued = inboxes_[port]->push(std::move(request), origin, now);
    if (!queued) relay.gathering().replies.push_back({origin.relayed, fail(queued.error())});
  }
}

}  // namespace wick::shards
