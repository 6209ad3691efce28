#include "replica/host/eras.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "protocol/group_counts.h"
#include "protocol/server_ports.h"

namespace wick::replica {
namespace {

constexpr std::string_view kEraKey = "\xfe";

bool leads(const Holdings& holdings, uint32_t group) {
  return std::ranges::any_of(
      holdings.copies(), [&](const Holding& copy) { return copy.last().group() == group && copy.leading(); });
}

// Two histories may have given one of the terms that release 0.2.0 counted to different entries.
bool names_one_entry(const LogPosition& position) {
  return position.term() == 0 || position.term() >= kLeastTermStep;
}

}  // namespace

Eras::Eras(Loop& loop, SharedStore& store, Peers& peers, Handlers handlers)
    : loop_(loop),
      store_(store),
      peers_(peers),
      handlers_(std::move(handlers)),
      entering_(loop, 1),
      work_(loop) {}

void Eras::load() {
  EraRecord record;
  const std::optional<std::string> bytes = store_.get(HashedKey(kEraKey));
  if (bytes && !record.ParseFromString(*bytes)) store_.report_damage("the era's record is malformed");
  era_ = record.era();
  ahead_ = successors_ = {record.successors().begin(), record.successors().end()};
  for (proto::ServerRecord& heir : *era_.mutable_heirs()) put_port_in_force(peers_.keys().secret(), heir);
}

void Eras::write(const Era& era, const std::set<ServerId>& successors) {
  EraRecord record;
  record.mutable_successors()->Assign(successors.begin(), successors.end());
  *record.mutable_era() = era;
  store_.write({{std::string(kEraKey), record.SerializeAsString()}});
  store_.flush();
}

// A blank heir may have entered already, on hearing from another.
Result<void> Eras::begin(const Era& era) {
  const Semaphore::Held turn = entering_.acquire();
  if (era.number() < number())
    return fail(Code::version_conflict, "a later recovery has been made meanwhile");
  if (era.number() > number() || !began_here_) enter(era, true);
  return {};
}

void Eras::be_left_out(const Era& era) {
  const Semaphore::Held turn = entering_.acquire();
  if (era.number() <= number()) return;
  for (const proto::ServerRecord& heir : era.heirs()) {
    if (peers_.is_listed(heir.id())) successors_.insert(heir.id());
  }
  for (const ServerId server : successors_) close(server);
  save();
}

void Eras::close(ServerId successor) {
  const bool was_open = is_open();
  ahead_.insert(successor);
  work_.notify_all();
  if (was_open) handlers_.closed();
}

void Eras::enter(const Era& era, bool as_heir) {
  write(era, {});
  successors_.clear();
  era_ = era;
  began_here_ = as_heir;
  ahead_.clear();
  refusal_.clear();
  present_.clear();
  for (const proto::ServerRecord& heir : era_.heirs()) {
    present_.insert(heir.id());
    if (as_heir) peers_.learn(heir);
  }
  spdlog::info("this server enters era {}, which a recovery began", number());
  ++loop_.counter("replica_eras_entered_total");
  handlers_.entered(as_heir);
}

// A server that the roster lacks may be of a history that was given up, whatever its era's number. So it
// cannot stop this one.
bool Eras::hear(const Envelope& envelope) {
  if (envelope.era() == number()) {
    present_.insert(envelope.from());
  } else if (envelope.era() > number() &&
             (peers_.is_listed(envelope.from()) || handlers_.last_positions().empty())) {
    close(envelope.from());
  }
  return envelope.era() == number();
}

void Eras::run() {
  for (;; loop_.sleep_for(kHeartbeat)) {
    work_.wait_for([&] { return !is_open() && refusal_.empty(); });
    for (const ServerId server : std::set(ahead_)) unless_damaged([&] { ask(server); });
  }
}

void Eras::ask(ServerId server) {
  if (!peers_.address(server)) return;
  HoldingsQuery query;
  for (LogPosition& last : handlers_.last_positions()) *query.add_sought() = std::move(last);
  const Result<Holdings> holdings = peers_.ask_for_holdings(server, query);
  const Semaphore::Held turn = entering_.acquire();
  if (!holdings || holdings->era().number() <= number() || holdings->era().number() < asked_era_) return;
  if (std::exchange(asked_era_, holdings->era().number()) != asked_era_) kept_.clear();
  // Some groups may be led by servers that have joined since.
  for (const proto::ServerRecord& other : holdings->servers()) {
    if (peers_.is_listed(other.id())) continue;
    peers_.learn(other);
    if (peers_.is_listed(other.id())) ahead_.insert(other.id());
  }
  for (int i = 0; i < std::min(query.sought_size(), holdings->found_size()); ++i) {
    const LogPosition& last = query.sought(i);
    if (!leads(*holdings, last.group())) continue;
    if (holdings->found(i) && names_one_entry(last)) {
      kept_[last.group()] = {last.term(), last.index()};
    } else {
      refusal_ = fmt::format(
          "{} was recovered without changes that this server has, and its data was left as it is; to give "
          "them "
          "up, move its data/replica away if `wick status` lists it, and otherwise wipe its folder and join "
          "it "
          "as a new one",
          peers_.name(server));
    }
  }
  const auto is_kept = [&](const LogPosition& last) {
    return kept_[last.group()] == Position{last.term(), last.index()};
  };
  if (refusal_.empty() && std::ranges::all_of(handlers_.last_positions(), is_kept))
    enter(holdings->era(), false);
}

Heirs Eras::heirs() const {
  Heirs heirs{era_.heirs().empty() ? 0 : number()};
  for (const proto::ServerRecord& heir : era_.heirs()) heirs.servers.push_back(heir.id());
  heirs.first_skip = era_.first_skip();
  return heirs;
}

void Eras::complete(proto::ClusterMap& roster) const {
  const uint64_t version = roster.version();
  auto& servers = *roster.mutable_servers();
  for (const proto::ServerRecord& heir : era_.heirs()) {
    if (std::ranges::count(servers, heir.id(), &proto::ServerRecord::id) > 0) continue;
    *servers.Add() = heir;
    roster.set_version(version + 1);
  }
  const auto end_of = [](const auto& listed) { return listed.empty() ? 0 : *listed.rbegin() + 1; };
  if (const uint32_t groups = std::max(end_of(era_.groups()), end_of(era_.lost_groups()));
      groups > begun_groups(roster)) {
    roster.set_begun_groups(groups);
    roster.set_open_groups(groups);
    roster.set_version(version + 1);
  }
}

std::string Eras::waiting_for() const {
  if (!refusal_.empty()) return "its end, since " + refusal_;
  if (is_open()) return "";
  return fmt::format("a leader that has this server's changes, since {} was recovered without it",
                     peers_.name(*ahead_.begin()));
}

}  // namespace wick::replica
