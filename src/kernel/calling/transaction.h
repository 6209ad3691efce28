// One call of `trans`, from its first copy to its outcome. All the kernel's retry policy is here.
//
// The invariant: a second copy is sent while an earlier one may have run only if the call is harmless,
// repeatable or durable, and a definite error is returned only if no copy that matters has run or still can.
#pragma once

#include <array>
#include <optional>

#include "kernel/calling/route.h"

namespace wick::kernel {

class Transaction {
 public:
  Transaction(Endpoint& endpoint, Route& route, const Capability& capability, Operation operation,
              const Message& request, const CallOptions& options);
  ~Transaction();

  // Blocks.
  Result<Message> run();

 private:
  using Outcome = std::optional<Result<Message>>;

  struct Copy {
    std::optional<Exchange> exchange;
    bool marked_resent = false;
    std::optional<Point> shown;
  };

  Instant stretch_deadline(Instant now);
  Instant advance(Instant now);
  Instant wait_in_line(Instant now);
  Instant watch_for_successor(Instant now);
  bool needs_another_copy(Instant now) const;
  bool goes_anywhere() const;
  bool may_send_again(const ClientChannel& earlier) const;
  bool is_fresh_enough(const ClientChannel& channel, Instant now) const;
  void send_copy(const std::shared_ptr<ClientChannel>& channel, Instant now);
  void abandon(Copy& copy);
  bool has_copies() const { return copies_[0].exchange || copies_[1].exchange; }

  Outcome judge(Copy& copy);
  bool is_hopeless(Instant now) const;
  Result<Message> give_up();
  void back_off();

  Endpoint& endpoint_;
  Route& route_;
  const Capability& capability_;
  Operation operation_;
  const Message& request_;
  const CallOptions& options_;
  Urgency urgency_;
  Instant started_;
  Instant deadline_;
  std::optional<Instant> answered_;
  Signal woken_;
  RouteWaiter waiter_{woken_};
  RouteWaiter place_in_line_{woken_};
  std::optional<CallId> id_;
  // Why a copy that is no longer awaited may have run. Never set for a harmless call.
  std::string refusal_;  // Why the port's own server will not take the call for now.
  std::string busy_with_;
  std::optional<Error> doubt_;
  unsigned backoffs_ = 0;
  Instant not_before_;
  // A copy stays with a silent server, which may only be slow, while a second tries the others.
  std::array<Copy, 2> copies_;
};

}  // namespace wick::kernel
