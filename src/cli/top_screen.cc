// The headline and the figures come first; the pool, the jobs and the servers share the rows that are left.
// Each state has a shape as well as a colour.
#include "cli/top_screen.h"

#include <fmt/chrono.h>
#include <fmt/format.h>

#include <cmath>

#include "cli/output.h"
#include "client/connect/text.h"

namespace wick::cli {
namespace {

using proto::ProcessorStatus;
using watch::Figure;

// Parameters of the terminal's "select graphic rendition".
constexpr std::string_view kBold = "1";
constexpr std::string_view kFaint = "2";
constexpr std::string_view kRed = "1;31";
constexpr std::string_view kGreen = "32";
constexpr std::string_view kYellow = "33";
constexpr std::string_view kMagenta = "35";
constexpr std::string_view kCyan = "36";

struct Span {
  std::string text;
  std::string_view style = {};
};
using Line = std::vector<Span>;

std::string drawn(const Line& line, const Screen& screen) {
  std::string out;
  size_t width = 0;
  for (const Span& span : line) {
    std::string fitting;
    for (const char byte : span.text) {
      const auto lead = static_cast<uint8_t>(byte);
      // From U+3000 on, most characters take two columns.
      if ((lead & 0xc0) != 0x80) width += lead >= 0xe3 ? 2 : 1;
      if (width <= screen.columns) fitting += byte;
    }
    out +=
        screen.colour && !span.style.empty() ? fmt::format("\x1b[{}m{}\x1b[m", span.style, fitting) : fitting;
  }
  return out;
}

std::string_view bar(double fraction) {
  constexpr std::array<std::string_view, 8> kBars = {"▁", "▂", "▃", "▄", "▅", "▆", "▇", "█"};
  return std::isnan(fraction) ? " " : kBars.at(std::lround(std::clamp(fraction, 0.0, 1.0) * 7));
}

std::string number(double value, int decimals = 0) {
  return std::isnan(value) ? "-" : fmt::format("{:.{}f}", value, decimals);
}

Line headline(const watch::Sample& sample) {
  const std::vector<std::string> troubles = sample.troubles();
  const std::time_t now = Duration(sample.time) / 1s;
  return {{"wick top", kBold},
          {fmt::format("  {:%H:%M:%S}  ", fmt::localtime(now)), kFaint},
          troubles.empty() ? Span{"All is well", kGreen}
                           : Span{printable(fmt::format("{}", fmt::join(troubles, "; "))), kRed}};
}

std::vector<Line> figure_lines(const watch::Sample& sample, const watch::History& history) {
  constexpr int64_t kSteps = 20;
  const auto points = history.last(kSteps * 3s, kSteps);
  const auto line = [&](std::string_view title, Figure figure, std::string text) -> Line {
    double top = std::numeric_limits<double>::min();
    for (const auto& point : points) top = std::fmax(top, point.figures[figure]);
    std::string plot;
    for (const auto& point : points) plot += bar(point.figures[figure] / top);
    return {{fmt::format("{:<9}", title), kFaint},
            {fmt::format("{:>{}}  ", plot, kSteps + 1), kCyan},
            {std::move(text)}};
  };
  const watch::Figures& now = sample.figures;
  const auto size = [&](Figure figure) {
    return std::isnan(now[figure]) ? "-" : size_text(static_cast<uint64_t>(now[figure]));
  };
  return {line("Calls", Figure::calls, number(now[Figure::calls]) + "/s"),
          line("Latency", Figure::latency_99th,
               fmt::format("median {} ms, 99% under {} ms", number(now[Figure::latency_median] * 1000, 2),
                           number(now[Figure::latency_99th] * 1000, 2))),
          line("Resent", Figure::retransmissions, number(now[Figure::retransmissions], 1) + " packets/s"),
          line("Disk", Figure::disk_free,
               fmt::format("{} free; {} files short of copies", size(Figure::disk_free),
                           number(now[Figure::short_of_copies])))};
}

// One mark for some processors: the worst state among them, or else their load.
Span mark(const auto& processors, size_t first, size_t count) {
  std::array<bool, ProcessorStatus::State_ARRAYSIZE> seen{};
  double running = 0;
  double slots = 0;
  for (size_t index = first; index < std::min<size_t>(first + count, processors.size()); ++index) {
    const ProcessorStatus& processor = processors[static_cast<int>(index)];
    if (ProcessorStatus::State_IsValid(processor.state())) seen.at(processor.state()) = true;
    running += processor.running();
    slots += processor.slots();
  }
  if (seen[ProcessorStatus::DOWN]) return {"X", kRed};
  if (seen[ProcessorStatus::SILENT]) return {"?", kYellow};
  if (seen[ProcessorStatus::SET_ASIDE]) return {"!", kYellow};
  if (seen[ProcessorStatus::DRAINING]) return {"d", kMagenta};
  return running == 0 ? Span{"·", kFaint} : Span{std::string(bar(running / slots)), kCyan};
}

std::vector<Line> pool_lines(const watch::Sample& sample, const Screen& screen) {
  const auto& processors = sample.pool.processors();
  const size_t count = processors.size();
  const size_t room = screen.columns * std::max<size_t>(screen.rows / 4, 1);
  const size_t each = std::max<size_t>((count + room - 1) / room, 1);
  std::vector<Line> lines = {{{"POOL", kBold},
                              {fmt::format("  {} processors, {} of {} slots busy", count,
                                           number(sample.figures[Figure::running]), sample.slots())},
                              {each > 1 ? fmt::format("  ({} to a mark)", each) : "", kFaint}}};
  for (size_t index = 0; index * each < count; ++index) {
    if (index % screen.columns == 0) lines.emplace_back();
    lines.back().push_back(mark(processors, index * each, each));
  }
  return lines;
}

Line job_line(const watch::Sample& sample, const proto::JobStatus& job) {
  constexpr uint64_t kBarWidth = 16;
  const auto in = [&](proto::Progress state) -> uint64_t { return watch::tasks_in(job, state); };
  const uint64_t done = in(proto::SUCCEEDED) + in(proto::SKIPPED);
  const uint64_t bad = in(proto::FAILED) + in(proto::KILLED) + in(proto::CANCELLED);
  const std::string state = job.paused() && job.finished() == 0 ? "paused" : watch::state_name(job.state());
  Line line = {{fmt::format("{:>6} ", job.id()), kFaint},
               {fmt::format("{:<10}", state), job.state() == proto::FAILED ? kRed : ""}};
  uint64_t tasks = 0;
  uint64_t filled = 0;
  for (const auto& [more, shape, style] : {std::tuple(done, "━", kGreen),
                                           {bad, "x", kRed},
                                           {in(proto::RUNNING), "╍", kCyan},
                                           {in(proto::WAITING), "·", kFaint}}) {
    Span& span = line.emplace_back("", style);
    for (tasks += more; filled < kBarWidth && filled * job.tasks() < tasks * kBarWidth; ++filled)
      span.text += shape;
  }
  const auto user = sample.users.find(job.account());
  line.push_back({fmt::format(" {:>11} {:>5} {:>5}  ", fmt::format("{}/{}", done, job.tasks()),
                              in(proto::RUNNING), in(proto::FAILED))});
  line.push_back({user == sample.users.end() ? "" : printable(user->second) + ' ', kFaint});
  line.push_back({printable(job.name())});
  line.push_back({job.why().empty() ? "" : "  " + printable(job.why()), kFaint});
  return line;
}

Line server_line(const watch::Server& server) {
  const std::string_view state = watch::state_name(server);
  return {{fmt::format("{:<10} ", printable(server.name))},
          {fmt::format("{:<9}", state), state == "up" ? kGreen : kRed},
          {fmt::format("{:>8} {:>11} {:>6}  ", number(server.calls),
                       server.disk.total > 0 ? size_text(server.disk.free) : "-", server.leads.size())},
          {printable(server.waiting_for), kFaint}};
}

void append(std::vector<Line>& lines, std::vector<Line> section, size_t room) {
  if (room < 3) return;
  if (section.size() >= room) {
    const size_t left_out = section.size() - (room - 2);
    section.resize(room - 2);
    section.push_back({{fmt::format("and {} more", left_out), kFaint}});
  }
  lines.emplace_back();
  lines.insert(lines.end(), section.begin(), section.end());
}

}  // namespace

std::vector<std::string> top_lines(const watch::Sample& sample, const watch::History& history,
                                   Screen screen) {
  std::vector<Line> lines = {headline(sample)};
  const auto room = [&] { return screen.rows - lines.size(); };
  append(lines, figure_lines(sample, history), room());
  if (!sample.queue_error) append(lines, pool_lines(sample, screen), room());

  std::vector<Line> jobs = {
      {{fmt::format("{:<34}{:>11} {:>5} {:>5}  NAME", "JOBS", "DONE", "RUN", "FAIL"), kBold}}};
  for (const proto::JobStatus& job : sample.jobs) jobs.push_back(job_line(sample, job));
  std::vector<Line> servers = {
      {{fmt::format("{:<20}{:>8} {:>11} {:>6}", "SERVERS", "CALLS/S", "FREE", "LEADS"), kBold}}};
  // Servers in trouble are listed first, in case they do not all fit.
  for (const bool well : {false, true}) {
    for (const watch::Server& server : sample.servers) {
      if ((watch::state_name(server) == "up") == well) servers.push_back(server_line(server));
    }
  }
  append(lines, jobs, room() - std::min(servers.size() + 1, room() * 2 / 5));
  append(lines, servers, room());

  std::vector<std::string> text(lines.size());
  std::ranges::transform(lines, text.begin(), [&](const Line& line) { return drawn(line, screen); });
  return text;
}

}  // namespace wick::cli
