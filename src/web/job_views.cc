// A job's tasks, and the end of one attempt's log.
#include <fmt/format.h>

#include <deque>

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
    if (offset < from || offset > from + bytes.size()) *this = {offset, {}};
    bytes.replace(offset - from, piece.size(), piece);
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

// The last parts of a stream's log on the servers, as many as the tail needs.
struct LastParts {
  std::deque<proto::Log> logs;

  uint64_t size() const { return logs.empty() ? 0 : logs.back().size(); }

  void add(const proto::Log& log) {
    if (log.size() <= size()) return;
    logs.push_back(log);
    while (logs.front().size() + kTailSize <= size()) logs.pop_front();
  }

  Result<Tail> read(const Client& client) const {
    Tail tail;
    const uint64_t from = size() - std::min<uint64_t>(size(), kTailSize);
    for (const proto::Log& log : logs)
      WICK_TRY(read_log(client, log, from, std::bind_front(&Tail::take, &tail)));
    return tail;
  }
};

Result<std::array<Tail, 2>> read_tails(const Client& client, const Capability& job,
                                       const proto::Attempt& attempt, std::array<uint64_t, 2> from) {
  if (!attempt.has_ending() && !attempt.process().empty()) {
    std::array<Tail, 2> tails;
    const auto take = [&](Stream stream, uint64_t offset, std::string_view piece) {
      return tails.at(static_cast<size_t>(stream)).take(offset, piece);
    };
    WICK_TRY(read_output(client, WICK_TRY(process_of(client, attempt)), false, take, from));
    return tails;
  }
  LastParts out;
  LastParts err;
  const auto add = [&](const auto& both) -> Result<void> {
    out.add(both.out());
    err.add(both.err());
    return {};
  };
  if (!attempt.has_ending() || attempt.ending().cause() == proto::Ending::LOST)
    WICK_TRY(list_log_pieces(client, job, attempt, add));
  WICK_TRY(add(attempt.ending()));
  Tail of_out = WICK_TRY(out.read(client));
  return std::array{std::move(of_out), WICK_TRY(err.read(client))};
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
  const auto tails = read_tails(client, job, *shown, attempt == 0 ? std::array<uint64_t, 2>() : from);
  if (!tails) {
    view["unreadable"] = cli::printable(tails.error().message);
    return view;
  }
  view.update({{"out", (*tails)[0].view()}, {"err", (*tails)[1].view()}});
  return view;
}

}  // namespace wick::web
