#include "shards/shard.h"

namespace wick::shards {
namespace {

constexpr Duration kCounterLag = 50ms;
// By then the server has lost its groups. A shard that went on answering pings would keep its clients from
// looking for the new leaders, and would queue their calls for nothing.
constexpr Duration kLongestStall = 250ms;
// A leader that is late with its lease, or with a check of its clock, is probably short of time. All its
// calls at once would make it later still, so those whose replies are kept wait here for this long.
constexpr Duration kLongestWait = 150ms;
constexpr Duration kReviewGap = 1ms;

}  // namespace

Shard::Shard(Loop& loop, std::unique_ptr<Socket> socket, const KernelLimits& limits,
             kernel::Classifier classifier, const kernel::ClockCheck& clock_check,
             std::function<void(Requests)> post)
    : loop_(loop),
      clock_check_(clock_check),
      cache_(loop, [this] { report_soon(); }),
      replies_reused_(loop.counter("kernel_replies_reused_total")),
      post_(std::move(post)),
      flush_(loop, [this] { flush(); }),
      review_(loop, [this] { review_waiting(); }),
      report_(loop, [this] { report_counters(); }),
      endpoint_(loop, std::move(socket), limits.versions),
      acceptor_(endpoint_, limits, clock_check, std::bind_front(&Shard::doubt_clock, this)) {
  acceptor_.set_classifier(std::move(classifier));
  endpoint_.socket().set_receiver(std::bind_front(&Shard::receive, this));
}

void Shard::receive(Address from, std::span<uint8_t> datagram) {
  kernel::Counters& counters = endpoint_.counters();
  ++counters.packets_received;
  counters.bytes_received += std::ssize(datagram);
  report_soon();
  const std::optional<kernel::Prefix> prefix = kernel::read_prefix(view_of(datagram));
  if (!prefix || first_loop_has_stalled() || !acceptor_.receive(from, *prefix, datagram))
    ++counters.packets_refused;
}

const Result<Message>* Shard::answer_or_gather(PortNumber port, Request& request, Instant deadline,
                                               Instant now) {
  const ReplyCache::Entry* kept = cache_.find(port, request, now - kLongestWait);
  if (kept == nullptr) {
    gathering().calls.push_back({port, deadline, std::move(request)});
    return nullptr;
  }
  if (may_repeat(request, *kept->warrant, now)) {
    ++replies_reused_;
    return &kept->reply;
  }
  if (!clock_check_.is_settled(request.clock_level_since)) doubt_clock(request.clock_level_since);
  const Instant until = std::min(now, kept->warrant->end()) + kLongestWait;
  waiting_.push_back({{port, deadline, std::move(request)}, kept->warrant, until});
  if (!review_.running()) review_.start(now + kReviewGap);
  return nullptr;
}

// A call that casts doubt on this machine's clock casts it on the warrants' leases too. A stop that is
// noticed ends the warrants before it settles the doubt, so they are read second.
bool Shard::may_repeat(const Request& request, const kernel::Warrant& warrant, Instant now) const {
  return clock_check_.is_settled(request.clock_level_since) && warrant.holds(now);
}

void Shard::review_waiting() {
  const Instant now = loop_.now();
  std::erase_if(waiting_, [&](Waiting& each) {
    Request& request = each.call.request;
    if (now < each.until && each.warrant->end() != Instant::min() && !may_repeat(request, *each.warrant, now))
      return false;
    const ReplyCache::Entry* kept = cache_.find(each.call.port, request, now);
    if (kept != nullptr && may_repeat(request, *kept->warrant, now)) {
      ++replies_reused_;
      inboxes_[each.call.port]->reply_as_kept(request.reply_handle, kept->reply, now);
    } else {
      gathering().calls.push_back(std::move(each.call));
    }
    return true;
  });
  if (!waiting_.empty()) review_.start(now + kReviewGap);
  report_soon();
}

void Shard::doubt_clock(Instant since) {
  std::optional<Instant>& doubted = gathering().clock_in_doubt;
  doubted = std::max(doubted.value_or(since), since);
}

bool Shard::first_loop_has_stalled() const {
  const Instant since = oldest_unreceived_.load(std::memory_order_relaxed);
  return since != kNever && loop_.now() - since > kLongestStall;
}

void Shard::accept(Answers answers) {
  for (Answers::Opened& opened : answers.opened) {
    const auto port = static_cast<PortNumber>(inboxes_.size());
    inboxes_.push_back(acceptor_.inbox_of(opened.key.port));
    inboxes_.back()->open_as_relay(opened.key, std::move(opened.stamp),
                                   std::bind_front(&Shard::answer_or_gather, this, port));
  }
  for (auto& [port, source] : answers.ranges) inboxes_[port]->ranges = std::move(source);
  const Instant now = loop_.now();
  for (const auto& [call, when] : answers.taken)
    inboxes_[call.port]->on_taken_elsewhere(call.handle, when, now);
  for (auto& [call, result, warrant] : answers.replies) {
    cache_.offer(call, result, std::move(warrant));
    inboxes_[call.port]->reply(call.handle, std::move(result));
  }
  report_soon();
}

Requests& Shard::gathering() {
  flush_.start_when_idle();
  return gathered_;
}

void Shard::flush() {
  Instant none = kNever;
  oldest_unreceived_.compare_exchange_strong(none, loop_.now(), std::memory_order_relaxed);
  post_(std::exchange(gathered_, {}));
}

void Shard::report_soon() {
  if (!report_.running()) report_.start(loop_.now() + kCounterLag);
}

// Adds this shard's counters to the first loop's, which are reported for the whole node.
void Shard::report_counters() {
  for (const auto& [name, value] : loop_.counters()) {
    const int64_t change = value - std::exchange(reported_[name], value);
    if (change != 0) gathering().counters.emplace_back(name, change);
  }
}

}  // namespace wick::shards
