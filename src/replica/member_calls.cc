// The path of a call through a group: the check for leadership, stored replies, commits and leased reads.
#include "replica/member.h"

namespace wick::replica {
namespace {

// During an election a call waits here for the result, which beats being passed from server to server.
constexpr Duration kHoldTime = 250ms;
// After this long with no leader there is probably no majority, and callers should hear so.
constexpr Duration kElectionsLast = 1s;
constexpr size_t kMostCommandBytes = 8 << 20;
constexpr size_t kMostProposals = 8192;
constexpr uint64_t kMostUnappliedBytes = 16 << 20;

// Whether the calling kernel, and not the caller, is the one to hear this.
bool is_provisional(const Result<Message>& reply) {
  return !reply && (reply.error().code >= Code::busy || reply.error().code == Code::outcome_unknown);
}

std::unexpected<Error> leadership_lost() {
  return fail(Code::outcome_unknown, "the server stopped leading its group during the change");
}

}  // namespace

struct Member::Proposal {
  uint64_t changer = 0;
  Signal done;
  std::optional<Outcome> outcome;
};

struct Member::Admitted : detail::Link {
  Call* call = nullptr;
};

Result<Message> Member::serve(Call& call, const Server::Proceed& proceed) {
  WICK_TRY(await_leadership());
  Admitted admitted;
  admitted.call = &call;
  admitted_.push_back(admitted);
  return call.id ? serve_durable(call, proceed) : proceed(call);
}

Result<Message> Member::serve_durable(Call& call, const Server::Proceed& proceed) {
  // Copies of one call take turns, so that the second finds the first one's reply.
  const CallName name{call.id->client, call.id->sequence};
  call_ended_.wait_for([&] { return !running_calls_.contains(name); });
  const auto running = running_calls_.try_emplace(name).first;
  const Finally ended([&] {
    running_calls_.erase(running);
    call_ended_.notify_all();
  });

  const ReplyTable::Standing standing = state_.standing(*call.id);
  if (standing == ReplyTable::Standing::forgotten) {
    ++host_.loop.counter("replica_calls_forgotten_total");
    return fail(Code::forgotten);
  }
  Result<Message> reply = fail(Code::busy);
  if (standing == ReplyTable::Standing::fresh) {
    if (state_.is_overdrawn(call.from.ip, log_time_)) {
      ++host_.loop.counter("replica_calls_overdrawn_total");
      return reply;
    }
    reply = proceed(call);
    if (!call.id->resent || is_provisional(reply)) return reply;
  }
  // Another copy has run or may yet, so the log decides: it gives the stored reply, or stores this one.
  Command verdict;
  verdict.set_body(
      reply_of(reply ? Result<std::string>(reply->body) : fail(reply.error())).SerializeAsString());
  if (verdict.body() == running->second) return reply;
  std::string body = WICK_TRY(propose(std::move(verdict), {.answers = &call}));
  if (reply && reply->body == body) return reply;
  return Message{std::move(body)};
}

Result<void> Member::await_leadership() {
  if (leading()) return {};
  const auto settled = [&] {
    const ServerId leader = known_leader();
    return leader == host_.self ? leading() : leader != 0;
  };
  changed_.wait_for(settled, std::min(host_.loop.now() + kHoldTime, heard_until_ + kElectionsLast));
  if (leading()) return {};
  return not_here();
}

std::unexpected<Error> Member::not_here() const {
  return fail(Error{Code::not_here, "this server does not lead " + group_name(id_),
                    host_.peers.address(known_leader())});
}

Result<void> Member::require_room() const {
  if (!serving() || raft_.majority_has_room()) return {};
  return fail(Code::no_space, "the servers' disks are full: remove files, or add a server");
}

Result<std::string> Member::commit(MachineId machine, std::string command, const CommitOptions& options) {
  WICK_CHECK(state_.has_machine(machine));
  Command entry;
  entry.set_machine(static_cast<uint32_t>(machine));
  entry.set_body(std::move(command));
  return propose(std::move(entry), options);
}

Result<std::string> Member::propose(Command command, const CommitOptions& options) {
  if (command.body().size() > kMostCommandBytes)
    return fail(Code::too_large, "a change may be at most 8 MiB");
  changed_.wait_for([&] { return !handing_over_; });
  if (!serving()) return not_here();
  const Log& log = raft_.log();
  if (proposals_.size() >= kMostProposals || log.bytes_after(applied()) > kMostUnappliedBytes ||
      log.bytes_after(log.base().index) > log_allowance_ + kMostUnappliedBytes) {
    ++host_.loop.counter("replica_busy_total");
    return fail(Code::busy, "the group has too many changes in progress");
  }

  last_proposal_ = log_time_;
  command.set_time(log_time_.count());
  command.set_wall_time(host_.loop.wall_time());
  const std::optional<CallId> call = options.answers != nullptr ? options.answers->id : std::nullopt;
  if (call) {
    command.set_client(call->client.data(), call->client.size());
    command.set_sequence(call->sequence);
    command.set_floor(call->floor);
    command.set_stamp(call->stamp);
    command.set_caller_ip(options.answers->from.ip);
  }
  const uint64_t term = serving_term_;
  const uint64_t index = raft_.propose(std::exchange(command, {}).SerializeAsString());
  Proposal proposal{options.changer, Signal(host_.loop)};
  proposals_.emplace_hint(proposals_.end(), index, &proposal);
  ++committing_;
  const Finally ended([&] {
    if (!proposal.outcome) proposals_.erase(index);
    if (--committing_ == 0) changed_.notify_all();
  });
  advance();

  proposal.done.wait_for([&] { return proposal.outcome.has_value(); });
  Outcome& outcome = *proposal.outcome;
  if (serving_term_ != term) return leadership_lost();
  std::ranges::move(outcome.observed, std::back_inserter(outcome.invalidated));
  if (!(outcome.repeated ? leases_.settle_all(index) : leases_.settle(index, outcome.invalidated))) {
    return leadership_lost();
  }
  if (call && call->resent) {
    const auto running = running_calls_.find({call->client, call->sequence});
    if (running != running_calls_.end()) running->second = reply_of(outcome.result).SerializeAsString();
  }
  return std::move(outcome.result);
}

void Member::deliver(uint64_t index, Outcome outcome) {
  ++commits_;
  const auto waiting = proposals_.extract(index);
  if (!outcome.invalidated.empty())
    leases_.changed(index, outcome.invalidated, waiting ? waiting.mapped()->changer : 0);
  if (!waiting) return;
  waiting.mapped()->outcome = std::move(outcome);
  waiting.mapped()->done.notify_all();
}

void Member::abandon_proposals() {
  for (const auto& [index, proposal] : std::exchange(proposals_, {})) {
    proposal->outcome = {leadership_lost()};
    proposal->done.notify_all();
  }
}

// Their handlers may be stuck on this disk, while a successor could serve them.
void Member::release_callers() {
  while (admitted_.linked()) {
    auto& admitted = admitted_.front<Admitted>();
    admitted.unlink();
    admitted.call->replied = true;
    server_.listener().put_reply(*admitted.call, leadership_lost());
  }
}

Result<void> Member::read(const std::function<Result<void>(View&)>& reader) {
  Semaphore::Held share = state_.share();
  if (!serving()) return not_here();
  const uint64_t term = serving_term_;
  const uint64_t index = applied();
  Batch view = state_.view();
  Result<void> result;
  if (!unless_damaged([&] { result = reader(view); })) return not_here();
  share = {};

  // If the lease holds now, or is renewed, then nobody else has led since the read began.
  changed_.wait_for([&] { return serving_term_ != term || leading(); });
  if (serving_term_ != term || !leases_.settle(index, view.observed)) return not_here();
  return result;
}

Result<void> Member::read_stale(const std::function<Result<void>(View&)>& reader) {
  const Semaphore::Held share = state_.share();
  Batch view = state_.view();
  Result<void> result;
  if (state_.blank() || !unless_damaged([&] { result = reader(view); })) return not_here();
  return result;
}

}  // namespace wick::replica
