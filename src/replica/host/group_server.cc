#include "replica/host/group_server.h"

#include "protocol/points.h"

namespace wick::replica {
namespace {

// Whether the reply is for the caller's kernel, which will try again, and not for the caller itself.
bool is_provisional(const Result<Message>& reply) {
  return !reply && (reply.error().code >= Code::busy || reply.error().code == Code::outcome_unknown);
}

}  // namespace

GroupServer::GroupServer(MemberContext& host, GroupId group, const GroupState& state, Tenure& tenure,
                         Proposals& proposals, Disputes& disputes)
    : loop_(host.loop),
      state_(state),
      tenure_(tenure),
      proposals_(proposals),
      disputes_(disputes),
      call_ended_(host.loop),
      server_(host.kernel, host.keys.group_key(group), std::bind_front(&GroupServer::serve, this)) {
  server_.listener().set_stamp(0);
}

Result<Message> GroupServer::serve(Call& call, const Server::Proceed& proceed) {
  WICK_TRY(tenure_.await_leading());
  WICK_TRY(disputes_.admit(call));
  if (std::string_view body = call.message.body; call.operation == kWitnessOperation && !body.empty()) {
    call.point = take_point(body);
    WICK_TRY(disputes_.admit(call));
  }
  Result<Message> reply = call.operation == kWitnessOperation ? Message() : serve_admitted(call, proceed);
  if (reply && tenure_.serving()) reply->point = disputes_.point_for(call);
  return reply;
}

Result<Message> GroupServer::serve_admitted(Call& call, const Server::Proceed& proceed) {
  Admitted admitted;
  admitted.call = &call;
  admitted_.push_back(admitted);
  if (call.id) {
    Result<Message> reply = serve_durable(call, proceed);
    const Result<void> finished = reply && finish_ ? finish_(call, reply->body) : Result<void>();
    return finished ? std::move(reply) : fail(Code::outcome_unknown, finished.error().message);
  }
  return call.reuse == Request::Reuse::wanted ? tenure_.warrants().serve(call, tenure_.term(), proceed)
                                              : proceed(call);
}

Result<Message> GroupServer::serve_durable(Call& call, const Server::Proceed& proceed) {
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
    ++loop_.counter("replica_calls_forgotten_total");
    return fail(Code::forgotten);
  }
  Result<Message> reply = fail(Code::busy);
  if (standing == ReplyTable::Standing::fresh) {
    if (state_.is_overdrawn(call.from.ip, tenure_.log_time())) {
      ++loop_.counter("replica_calls_overdrawn_total");
      return reply;
    }
    reply = proceed(call);
    if (!call.id->resent || is_provisional(reply)) return reply;
  }
  // Another copy of the call has run or may yet run, so the log decides the answer. It gives the stored
  // reply, or else stores this one.
  Command verdict;
  verdict.set_body(
      reply_of(reply ? Result<std::string>(reply->body) : fail(reply.error())).SerializeAsString());
  if (verdict.body() == running->second) return reply;
  std::string body = WICK_TRY(commit(std::move(verdict), {.answers = &call}));
  if (reply && reply->body == body) return reply;
  return Message{std::move(body)};
}

Result<std::string> GroupServer::commit(Command command, const CommitOptions& options) {
  const std::optional<CallId> call = options.answers != nullptr ? options.answers->id : std::nullopt;
  Outcome outcome = WICK_TRY(proposals_.propose(std::move(command), options));
  if (call && call->resent) {
    const auto running = running_calls_.find({call->client, call->sequence});
    if (running != running_calls_.end()) running->second = reply_of(outcome.result).SerializeAsString();
  }
  return std::move(outcome.result);
}

void GroupServer::raise_stamp(uint64_t index) {
  if (index > stamp_) server_.listener().set_stamp(stamp_ = index);
}

void GroupServer::release_callers() {
  while (admitted_.linked()) {
    auto& admitted = admitted_.front<Admitted>();
    admitted.unlink();
    admitted.call->replied = true;
    server_.listener().put_reply(*admitted.call, leadership_lost());
  }
}

}  // namespace wick::replica
