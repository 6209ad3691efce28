#include "platform/linux/turn_helper.h"

#include <fcntl.h>
#include <sys/socket.h>
#include <sys/stat.h>

#include <atomic>
#include <latch>
#include <memory>

#include "platform/linux/helper_thread.h"

namespace wick {
namespace {

struct Helper {
  int socket;
  std::function<void(const TurnOrder&)> carry_out;
  std::atomic<int> idle = 1;
  std::latch has_its_table{1};
};

// A call may wait for as long as another process's write lasts, so one thread is always left to listen.
void serve(const std::shared_ptr<Helper>& helper) {
  for (TurnOrder order; recv(helper->socket, &order, sizeof order, 0) == sizeof order;) {
    if (--helper->idle == 0 && start_helper_thread([helper] { serve(helper); })) ++helper->idle;
    helper->carry_out(order);
    ++helper->idle;
    send(helper->socket, &order, sizeof order, MSG_NOSIGNAL);
  }
}

}  // namespace

bool make_turn_call(const TurnOrder& order, int folder, const char* path) {
  const std::array<timespec, 2> times = {{{.tv_sec = order.token}, {.tv_nsec = UTIME_OMIT}}};
  return utimensat(folder, path, times.data(), 0) == 0;
}

Result<Descriptor> start_turn_helper(std::function<void(const TurnOrder&)> carry_out) {
  std::array<int, 2> ends = {};
  if (socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends.data()) != 0)
    return system_error("cannot make a socket");
  Descriptor ours(ends[0]);
  const Descriptor theirs(ends[1]);
  const auto helper = std::make_shared<Helper>(theirs.get(), std::move(carry_out));
  const auto first = [helper] {
    close_range(helper->socket + 1, ~0U, CLOSE_RANGE_UNSHARE);
    close_range(0, helper->socket - 1, 0);
    helper->has_its_table.count_down();
    serve(helper);
  };
  if (!start_helper_thread(first)) return fail(Code::io, "cannot start a thread");
  helper->has_its_table.wait();
  return ours;
}

}  // namespace wick
