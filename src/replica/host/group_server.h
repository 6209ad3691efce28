// Serves a group's port. It admits calls only while this member leads, and gives every copy of a durable call
// the same reply.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <utility>

#include "replica/host/disputes.h"

namespace wick::replica {

class GroupServer {
 public:
  GroupServer(MemberContext& host, GroupId group, const GroupState& state, Tenure& tenure,
              Proposals& proposals, Disputes& disputes);

  void add(Service& service) { server_.add(service); }
  void set_gate(Server::Wrapper gate) { server_.set_gate(std::move(gate)); }
  void set_finisher(Group::Finisher finish) { finish_ = std::move(finish); }
  void stop() { server_.stop(); }

  // As `Group::commit`.
  Result<std::string> commit(Command command, const CommitOptions& options);
  // The port's stamp is the highest log index that is known to have been applied anywhere.
  void raise_stamp(uint64_t index);
  // The group may have gone back, to before that index.
  void reset_stamp(uint64_t index) { server_.listener().set_stamp(stamp_ = index); }
  // Sends the calls in progress elsewhere. Their handlers may be stuck on this disk, while a successor could
  // serve them.
  void release_callers();

 private:
  using CallName = std::pair<decltype(CallId::client), uint64_t>;

  struct Admitted : detail::Link {
    Call* call = nullptr;
  };

  Result<Message> serve(Call& call, const Server::Proceed& proceed);
  Result<Message> serve_admitted(Call& call, const Server::Proceed& proceed);
  Result<Message> serve_durable(Call& call, const Server::Proceed& proceed);

  Loop& loop_;
  const GroupState& state_;
  Tenure& tenure_;
  Proposals& proposals_;
  Disputes& disputes_;
  Group::Finisher finish_;
  uint64_t stamp_ = 0;
  detail::Link admitted_;
  // The durable calls in progress, each with what a resent copy has committed.
  std::map<CallName, std::optional<std::string>> running_calls_;
  Signal call_ended_;
  Server server_;  // It is last, because its threads use the rest as they unwind.
};

}  // namespace wick::replica
