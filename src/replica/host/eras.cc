#include "replica/host/eras.h"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "protocol/safety_times.h"
#include "replica/raft/raft.h"

namespace wick::replica {
namespace {

constexpr std::string_view kEraKey = "\xfe";
constexpr int kMostTokens = 64;

}  // namespace

Eras::Eras(Loop& loop, SharedStore& store, const Witness& witness, ServerId self, Handlers handlers)
    : loop_(loop),
      store_(store),
      witness_(witness),
      self_(self),
      handlers_(std::move(handlers)),
      work_(loop) {}

void Eras::load(bool old_data_accepted) {
  record_.Clear();
  const std::optional<std::string> bytes = store_.get(HashedKey(kEraKey));
  if (bytes && !record_.ParseFromString(*bytes)) store_.report_damage("the era's record is malformed");
  if (!old_data_accepted) return;
  record_.set_accepting(true);
  save();
}

void Eras::write(const EraRecord& record) {
  store_.write({{std::string(kEraKey), record.SerializeAsString()}});
  store_.flush();
}

void Eras::run() {
  const Instant met = loop_.now() + kTimeToMeet;
  for (;; loop_.sleep_for(kHeartbeat)) {
    work_.wait_for([&] { return next_ || is_choosing(); });
    unless_damaged([&] {
      if (!next_ && token_ == 0) make_token();
      if (!next_ && loop_.now() >= met) begin_if_all_are_ready();
      if (next_) enter();
    });
  }
}

bool Eras::hear(const Envelope& envelope) {
  const bool same = envelope.era().number() == number();
  reports_.erase(envelope.from());
  if (!same) hear_of_other(envelope.from(), envelope.era());
  if (same && envelope.has_readiness()) {
    reports_[envelope.from()] = envelope.readiness();
    work_.notify_all();
  }
  return same;
}

// A server that the roster lacks may be of a history that was given up, whatever its era's number. So it
// cannot stop this one, or take it away from an acceptance.
void Eras::hear_of_other(ServerId from, const Era& era) {
  latest_heard_ = std::max(latest_heard_, era.number());
  if (era.number() < number() || era.heirs().empty() || next_ || !refusal_.empty()) return;
  const proto::ServerRecord* sender = present(from);
  const bool blank = handlers_.is_blank();
  if (is_heir_of(era) || (blank && (sender != nullptr || !is_choosing()))) {
    next_ = era;
    work_.notify_all();
  } else if (!blank && sender != nullptr) {
    refusal_ = fmt::format(
        "{} has gone on from old data that was accepted without this server's, which was left as it is; if "
        "`wick status` lists this server, move its data/replica away, and otherwise wipe its folder and "
        "join it as a new one",
        sender->name());
  }
}

void Eras::tell(Envelope& envelope, bool in_full) const {
  if (number() != 0) {
    envelope.mutable_era()->set_number(number());
    if (in_full) *envelope.mutable_era() = record_.era();
  }
  if (!is_choosing()) return;
  Readiness& readiness = *envelope.mutable_readiness();
  readiness.set_accepting(record_.accepting());
  if (is_ready()) readiness.set_token(token_);
  for (const ServerId server : needed()) readiness.add_needed(server);
}

bool Eras::is_choosing() const {
  const auto is_accepting = [](const auto& report) { return report.second.accepting(); };
  return refusal_.empty() && (record_.accepting() || std::ranges::any_of(reports_, is_accepting));
}

// Data that is ahead of the roster would wait for servers that are kept out, or hold groups whose numbers
// will be used again.
bool Eras::is_ready() const { return token_ != 0 && handlers_.fits(roster_) && !lacks_roster(); }

// It knows only the servers of the day that it joined, and a founder only itself.
bool Eras::lacks_roster() const { return roster_.version() == 0 && handlers_.is_blank(); }

// The roster may be from before other servers joined. Those are kept out unasked only if they are the fewer,
// since otherwise the cluster's newest data may all be theirs.
size_t Eras::awaited_newcomers() const {
  ServerId last = self_;
  size_t listed = 0;
  for (const proto::ServerRecord& server : roster_.servers()) {
    last = std::max(last, server.id());
    listed += server.state() != proto::ServerRecord::GONE ? 1 : 0;
  }
  const size_t newcomers = witness_.servers_after(last);
  return newcomers >= listed + unlisted_given_up_ ? newcomers - unlisted_given_up_ : 0;
}

bool Eras::is_heir_of(const Era& era) const {
  return std::ranges::any_of(era.heirs(), [&](const Era::Heir& heir) {
    return heir.server() == self_ && std::ranges::count(record_.tokens(), heir.token()) > 0;
  });
}

const proto::ServerRecord* Eras::present(ServerId server) const {
  const auto found = std::ranges::find(roster_.servers(), server, &proto::ServerRecord::id);
  return found == roster_.servers().end() || found->state() == proto::ServerRecord::GONE ? nullptr : &*found;
}

// In rising order.
std::vector<ServerId> Eras::needed() const {
  std::vector<ServerId> servers;
  for (const proto::ServerRecord& server : roster_.servers()) {
    if (server.state() != proto::ServerRecord::GONE && !given_up_.contains(server.id()))
      servers.push_back(server.id());
  }
  std::ranges::sort(servers);
  return servers;
}

// A server that needs more than this one does has a later roster, which is on its way.
std::vector<ServerId> Eras::unready() const {
  const std::vector<ServerId> all = needed();
  std::vector<ServerId> servers = all;
  std::erase_if(servers, [&](ServerId server) {
    const auto found = reports_.find(server);
    return server == self_ || (found != reports_.end() && found->second.token() != 0 &&
                               std::ranges::includes(all, found->second.needed()));
  });
  return servers;
}

// Earlier tokens are kept, since an era may have begun with one just as this server stopped.
void Eras::make_token() {
  const uint64_t token = 1 + loop_.random_below(UINT64_MAX - 1);
  EraRecord record = record_;
  if (record.tokens_size() >= kMostTokens) record.mutable_tokens()->erase(record.tokens().begin());
  record.add_tokens(token);
  write(record);
  record_ = std::move(record);
  token_ = token;
}

// Two acceptances of one copy know nothing of each other, so the clock orders them. If it is wrong, servers
// of different eras still ignore each other.
void Eras::begin_if_all_are_ready() {
  constexpr uint64_t kSpread = 1 << 20;
  const std::vector<ServerId> servers = needed();
  if (!is_choosing() || servers.empty() || servers.front() != self_ || !is_ready() || !unready().empty())
    return;
  if (awaited_newcomers() > 0) return;
  Era& era = next_.emplace();
  const auto clock = static_cast<uint64_t>(std::max<int64_t>(loop_.wall_time(), 0));
  era.set_number(std::max({clock, number(), latest_heard_}) + 1 + loop_.random_below(kSpread));
  for (const ServerId server : servers) {
    Era::Heir& heir = *era.add_heirs();
    heir.set_server(server);
    heir.set_token(server == self_ ? token_ : reports_.at(server).token());
  }
}

void Eras::enter() {
  const bool as_heir = is_heir_of(*next_);
  EraRecord record;
  *record.mutable_era() = *next_;
  write(record);
  record_ = std::move(record);
  next_.reset();
  token_ = 0;
  reports_.clear();
  spdlog::info("server {} enters era {}, in which old data was accepted", self_, number());
  ++loop_.counter("replica_eras_entered_total");
  handlers_.entered(as_heir);
}

std::optional<std::vector<ServerId>> Eras::heirs() const {
  if (record_.accepting()) return std::nullopt;
  std::vector<ServerId> servers;
  for (const Era::Heir& heir : record_.era().heirs()) {
    const auto listed = std::ranges::find(roster_.servers(), heir.server(), &proto::ServerRecord::id);
    if (listed == roster_.servers().end() || listed->state() != proto::ServerRecord::GONE)
      servers.push_back(heir.server());
  }
  return servers;
}

std::string Eras::waiting_for() const {
  if (!refusal_.empty()) return "its end, since " + refusal_;
  if (is_choosing() && !handlers_.fits(roster_)) {
    return "a roster as new as this server's data; start the servers that joined since the accepted copies "
           "were made, or move this one's data/replica away";
  }
  if (is_open()) return "";
  if (lacks_roster()) return "a server that has the roster, since this one has no data";
  if (const size_t count = awaited_newcomers(); count > 0) {
    return fmt::format(
        "{} more server{} that joined after the accepted data was copied; start each, or name it with "
        "--give-up-on",
        count, count > 1 ? "s" : "");
  }
  std::vector<std::string_view> names;
  for (const ServerId server : unready()) names.push_back(present(server)->name());
  if (names.empty()) return "the servers to agree on accepting old data";
  return fmt::format("{}, since accepting old data takes every server that is not given up",
                     fmt::join(names, ", "));
}

}  // namespace wick::replica
