#include "kernel/route.h"

#include <fmt/format.h>

#include <algorithm>

namespace wick::kernel {
namespace {

constexpr size_t kMostCandidates = 32;
constexpr Duration kFirstPause = 4ms;
// A new leader is found within about this long of its taking over.
constexpr Duration kLongestPause = 50ms;
// While some of several servers answer, they know more than the resolver does, and may just be electing.
constexpr Duration kSearchBeforeResolving = 900ms;
constexpr Duration kFirstResolveGap = 50ms;
constexpr Duration kLongestResolveGap = 400ms;
constexpr Duration kResolveTimeout = 10s;
constexpr Duration kHintLife = 1h;

}  // namespace

Route::Route(ClientState& state, Lookups& lookups, const Port& port)
    : state_(state), lookups_(lookups), port_(port) {}

const std::shared_ptr<ClientChannel>* Route::channel(Instant now) {
  if (!candidates_.empty() && now >= paused_until_) {
    if (candidates_[current_].silent()) report_silence(now);
    connect(candidates_[current_], now);
    if (candidates_[current_].silent()) {
      searching_since_ = std::min(searching_since_, now);
      move_to_next(now);
    }
    const Candidate& candidate = candidates_[current_];
    if (!candidate.silent()) {
      if (candidate.channel->open()) return &candidate.channel;
      candidate.channel->poke();
    }
  }
  resolve_if_due(now);
  return nullptr;
}

void Route::report_silence(Instant now) {
  if (lookups_.resolver == nullptr || now < next_silence_report_) return;
  // Asking for the leader tells the resolver enough, but a restart is mended without that.
  if (guided() && (searching_since_ != kNever || !candidates_[current_].channel->spent(now))) return;
  next_silence_report_ = now + kLongestPause;
  lookups_.resolver->on_silence(port_);
}

Instant Route::next_step(Instant now) const {
  return paused_until_ > now ? paused_until_ : now + kLongestPause;
}

void Route::connect(Candidate& candidate, Instant now) {
  if (candidate.channel && !candidate.channel->spent(now)) return;
  candidate.channel =
      std::make_shared<ClientChannel>(state_, std::make_unique<Greeting>(state_.host.take_ephemeral(), port_),
                                      candidate.address, [this] { wake(); });
}

// Takes the candidates in turn, so that no circle of hints can hide one.
void Route::move_to_next(Instant now) {
  if (guided()) ask_for_leader_if_due(now);
  for (size_t step = 0; step < candidates_.size() && !guided(); ++step) {
    rotation_ = (rotation_ + 1) % candidates_.size();
    if (rotation_ == current_ && step + 1 < candidates_.size()) continue;
    Candidate& candidate = candidates_[rotation_];
    connect(candidate, now);
    if (!candidate.silent()) {
      current_ = rotation_;
      return;
    }
    candidate.channel->poke();
  }
  if (candidates_[current_].silent()) candidates_[current_].channel->poke();
}

void Route::ask_for_leader_if_due(Instant now) {
  if (now < next_leader_question_ || std::exchange(asking_for_leader_, true)) return;
  next_leader_question_ = now + kLongestPause;
  lookups_.threads.spawn([this, doubted = candidates_[current_].address] {
    const Result<Address> leader = lookups_.resolver->find_leader(port_, doubted);
    asking_for_leader_ = false;
    if (!leader || *leader == doubted || searching_since_ == kNever) return;
    current_ = add(*leader);
    paused_until_ = {};
    wake();
  });
}

void Route::on_served(const ClientChannel& channel) {
  if (searching_since_ == kNever && resolutions_ == 0) return;
  if (const Candidate* server = find(channel.peer())) current_ = server - candidates_.data();
  for (Candidate& candidate : candidates_) candidate.refused_in_round.reset();
  searching_since_ = kNever;
  paused_until_ = next_resolution_ = {};
  round_ = resolutions_ = 0;
  resolver_error_.reset();
  wake();
}

void Route::on_refused(const ClientChannel& channel, std::optional<Address> elsewhere) {
  const Instant now = state_.host.loop().now();
  // The calls that went together come back together, and only the first moves the search.
  if (candidates_.empty() || candidates_[current_].address != channel.peer() || now < paused_until_) return;
  ++state_.host.counters().redirections;
  candidates_[current_].refused_in_round = round_;
  searching_since_ = std::min(searching_since_, now);
  resolve_if_due(now);
  if (elsewhere && follow(*elsewhere, now)) return;
  // One follower is enough to learn of a new leader from, unless it is itself cut off.
  const bool awaits_news = elsewhere && find(*elsewhere)->silent() && round_ % 3 != 2;
  if (!awaits_news) move_to_next(now);
  if (candidates_[current_].refused()) {
    // A search that outlasts any election is more likely up against an overload, which it must not feed.
    const Duration longest = std::clamp((now - searching_since_) / 24, kLongestPause, 8 * kLongestPause);
    paused_until_ = now + jittered(state_.host.loop(), doubled(kFirstPause, round_++, longest));
  }
}

// False for a hint that leads in a circle, or to a silent server whose successor nobody would tell of.
bool Route::follow(Address hint, Instant now) {
  const size_t index = add(hint);
  Candidate& hinted = candidates_[index];
  connect(hinted, now);
  if (hinted.silent()) hinted.channel->poke();
  if ((hinted.silent() && !guided()) || hinted.refused_in_round == round_) return false;
  current_ = index;
  return true;
}

void Route::hint(Address address) {
  last_hinted_ = state_.host.loop().now();
  const size_t index = add(address);
  Candidate& candidate = candidates_[index];
  resolver_error_.reset();
  if (index == current_ && candidate.channel && !candidate.silent() && !candidate.refused()) return;
  if (candidate.silent()) {
    // The news is fresher than the silence, so start again rather than wait for the next slow probe.
    candidate.channel.reset();
  }
  current_ = index;
  paused_until_ = {};
  wake();
}

void Route::warm() {
  warming_ = candidates_.empty();
  const std::shared_ptr<ClientChannel>* open = channel(state_.host.loop().now());
  if (open != nullptr && (*open)->has_attempts()) (*open)->poke();
}

Route::Candidate* Route::find(Address address) {
  const auto found = std::ranges::find(candidates_, address, &Candidate::address);
  return found != candidates_.end() ? &*found : nullptr;
}

size_t Route::add(Address address) {
  if (const Candidate* known = find(address)) return known - candidates_.data();
  if (candidates_.size() < kMostCandidates) {
    candidates_.push_back({address});
    return candidates_.size() - 1;
  }
  const size_t replaced = (current_ + 1) % candidates_.size();
  candidates_[replaced] = {address};
  return replaced;
}

bool Route::exhausted(Instant now) const {
  if (searching_since_ == kNever || guided()) return candidates_.empty();
  if (now - searching_since_ >= kSearchBeforeResolving) return true;
  const auto answering =
      std::ranges::count_if(candidates_, [](const Candidate& one) { return !one.silent(); });
  return answering <= 1 &&
         std::ranges::all_of(candidates_, [](const Candidate& one) { return one.refused() || one.silent(); });
}

void Route::resolve_if_due(Instant now) {
  if (resolving_ || lookups_.resolver == nullptr || now < next_resolution_ || !exhausted(now)) return;
  resolving_ = true;
  lookups_.threads.spawn([this, stale = !candidates_.empty() || resolutions_ > 0] { resolve(stale); });
}

void Route::resolve(bool stale) {
  Loop& loop = state_.host.loop();
  ++state_.host.counters().resolutions;
  const auto addresses = lookups_.resolver->resolve(port_, stale, loop.now() + kResolveTimeout);
  resolving_ = false;
  next_resolution_ =
      loop.now() + jittered(loop, doubled(kFirstResolveGap, resolutions_++, kLongestResolveGap));
  resolver_error_.reset();
  if (!addresses) {
    resolver_error_ = addresses.error();
  } else if (addresses->empty()) {
    resolver_error_ = Error{Code::not_found, "nobody serves it"};
  } else {
    adopt(*addresses);
  }
  if (std::exchange(warming_, false)) channel(loop.now());
  wake();
}

// Keeps the channels that it can, and the current server too unless that has failed.
void Route::adopt(const std::vector<Address>& addresses) {
  std::optional<Candidate> working;
  if (!candidates_.empty() && !candidates_[current_].silent() && !candidates_[current_].refused()) {
    working = candidates_[current_];
  }
  std::vector<Candidate> old = std::exchange(candidates_, {});
  current_ = 0;
  for (const Address address : addresses) {
    if (candidates_.size() + 1 < kMostCandidates) add(address);
  }
  for (Candidate& known : old) {
    if (Candidate* kept = find(known.address)) *kept = std::move(known);
  }
  const auto untried = std::ranges::find(candidates_, nullptr, &Candidate::channel);
  if (working) {
    current_ = add(working->address);
    candidates_[current_] = std::move(*working);
  } else if (untried != candidates_.end()) {
    current_ = untried - candidates_.begin();
    paused_until_ = {};
  }
}

void Route::on_resolver_replaced() {
  resolving_ = asking_for_leader_ = false;
  resolver_error_.reset();
  next_resolution_ = {};
  wake();
}

Route::Absence Route::absence() const {
  const auto foreign = [](const Candidate& one) { return one.channel && one.channel->other_version(); };
  if (resolver_error_ && resolver_error_->code == Code::bad_capability) return Absence::for_good;
  if (resolver_error_ && resolver_error_->code == Code::not_found) return Absence::for_now;
  if (candidates_.empty()) return lookups_.resolver == nullptr ? Absence::for_now : Absence::no;
  return std::ranges::all_of(candidates_, foreign) ? Absence::for_now : Absence::no;
}

std::string Route::trouble() const {
  for (const Candidate& candidate : candidates_) {
    if (!candidate.channel || !candidate.channel->other_version()) continue;
    return fmt::format(
        "the server at {} speaks protocol version {}, and this program version {}; install the "
        "same release of Wick on both",
        candidate.address.text(), *candidate.channel->other_version(), kProtocolVersion);
  }
  const std::string subject = "cannot reach port " + port_.text();
  if (resolver_error_ && !resolver_error_->message.empty()) return subject + ": " + resolver_error_->message;
  if (candidates_.empty()) return subject + ": no server is known for it; check that the service is running";
  return fmt::format("{}: no server took the call (last tried {}); check that the service is running",
                     subject, candidates_[current_].address.text());
}

bool Route::tidy(Instant now) {
  bool unused = calls_.empty() && !resolving_ && !asking_for_leader_;
  for (Candidate& candidate : candidates_) {
    if (candidate.channel && candidate.channel->spent(now)) candidate.channel.reset();
    unused = unused && !candidate.channel;
  }
  // Without a resolver, hints are all that there is, so they are kept.
  return unused && (candidates_.empty() || (lookups_.resolver != nullptr && now - last_hinted_ > kHintLife));
}

CallId Route::enrol() {
  if (last_id_.sequence == 0) state_.host.loop().fill_random(last_id_.client);
  open_sequences_.insert(++last_id_.sequence);
  last_id_.floor = *open_sequences_.begin();
  return last_id_;
}

void Route::wake() {
  for (Traveller& call : calls_) call.signal.notify_one();
}

}  // namespace wick::kernel
