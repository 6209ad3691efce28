#include "kernel/calling/route.h"

#include <fmt/format.h>

#include <algorithm>

namespace wick::kernel {
namespace {

constexpr size_t kMostCandidates = 32;
constexpr int kSuspicionsBeforeBypass = 3;
// Trials slow down while none succeeds, since the server is then probably down.
constexpr unsigned kQuickTrials = 5;
constexpr Duration kLongestTrialGap = 1min;
// While calls wait for a server that is up, a resolver that steers names it more often than this.
constexpr Duration kNamedFor = 1s;
// How often a route that uses a bypass tries the link itself.
constexpr Duration kStraightTrialGap = 5s;

}  // namespace

Route::Route(ClientState& state, Lookups& lookups, const Port& port)
    : state_(state), lookups_(lookups), port_(port) {}

std::optional<Urgency> Route::class_of(const Capability& capability, Operation operation) const {
  if (lookups_.resolver == nullptr) return std::nullopt;
  return lookups_.resolver->class_of(capability, operation, pass());
}

const std::shared_ptr<ClientChannel>* Route::channel(Instant now) {
  const std::shared_ptr<ClientChannel>* channel = step(now);
  if (channel == nullptr || (*channel)->open()) return channel;
  (*channel)->poke();
  resolve_if_due(now);
  return nullptr;
}

std::shared_ptr<ClientChannel> Route::working_channel(Instant now) const {
  const ClientChannel* channel = present_channel();
  if (channel == nullptr || !channel->open() || channel->suspect() || channel->spent(now)) return nullptr;
  return candidates_[current_].channel;
}

const std::shared_ptr<ClientChannel>* Route::step(Instant now) {
  if (!candidates_.empty() && now >= std::max(paused_until_, next_scout_.value_or(now))) {
    if (const Candidate& last = candidates_[current_]; last.silent()) {
      report_silence(now);
      const bool named_lately = now < last_hinted_ + tuning().poke_lasts;
      if (last.channel->spent(now) && !named_lately && !next_scout_ && steered()) next_scout_ = Instant();
    }
    connect(candidates_[current_], now);
    if (candidates_[current_].silent()) {
      searching_since_ = std::min(searching_since_, now);
      move_to_next(now);
    }
    if (!candidates_[current_].silent()) return &candidates_[current_].channel;
  }
  resolve_if_due(now);
  return nullptr;
}

void Route::report_silence(Instant now) {
  if (lookups_.resolver == nullptr || now < next_silence_report_) return;
  // A resolver that steers hears of silence by `on_failure`, except after a restart, which a new channel
  // mends.
  if (steered() && (searching_since_ != kNever || !candidates_[current_].channel->spent(now))) return;
  next_silence_report_ = now + tuning().longest_search_pause;
  lookups_.resolver->on_silence(port_);
}

Instant Route::next_step(Instant now) const {
  return paused_until_ > now ? paused_until_ : now + tuning().longest_search_pause;
}

Instant Route::wait_in_line(RouteWaiter& call, Instant now) {
  if (!call.is_linked()) line_.push_back(call);
  return &line_.front() == &call ? next_step(now) : kNever;
}

void Route::leave_line(RouteWaiter& call) {
  if (!call.is_linked()) return;
  const bool was_first = &line_.front() == &call;
  call.unlink();
  if (was_first && !line_.empty()) line_.front().signal.notify_one();
}

std::shared_ptr<ClientChannel> Route::open_channel(Address address, std::optional<Address> via) {
  const Label label = via ? kServersLabel : state_.label.value_or(label_for(port_));
  auto handshake = std::make_unique<ClientHandshake>(state_.endpoint.take_ephemeral(), port_,
                                                     reading_at(state_.endpoint.loop().now()), label,
                                                     state_.endpoint.versions());
  return std::make_shared<ClientChannel>(state_, std::move(handshake), address, via, [this] { wake(); });
}

void Route::end_trial(Candidate& candidate, Instant now) {
  const std::shared_ptr<ClientChannel> trial = std::exchange(candidate.trial, nullptr);
  const bool works = candidate.channel && candidate.channel->open() && !candidate.silent();
  if (trial->spent(now) || (works && trial->via())) return;
  candidate.channel = trial;
  candidate.trials = 0;
  candidate.next_trial = now + kStraightTrialGap;
}

// Whether the channel's silence may be its way's fault, and not the server's.
bool Route::may_be_cut(const Candidate& candidate, Instant now) const {
  const ClientChannel& channel = *candidate.channel;
  if (!channel.suspect()) return false;
  // Another route has had an answer by another way.
  if (state_.server_news.last_via(channel.peer()) != channel.via()) return true;
  const Duration patience = kSuspicionsBeforeBypass * tuning().suspect_after;
  if (candidate.earlier_silence + channel.silence() < patience ||
      state_.server_news.has_answered_straight(channel.peer(), now - patience))
    return false;
  return !steered() || now < last_hinted_ + kNamedFor;
}

void Route::try_another_way(Candidate& candidate, Instant now) {
  const ClientChannel& channel = *candidate.channel;
  if (!may_be_cut(candidate, now)) {
    if (!channel.open() || channel.suspect()) return;
    candidate.trials = 0;
    candidate.earlier_silence = {};
    if (!channel.via() || now < candidate.next_trial) return;
    candidate.next_trial = now + kStraightTrialGap;
    candidate.trial = open_channel(candidate.address, std::nullopt);
    return;
  }
  if (candidate.trials > 0 && now < candidate.next_trial) return;

  std::vector<std::optional<Address>> ways{std::nullopt};
  std::ranges::copy(state_.bypasses.ways_to(candidate.address), std::back_inserter(ways));
  std::erase(ways, channel.via());
  if (ways.empty()) return;
  // Clients that know no better begin with different servers.
  const auto known = std::ranges::find(ways, state_.server_news.last_via(candidate.address));
  const Address own = state_.endpoint.address();
  const size_t first = known != ways.end() ? known - ways.begin() : size_t{own.ip} + own.udp_port;
  candidate.trial = open_channel(candidate.address, ways[(first + candidate.trials++) % ways.size()]);
  const unsigned slow_trials = std::max(candidate.trials, kQuickTrials) - kQuickTrials;
  candidate.next_trial =
      now + doubled(tuning().poke_lasts, slow_trials, steered() ? kNamedFor : kLongestTrialGap);
}

void Route::connect(Candidate& candidate, Instant now) {
  if (candidate.trial && candidate.trial->open()) end_trial(candidate, now);
  if (!candidate.channel || candidate.channel->spent(now))
    candidate.channel = open_channel(candidate.address, std::nullopt);
  try_another_way(candidate, now);
  if (searching_since_ == kNever) return;
  const Duration searched = now - searching_since_;
  if (searched > 2 * tuning().suspect_after)
    candidate.channel->expect_crowd(std::min(searched / 16, tuning().most_after_outage), now);
  if (!candidate.silent()) return;
  // A route that is steered can probe less, since the resolver tells it of the server's return.
  const Duration gap = std::min(searched / (steered() ? 1 : 8), tuning().probe_gap_in_outage);
  candidate.channel->set_longest_probe_gap(std::max(gap, tuning().longest_probe_gap));
}

// Takes the candidates in turn, so that no circle of hints can hide one.
void Route::move_to_next(Instant now) {
  if (steered())
    lookups_.resolver->on_failure(
        port_, address(),
        candidates_[current_].silent() ? Resolver::Failure::silence : Resolver::Failure::refusal);
  for (size_t step = 0; step < candidates_.size() && !steered(); ++step) {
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

void Route::on_sent(Instant now) {
  if (!next_scout_) return;
  // The last scout may be a long call that is being served, and then only the resolver can say so.
  if (*next_scout_ != Instant() && steered())
    lookups_.resolver->on_failure(port_, address(), Resolver::Failure::refusal);
  searching_since_ = std::min(searching_since_, now);
  next_scout_ = now + std::max(next_pause(now), tuning().longest_search_pause);
}

void Route::on_served(const ClientChannel& channel) {
  if (channel.stamp() >= served_stamp(channel.last_heard()))
    served_stamp_ = {channel.stamp(), channel.last_heard()};
  if (searching_since_ == kNever && resolutions_ == 0) return;
  if (const Candidate* server = find(channel.peer())) current_ = server - candidates_.data();
  for (Candidate& candidate : candidates_) candidate.refused_in_round.reset();
  searching_since_ = kNever;
  next_scout_.reset();
  paused_until_ = next_resolution_ = {};
  round_ = resolutions_ = 0;
  resolver_error_.reset();
  wake();
}

void Route::on_refused(const ClientChannel& channel, std::optional<Address> elsewhere) {
  const Instant now = state_.endpoint.loop().now();
  // Calls that were sent together are refused together, and only the first refusal moves the search. Calls
  // that end with an earlier channel say nothing of the server as it is now.
  if (present_channel() != &channel || now < paused_until_) return;
  ++state_.endpoint.counters().redirections;
  candidates_[current_].refused_in_round = round_;
  searching_since_ = std::min(searching_since_, now);
  resolve_if_due(now);
  if (elsewhere && follow(*elsewhere, now)) return;
  // A server that points to a silent one will be among the first to know its successor. It may be cut off
  // itself, so every third round moves on anyway.
  const bool awaits_news = elsewhere && find(*elsewhere)->silent() && round_ % 3 != 2;
  if (!awaits_news) move_to_next(now);
  if (!candidates_[current_].refused()) return;
  paused_until_ = now + next_pause(now);
  if (steered()) next_scout_ = paused_until_;
}

Duration Route::next_pause(Instant now) {
  // A search that outlasts any failover is more likely up against an overload, which it must not feed.
  // A route that is steered can pause sooner, since the resolver's hint ends the pause.
  const Duration searched = now - searching_since_;
  const Duration longest =
      std::clamp(searched / 24, tuning().longest_search_pause, 8 * tuning().longest_search_pause);
  const Duration least =
      steered() ? std::min(std::min(searched, now - last_hinted_) / 2, tuning().probe_gap_in_outage) : 0ns;
  return jittered(state_.endpoint.loop(),
                  std::max(least, doubled(tuning().first_search_pause, round_++, longest)));
}

// False if the hint leads in a circle, or to a silent server when no resolver would steer the route away
// again.
bool Route::follow(Address hint, Instant now) {
  const size_t index = add(hint);
  Candidate& hinted = candidates_[index];
  connect(hinted, now);
  if (hinted.silent()) hinted.channel->expect_return();
  if ((hinted.silent() && !steered()) || hinted.refused_in_round == round_) return false;
  current_ = index;
  if (std::exchange(next_scout_, std::nullopt)) wake();
  return true;
}

void Route::hint(Address address) {
  last_hinted_ = state_.endpoint.loop().now();
  const size_t index = add(address);
  Candidate& candidate = candidates_[index];
  resolver_error_.reset();
  if (index == current_ && candidate.channel && !candidate.silent() && !candidate.refused() && !next_scout_)
    return;
  if (candidate.silent() && steered() && !candidate.channel->spent(last_hinted_)) {
    // The server may only be busy, and then has done its half of this key exchange, or has queued it.
    candidate.channel->expect_at_once();
  } else if (candidate.silent()) {
    // The news is fresher than the silence, so start again rather than wait for the next slow probe.
    candidate.earlier_silence += candidate.channel->silence();
    candidate.channel.reset();
  }
  current_ = index;
  next_scout_.reset();
  paused_until_ = {};
  wake();
}

bool Route::has_left(const ClientChannel& channel, Instant now) const {
  return channel.peer() != address() && now - channel.last_heard() >= tuning().suspect_after && steered();
}

void Route::warm() {
  warming_ = candidates_.empty();
  const std::shared_ptr<ClientChannel>* current = step(state_.endpoint.loop().now());
  if (current != nullptr && (*current)->has_exchanges()) (*current)->poke_gently();
  if (candidates_.empty()) return;
  if (candidates_[current_].channel) candidates_[current_].channel->confirm_when_open();
  if (const auto standby = lookups_.resolver != nullptr ? lookups_.resolver->standby(port_) : std::nullopt)
    keep_ready(*standby);
}

// Opens a channel to the likely successor in advance. At a failover every client turns to it at once, and
// their key exchanges would outlast the election.
void Route::keep_ready(Address standby) {
  if (standby == address()) return;
  Candidate& candidate = candidates_[add(standby)];
  if (candidate.silent()) candidate.channel.reset();
  connect(candidate, state_.endpoint.loop().now());
  candidate.channel->confirm_when_open();
  // The channel is probed, since no call would find out that the standby has restarted.
  if (candidate.channel->open()) candidate.channel->poke_gently();
}

void Route::ping() {
  if (const std::shared_ptr<ClientChannel>* open = channel(state_.endpoint.loop().now())) (*open)->poke();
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
  if (searching_since_ == kNever || steered()) return candidates_.empty();
  if (now - searching_since_ >= tuning().search_before_resolving) return true;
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
  Loop& loop = state_.endpoint.loop();
  ++state_.endpoint.counters().resolutions;
  const auto addresses = lookups_.resolver->resolve(port_, stale, loop.now() + tuning().resolve_timeout);
  resolving_ = false;
  next_resolution_ = loop.now() + jittered(loop, doubled(tuning().first_resolve_gap, resolutions_++,
                                                         tuning().longest_resolve_gap));
  resolver_error_.reset();
  if (!addresses) {
    resolver_error_ = addresses.error();
  } else if (addresses->empty()) {
    resolver_error_ = Error{Code::not_found, "nobody serves it"};
  } else {
    adopt(*addresses);
  }
  if (std::exchange(warming_, false) && !candidates_.empty()) warm();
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
  resolving_ = false;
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
        "the server at {} speaks protocol version {}, and this program version {}; upgrade the older of the "
        "two",
        candidate.address.text(), *candidate.channel->other_version(), state_.endpoint.versions().newest);
  }
  const std::string subject = "cannot reach port " + port_.text();
  if (resolver_error_ && !resolver_error_->message.empty()) return subject + ": " + resolver_error_->message;
  if (candidates_.empty()) return subject + ": no server is known for it; check that the service is running";
  return fmt::format("{}: no server took the call (last tried {}); check that the service is running",
                     subject, candidates_[current_].address.text());
}

bool Route::tidy(Instant now) {
  bool unused = calls_.empty() && !resolving_;
  for (Candidate& candidate : candidates_) {
    if (candidate.channel && candidate.channel->spent(now)) candidate.channel.reset();
    if (now >= candidate.next_trial) candidate.trial.reset();
    unused = unused && !candidate.channel;
  }
  // Without a resolver, hints are all that there is, so they are kept.
  return unused &&
         (candidates_.empty() || (lookups_.resolver != nullptr && now - last_hinted_ > tuning().hint_life));
}

CallId Route::enrol() {
  if (last_id_.sequence == 0) state_.endpoint.loop().fill_random(last_id_.client);
  open_sequences_.insert(++last_id_.sequence);
  last_id_.floor = *open_sequences_.begin();
  return last_id_;
}

void Route::wake() {
  for (RouteWaiter& call : calls_) call.signal.notify_one();
}

}  // namespace wick::kernel
