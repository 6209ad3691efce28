#include "servers/process/sandbox/relayed_service.h"

#include <fmt/format.h>

#include <ctime>

namespace wick::process {
namespace {

constexpr size_t kMaxHandlers = 64;
// A call in line looks this often whether it, or the port, has been given up.
constexpr Duration kLookEvery = 250ms;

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
  wake_first();
}

void RelayedService::wake_first() {
  if (!line_.empty()) line_.front().notify_one();
}

// During any wait the call or its caller may have been given up, or the capability revoked.
Result<Duration> RelayedService::latest_start(Call& call) {
  if (!call.server->listener().is_awaited(call)) return fail(Code::busy);
  const Instant latest = WICK_TRY(host_.start_by(call));
  WICK_TRY(admit(call, 0));
  if (!host_.may_serve()) return fail(Code::busy);
  const Duration now = since_boot();
  return now + std::min(host_.lease_left(), latest - loop_.now());
}

Result<GatewayStream> RelayedService::take_handler(Call& call) {
  const auto place = line_.emplace(line_.end(), loop_);
  const Finally leave([&] {
    line_.erase(place);
    wake_first();
  });
  const auto has_turn = [&] { return place == line_.begin() && !idle_.empty(); };
  while (!place->wait_for(has_turn, loop_.now() + kLookEvery)) WICK_TRY(latest_start(call));
  GatewayStream handler = std::move(idle_.front());
  idle_.pop_front();
  return handler;
}

Result<Message> RelayedService::dispatch(Call& call) {
  WICK_TRY(admit(call, 0));
  GatewayStream handler = WICK_TRY(take_handler(call));
  ++at_work_;
  const Finally done([&] { --at_work_; });
  const std::string rights = rights_text(call.capability.rights);
  std::string words =
      fmt::format("request {} {} {}", call.object(), rights.empty() ? "-" : rights, call.operation);
  for (std::string_view sent = call.message.bulk.view();; words = "again", sent = {}) {
    // The job may be paused before it reads this, so it checks the lease itself, just before it starts.
    const Result<Duration> start_by = latest_start(call);
    if (!start_by) {
      release(std::move(handler));
      return fail(start_by.error());
    }
    if (!handler.write(fmt::format("{} {}", words, start_by->count()), sent)) return fail(Code::busy);

    const auto lost = fail(Code::outcome_unknown, "the service's process ended while it had the call");
    const Result<GatewayStream::Header> header = handler.read_header();
    if (!header) return lost;
    Result<std::string> payload = handler.read_payload(*header);
    if (!payload) return lost;
    const bool is_late = header->words.front() == "late";
    // Reading a large payload can take longer than any lease, so sending it again would be no cure.
    if (is_late && header->words.back() == "kept") continue;
    release(std::move(handler));
    if (header->words.front() == "ok") return Message{{}, Bytes(std::move(*payload))};
    if (is_late) return fail(Code::busy);
    return fail(Code::handler_failed, payload->substr(0, payload->find('\n')));
  }
}

}  // namespace wick::process
