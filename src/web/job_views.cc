// A job's tasks, and the end of one attempt's log.
#include <fmt/format.h>

#include "client/jobs/jobs_calls.h"
#include "web/views.h"

namespace wick::web {
namespace {

constexpr size_t kTailSize = 16 << 10;

// The last bytes of a stream that arrives in pieces.
struct Tail {
  uint64_t from = 0;
  std::string bytes;

  Result<void> take(uint64_t offset, std::string_view piece) {
    if (offset != from + bytes.size()) *this = {offset, {}};
    bytes += piece;
    const size_t extra = bytes.size() - std::min(bytes.size(), kTailSize);
    bytes.erase(0, extra);
    from += extra;
    return {};
  }

  // Starts with a whole line, unless that would leave little.
  Json view() const {
    const size_t line_end = bytes.find('\n');
    const size_t start = from > 0 && line_end < kTailSize / 2 ? line_end + 1 : 0;
    return {{"from", from}, {"text", printable_lines(std::string_view(bytes).substr(start))}};
  }
};

Result<std::array<Tail, 2>> read_tails(const Client& client, const proto::Attempt& attempt,
                                       std::array<uint64_t, 2> from) {
  std::array<Tail, 2> tails;
  if (attempt.has_ending()) {
    for (const size_t stream : {0, 1}) {
      const proto::Log& log = stream == 0 ? attempt.ending().out() : attempt.ending().err();
      WICK_TRY(read_log(client, log, log.size() - std::min<uint64_t>(log.size(), kTailSize),
                        std::bind_front(&Tail::take, &tails.at(stream))));
    }
  } else if (!attempt.process().empty()) {
    const auto take = [&](Stream stream, uint64_t offset, std::string_view piece) {
      return tails.at(static_cast<size_t>(stream)).take(offset, piece);
    };
    WICK_TRY(read_output(client, WICK_TRY(process_of(client, attempt)), false, take, from));
  }
  return tails;
}

Json attempt_view(const proto::Attempt& attempt) {
  const proto::Ending& ending = attempt.ending();
  Json view = {{"number", attempt.number()},
               {"node", cli::printable(attempt.node())},
               {"placed", seconds(attempt.placed())}};
  if (!attempt.has_ending()) return view;
  view["ended"] = seconds(attempt.recorded());
  view["ending"] = ending.reason().empty() ? fmt::format("exit status {}", ending.status())
                                           : cli::printable(ending.reason());
  return view;
}

}  // namespace

Result<Json> job_view(const Client& client, uint64_t id) {
  Jobs jobs(client);
  const Capability job = WICK_TRY(jobs.find(id));
  // By column, since there may be 100,000. A state is one digit, the number of its `Progress`.
  std::string states;
  std::vector<int32_t> first;
  std::vector<int32_t> last;
  std::map<std::string, std::string> nodes;
  WICK_TRY(jobs.tasks(job, false, [&](const proto::TaskPage& page) -> Result<void> {
    for (const proto::TaskStatus& task : page.tasks()) {
      states += static_cast<char>('0' + task.state());
      first.push_back(task.first_frame());
      last.push_back(task.last_frame());
      if (!task.node().empty()) nodes[std::to_string(task.index())] = cli::printable(task.node());
    }
    return {};
  }));
  Json view = job_summary(WICK_TRY(jobs.status(job)), SIZE_MAX);
  view.update({{"states", states},
               {"first", first},
               {"last", last},
               {"nodes", Json::object_t(nodes.begin(), nodes.end())}});
  return view;
}

Result<Json> log_view(const Client& client, uint64_t id, uint64_t task, uint64_t attempt,
                      std::array<uint64_t, 2> from) {
  const Capability job = WICK_TRY(Jobs(client).find(id));
  proto::TaskRange range;
  range.set_first(static_cast<uint32_t>(std::min<uint64_t>(task, INT32_MAX)));
  range.set_limit(1);
  range.set_attempts(true);
  const auto page =
      WICK_TRY(proto::RunStub(client.session.kernel()).list_tasks(job, range, {client.deadline()}));
  if (page.tasks().empty()) return fail(Code::not_found, "the job has no such task");

  Json view = {{"attempts", Json::array()}};
  const proto::Attempt* shown = nullptr;
  for (const proto::Attempt& each : page.attempts()) {
    view["attempts"].push_back(attempt_view(each));
    if (attempt == 0 || each.number() == attempt) shown = &each;
  }
  if (shown == nullptr) return view;
  view["shown"] = shown->number();
  const auto tails = read_tails(client, *shown, attempt == 0 ? std::array<uint64_t, 2>() : from);
  if (!tails) {
    view["unreadable"] = cli::printable(tails.error().message);
    return view;
  }
  view.update({{"out", (*tails)[0].view()}, {"err", (*tails)[1].view()}});
  return view;
}

}  // namespace wick::web
