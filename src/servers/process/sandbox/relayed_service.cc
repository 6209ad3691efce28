#include "servers/process/sandbox/relayed_service.h"

#include <fmt/format.h>

#include <ctime>

namespace wick::process {
namespace {

constexpr size_t kMaxHandlers = 64;
// Then the caller's kernel is told to try again.
constexpr Duration kPatienceForHandler = 1s;

// The clock that the job shares with the node.
Duration since_boot() {
  timespec time{};
  clock_gettime(CLOCK_BOOTTIME, &time);
  return time.tv_sec * 1s + time.tv_nsec * 1ns;
}

}  // namespace

Result<void> RelayedService::add_handler(GatewayStream& stream) {
  if (idle_.size() + at_work_ == kMaxHandlers)
    return fail(Code::no_space, fmt::format("a port can have {} handlers", kMaxHandlers));
  release(std::move(stream));
  return {};
}

void RelayedService::release(GatewayStream handler) {
  idle_.push_back(std::move(handler));
  freed_.notify_one();
}

Result<Message> RelayedService::dispatch(Call& call) {
  WICK_TRY(admit(call, 0));
  if (!freed_.wait_for([&] { return !idle_.empty(); }, loop_.now() + kPatienceForHandler))
    return fail(Code::busy);
  GatewayStream handler = std::move(idle_.front());
  idle_.pop_front();
  ++at_work_;
  const Finally done([&] { --at_work_; });
  // During the wait the call or its caller may have been given up, or the capability revoked.
  const Result<Instant> latest =
      call.server->listener().is_awaited(call) ? host_.start_by(call) : fail(Code::busy);
  if (const Result<void> admitted = latest ? admit(call, 0) : fail(latest.error()); !admitted) {
    release(std::move(handler));
    return fail(admitted.error());
  }

  // The job may be paused before it reads this, so it checks the lease itself, just before it starts.
  const Duration now = since_boot();
  const Duration start_by = now + std::min(host_.lease_left(), *latest - loop_.now());
  const std::string rights = rights_text(call.capability.rights);
  const std::string words = fmt::format("request {} {} {} {}", call.object(), rights.empty() ? "-" : rights,
                                        call.operation, start_by.count());
  if (!handler.write(words, call.message.bulk.view())) return fail(Code::busy);

  const auto lost = fail(Code::outcome_unknown, "the service's process ended while it had the call");
  const Result<GatewayStream::Header> header = handler.read_header();
  if (!header) return lost;
  Result<std::string> payload = handler.read_payload(*header);
  if (!payload) return lost;
  release(std::move(handler));
  if (header->words.front() == "ok") return Message{{}, Bytes(std::move(*payload))};
  if (header->words.front() == "late") return fail(Code::busy);
  return fail(Code::handler_failed, payload->substr(0, payload->find('\n')));
}

}  // namespace wick::process
