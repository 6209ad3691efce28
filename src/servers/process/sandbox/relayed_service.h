// A port that the node serves for a job. The node holds the port's lease and checks each capability, and
// passes the call to one of the job's handlers, each of which waits on a connection of its own.
#pragma once

#include <deque>
#include <list>

#include "client/service/gateway_stream.h"
#include "wick/user_service.h"

namespace wick::process {

class RelayedService final : public Service {
 public:
  RelayedService(Loop& loop, UserService& host) : Service(host.mint()), loop_(loop), host_(host) {}

  uint16_t number() const override { return 0; }
  // Takes the stream, unless it fails.
  Result<void> add_handler(GatewayStream& stream);

 private:
  Result<Message> dispatch(Call& call) override;
  // By the clock that the job shares with the node.
  Result<Duration> latest_start(Call& call);
  Result<GatewayStream> take_handler(Call& call);
  void release(GatewayStream handler);
  void wake_first();

  Loop& loop_;
  UserService& host_;
  std::deque<GatewayStream> idle_;
  size_t at_work_ = 0;
  std::list<Signal> line_;  // Calls take handlers in order of arrival.
};

}  // namespace wick::process
