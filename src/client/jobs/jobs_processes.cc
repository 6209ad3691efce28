// Processes and segments: the run service says where a processor is, and the rest goes straight to it.
#include <algorithm>

#include "client/jobs/jobs_calls.h"
#include "client/jobs/stops.h"
#include "client/names/path_checks.h"
#include "protocol/descriptor.h"
#include "protocol/locate.wick.h"
#include "protocol/process.wick.h"
#include "wick/names.h"
#include "wick/processes.h"

namespace wick {
namespace {

constexpr uint64_t kSegmentStep = 16 << 20;
constexpr Duration kLongestPoll = 2s;
constexpr Duration kPauseBetweenLooks = 100ms;
// Together with the longest poll, this still lets a lost processor be reported within 15 s.
constexpr Duration kSilenceMeansLoss = 10s;

proto::ProcessStub server(const Client& client) { return proto::ProcessStub(client.session.kernel()); }

proto::SegmentRange range(uint64_t offset, uint64_t size) {
  proto::SegmentRange range;
  range.set_offset(offset);
  range.set_size(size);
  return range;
}

// A processor has a new port after each start.
Result<bool> has_gone(const Client& client, const Port& port, Instant deadline) {
  proto::PortQuery query;
  query.set_port(port.wire());
  const auto found =
      proto::LocateStub(client.session.kernel()).look_up(client.login.run_pass, query, {deadline});
  if (!found && found.error().code != Code::not_found) return fail(found.error());
  return !found;
}

Result<void> set_paused(const Client& client, const Capability& process, bool paused) {
  const Via via{client.deadline()};
  const proto::Turn turn = WICK_TRY(server(client).take_turn(process, {}, via));
  const auto done =
      paused ? server(client).pause(process, turn, via) : server(client).resume(process, turn, via);
  // Whatever became of the last copy, an earlier one may have taken effect.
  if (!done) return fail(Code::outcome_unknown, done.error().message);
  return {};
}

// A processor that has just died is still listed, and comes back with another port.
Result<Capability> find_running(const Client& client, const std::function<Result<Capability>()>& find,
                                Instant deadline) {
  for (Loop& loop = client.session.loop();; loop.sleep_for(kPauseBetweenLooks)) {
    const Capability found = WICK_TRY(find());
    const auto answer =
        object::info(client.session.kernel(), found, std::min(deadline, loop.now() + kLongestPoll));
    if (answer || !is_outage(answer.error())) return found;
    if (loop.now() + kPauseBetweenLooks >= deadline) return fail(answer.error());
  }
}

}  // namespace

Result<Capability> Processes::process_server(std::string_view processor) {
  proto::ProcessorName name;
  name.set_name(std::string(processor));
  Kernel& kernel = client_.session.kernel();
  const proto::ProcessorAccess access = WICK_TRY(
      proto::RunStub(kernel).find_processor(client_.login.run_pass, name, WICK_TRY(via_run_group(client_))));
  const Capability capability = WICK_TRY(Capability::from_wire(access.capability()));
  kernel.hint(capability.port, Address::unpack(access.address()));
  return capability;
}

Result<Capability> Processes::spawn(std::string_view processor, const Command& command,
                                    const std::map<std::string, Capability>& segments) {
  proto::NewProcess request;
  request.set_run_pass(client_.login.run_pass.wire());
  *request.mutable_process() = WICK_TRY(command.describe(client_.login));
  WICK_TRY(check_dots(client_, command.root.value_or(client_.login.root), command.cwd));
  WICK_TRY(check_descriptor(request.process()));
  for (const auto& [name, segment] : segments) {
    proto::SegmentMapping& mapping = *request.mutable_process()->add_segments();
    mapping.set_name(name);
    mapping.set_capability(segment.wire());
  }
  const Instant deadline = client_.deadline();
  const Capability spawner =
      WICK_TRY(find_running(client_, [&] { return process_server(processor); }, deadline));
  const auto made = server(client_).create_process(spawner, request, {deadline});
  if (made) return Capability::from_wire(made->capability());
  // The processor cannot tell a segment of its last start from another processor's.
  for (const auto& [name, segment] : segments) {
    if (made.error().code == Code::invalid && segment.port != spawner.port &&
        WICK_TRY(has_gone(client_, segment.port, deadline)))
      return fail(Code::not_found, "segment " + quoted_name(name) + " has gone with its processor's restart");
  }
  return fail(made.error());
}

Result<JobResult> Processes::wait(const Capability& process, Instant deadline) {
  Loop& loop = client_.session.loop();
  for (;;) {
    const Duration hold = std::clamp<Duration>(deadline - loop.now(), 0s, kLongestPoll);
    const Instant lost_at = loop.now() + hold + kSilenceMeansLoss;
    const Instant give_up = std::min(lost_at - 250ms, std::max(deadline, loop.now())) + 250ms;
    proto::Patience patience;
    patience.set_wait_ms(static_cast<uint32_t>(hold / 1ms));
    const StopWatcher watcher(loop);
    const Result<proto::ProcessState> state = server(client_).wait(process, patience, {give_up});
    if (!state) {
      if (is_outage(state.error()) && watcher.was_stopped()) continue;
      const Code code = state.error().code;
      if (loop.now() < lost_at && (code != Code::unavailable || loop.now() >= give_up))
        return fail(state.error());
      return fail(Code::outcome_unknown, "the process's processor has restarted or gone silent");
    }
    if (state->has_ending()) {
      JobResult result = JobResult::of(state->ending(), state->node());
      if (result.cause == proto::Ending::LOST) return fail(Code::outcome_unknown, result.reason);
      WICK_TRY(read_output(client_, process, false, [&](Stream stream, uint64_t, std::string_view bytes) {
        (stream == Stream::out ? result.out : result.err) += bytes;
        return Result<void>();
      }));
      return result;
    }
    if (loop.now() >= deadline)
      return fail(Code::timeout, "the process has not ended yet; wait for it again");
  }
}

Result<void> Processes::logs(const Capability& process, bool follow, const OutputSink& sink) {
  proto::Attempt only;
  only.set_number(1);
  return read_output(client_, process, follow, [&](Stream stream, uint64_t, std::string_view bytes) {
    return bytes.empty() ? Result<void>() : sink(only, stream, bytes);
  });
}

Result<void> Processes::signal(const Capability& process, int number) {
  proto::SignalNumber signal;
  signal.set_number(number);
  WICK_TRY(server(client_).signal(process, signal, {client_.deadline()}));
  return {};
}

Result<void> Processes::kill(const Capability& process) {
  const Instant deadline = client_.deadline();
  proto::Patience patience;
  patience.set_wait_ms(kLongestPoll / 1ms);
  for (bool told = false;; told = true) {
    const Result<proto::EndState> state = server(client_).terminate(process, patience, {deadline});
    // The processor forgets an attempt's process as soon as it has ended.
    if (state ? state->ended() : told && state.error().code == Code::not_found) return {};
    if (state) continue;
    if (!told || state.error().code == Code::outcome_unknown) return fail(state.error());
    return fail(Code::outcome_unknown, "the process is being killed, but has not been seen to end yet");
  }
}

Result<void> Processes::pause(const Capability& process) { return set_paused(client_, process, true); }

Result<void> Processes::resume(const Capability& process) { return set_paused(client_, process, false); }

Result<Capability> Processes::create_segment(std::string_view processor, uint64_t size) {
  proto::NewSegment request;
  request.set_run_pass(client_.login.run_pass.wire());
  request.set_size(size);
  const Instant deadline = client_.deadline();
  const Capability spawner =
      WICK_TRY(find_running(client_, [&] { return process_server(processor); }, deadline));
  return Capability::from_wire(
      WICK_TRY(server(client_).create_segment(spawner, request, {deadline})).capability());
}

Result<std::string> Processes::read(const Capability& segment, uint64_t offset, uint64_t size) {
  std::string bytes;
  Bytes piece;
  do {
    WICK_TRY(server(client_).read_segment(
        segment, range(offset + bytes.size(), std::min(size - bytes.size(), kSegmentStep)),
        {.deadline = client_.deadline(), .reply_bulk = &piece}));
    bytes += piece.view();
  } while (piece.size() == kSegmentStep && bytes.size() < size);
  return bytes;
}

// The last piece goes first, so that a write past the end changes nothing.
Result<void> Processes::write(const Capability& segment, uint64_t offset, const Bytes& data) {
  if (offset > UINT64_MAX - data.size())
    return fail(Code::invalid, "the write is past the end of the segment");
  uint64_t end = data.size();
  do {
    const uint64_t start = end - std::min(end, kSegmentStep);
    const auto written = server(client_).write_segment(
        segment, range(offset + start, end - start),
        {.deadline = client_.deadline(), .bulk = data.slice(start, end - start)});
    if (!written && end == data.size()) return fail(written.error());
    if (!written) return fail(Code::outcome_unknown, "only part was written: " + written.error().message);
    end = start;
  } while (end > 0);
  return {};
}

}  // namespace wick
