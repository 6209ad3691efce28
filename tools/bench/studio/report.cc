#include "tools/bench/studio/report.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <functional>
#include <map>
#include <set>

#include "protocol/cluster.h"
#include "tools/bench/studio/kinds.h"
#include "tools/bench/times.h"

namespace wick::bench {
namespace {

using cli::Json;

constexpr size_t kSlowestShown = 30;
constexpr std::pair<const char*, Landing> kLandings[] = {
    {"warm", Landing::warm}, {"cold", Landing::cold}, {"first", Landing::first_of_kind}};
constexpr std::pair<const char*, Duration JobSample::*> kSteps[] = {
    {"late", &JobSample::late}, {"queue", &JobSample::queue},   {"start", &JobSample::start},
    {"run", &JobSample::run},   {"settle", &JobSample::settle}, {"read", &JobSample::read}};

double milliseconds(Duration time) { return std::round(time / 1.0us) / 1000; }

// Unlike percentiles, these counts can be added up over machines. Times are rounded up, so the sum never
// looks better than it was.
Json counts_by_microseconds(const std::vector<Duration>& times) {
  std::map<int64_t, size_t> counts;
  for (const Duration time : times) {
    const double exact = time / 1.0us;
    const double step = std::pow(10, std::floor(std::log10(std::max(std::abs(exact), 10.0))) - 1);
    ++counts[std::llround(std::ceil(exact / step) * step)];
  }
  Json listed = Json::object();
  for (const auto& [time, count] : counts) listed[std::to_string(time)] = count;
  return listed;
}

Json spread(const std::vector<Duration>& times) {
  const cli::SortedTimes sorted({&times, 1});
  Json figures = {{"count", times.size()}};
  for (const auto& [name, percent] : {std::pair{"p50", 50U}, {"p90", 90U}, {"p99", 99U}, {"max", 100U}}) {
    figures[name] = times.empty() ? Json() : Json(std::round(sorted.percentile_ms(percent) * 1000) / 1000);
  }
  figures["counts_by_us"] = counts_by_microseconds(times);
  return figures;
}

template <typename Time, typename Wanted>
Json job_spread(const std::vector<JobSample>& jobs, Time time, const Wanted& wanted) {
  std::vector<Duration> times;
  for (const JobSample& job : jobs) {
    if (wanted(job)) times.push_back(std::invoke(time, job));
  }
  return spread(times);
}

// The same figures are given for all the jobs, for each kind, and for the cold, warm and first ones.
Json group(const Measurements& measured, const std::function<bool(const JobSample&)>& wanted) {
  const auto& jobs = measured.jobs;
  std::set<const PlannedJob*> members;
  for (const JobSample& sample : jobs) {
    if (wanted(sample)) members.insert(sample.job);
  }
  const auto overhead_if = [&](Landing landing) {
    return job_spread(jobs, &JobSample::overhead,
                      [&](const JobSample& sample) { return wanted(sample) && sample.landing == landing; });
  };
  Json figures = {
      {"overhead", job_spread(jobs, &JobSample::overhead, wanted)},
      {"cold_overhead", overhead_if(Landing::cold)},
      {"warm_overhead", overhead_if(Landing::warm)},
      {"control", job_spread(measured.control, &JobSample::overhead,
                             [&](const JobSample& sample) { return members.contains(sample.job); })},
      {"local_time",
       job_spread(jobs, [](const JobSample& sample) { return sample.job->local_time; }, wanted)}};
  for (const auto& [name, step] : kSteps) figures["steps"][name] = job_spread(jobs, step, wanted);
  return figures;
}

size_t processors_used(const std::vector<JobSample>& jobs) {
  std::set<std::string_view> nodes;
  for (const JobSample& sample : jobs) nodes.insert(sample.node);
  nodes.erase("");
  return nodes.size();
}

// Work that ended after the run did stretches the time that it is counted over.
Json rate(double offered, size_t done, const Failures& failures, Duration span, Duration unit) {
  const double achieved =
      static_cast<double>(done) * static_cast<double>(unit.count()) / static_cast<double>(span.count());
  return {{"offered", offered}, {"achieved", std::round(achieved * 10) / 10}, {"failed", failures.count}};
}

Json slowest(std::vector<JobSample> jobs) {
  std::ranges::sort(jobs, std::greater(), &JobSample::overhead);
  jobs.resize(std::min(jobs.size(), kSlowestShown));
  Json list = Json::array();
  for (const JobSample& job : jobs) {
    const PlannedJob& plan = *job.job;
    list.push_back({{"kind", plan.kind->name},
                    {"output", plan.show + "/" + plan.outputs[0]},
                    {"id", sequence_of(job.capability.object)},
                    {"node", job.node},
                    {"cold", job.landing == Landing::cold},
                    {"first_of_kind", plan.first_of_kind},
                    {"at", milliseconds(plan.at)},
                    {"overhead", milliseconds(job.overhead)},
                    {"local", milliseconds(plan.local_time)}});
    for (const auto& [name, step] : kSteps) list.back()[name] = milliseconds(job.*step);
  }
  return list;
}

Json slowest_callers(std::vector<SlowCall> calls) {
  std::ranges::sort(calls, std::greater(), &SlowCall::took);
  calls.resize(std::min(calls.size(), kSlowestShown));
  Json list = Json::array();
  for (const SlowCall& call : calls)
    list.push_back({{"node", call.node}, {"at", milliseconds(call.at)}, {"took", milliseconds(call.took)}});
  return list;
}

Json failures(const Measurements& measured) {
  Json list = Json::array();
  for (const auto& [what, failed] :
       {std::pair{"job", &measured.failed_jobs}, {"call", &measured.failed_calls}}) {
    for (const auto& [key, row] : failed->rows) {
      list.push_back({{"what", what},
                      {"code", row.code},
                      {"message", row.message},
                      {"node", row.node},
                      {"at", milliseconds(row.at)},
                      {"until", milliseconds(row.until)},
                      {"count", row.count}});
    }
  }
  return list;
}

std::string number(const Json& figure) {
  if (figure.is_null()) return "-";
  const auto value = figure.get<double>();
  return fmt::format("{:.{}f}", value, std::abs(value) < 100 ? 1 : 0);
}

constexpr std::string_view kRow = "{:<10}{:>5}{:>6}{:>6}{:>6}{:>6}{:>6} |{:>5}{:>6}{:>6}{:>6}{:>7}{:>6}\n";

std::string group_line(std::string_view label, const Json& figures) {
  const auto median = [&](const Json& spread) { return number(spread["p50"]); };
  const Json& overhead = figures["overhead"];
  const Json& steps = figures["steps"];
  if (overhead["count"] == 0) return {};
  return fmt::format(kRow, label, overhead["count"].get<size_t>(), median(figures["local_time"]),
                     median(overhead), number(overhead["p99"]), median(figures["cold_overhead"]),
                     median(figures["warm_overhead"]), median(steps["late"]), median(steps["queue"]),
                     median(steps["start"]), median(steps["run"]), median(steps["settle"]),
                     median(steps["read"]));
}

std::string spread_text(const Json& figures) {
  return fmt::format("p50 {}, p99 {}, max {} ms", number(figures["p50"]), number(figures["p99"]),
                     number(figures["max"]));
}

std::string rate_line(std::string_view label, const Json& figures) {
  return fmt::format("{}: {:.0f} achieved of {:.0f} offered; {} failed", label,
                     figures["achieved"].get<double>(), figures["offered"].get<double>(),
                     figures["failed"].get<uint64_t>());
}

}  // namespace

Json report(const StudioOptions& options, const Measurements& measured) {
  Json figures = {
      {"seconds", options.duration / 1.0s},
      {"seed", options.seed},
      {"started_at", measured.started_at.time_since_epoch() / 1.0s},
      {"jobs_per_minute", rate(options.jobs_per_minute, measured.jobs.size(), measured.failed_jobs,
                               std::max(options.duration, measured.last_job_end), 1min)},
      {"calls_per_second", rate(options.calls_per_second, measured.calls.size(), measured.failed_calls,
                                std::max(options.duration, measured.last_call_end), 1s)},
      {"processors_used", processors_used(measured.jobs)},
      {"call_latency", spread(measured.calls)},
      {"last_slow_call_end", milliseconds(measured.last_slow_call_end)},
      {"slowest", slowest(measured.jobs)},
      {"slowest_callers", slowest_callers(measured.longest_calls)},
      {"failures", failures(measured)},
  };
  for (const Duration longest : measured.longest_call_by_tenth)
    figures["longest_call_by_tenth"].push_back(std::round(milliseconds(longest)));
  figures.update(group(measured, [](const JobSample&) { return true; }));
  for (const Kind* kind : options.kinds)
    figures["kinds"][kind->name] =
        group(measured, [&](const JobSample& sample) { return sample.job->kind == kind; });
  for (const auto& [name, landing] : kLandings)
    figures[name] = group(measured, [&](const JobSample& sample) { return sample.landing == landing; });
  return figures;
}

std::string report_text(const Json& figures) {
  std::string text =
      fmt::format("{:<22}{:<24}| {}\n", "Milliseconds", "Overhead; then its p50", "Its steps, at p50") +
      fmt::format(kRow, "", "jobs", "local", "p50", "p99", "cold", "warm", "late", "queue", "start", "run",
                  "settle", "read");
  for (const auto& [name, kind] : figures["kinds"].items()) text += group_line(name, kind);
  text += "\n";
  for (const auto& [name, landing] : kLandings) text += group_line(name, figures[name]);
  text += group_line("all", figures) + "\n";
  if (figures.contains("processors")) {
    text += fmt::format("Processors: {} used of {}, with {} held by long tasks\nNetwork: {}\n",
                        figures["processors_used"].get<size_t>(), figures["processors"].get<size_t>(),
                        figures["processors_held"].get<size_t>(), figures["network"].get<std::string>());
  }
  return text + rate_line("Jobs a minute", figures["jobs_per_minute"]) + "\n" +
         rate_line("Calls a second", figures["calls_per_second"]) +
         fmt::format("\nCall latency: {}\nControl (run locally): {}\nJob overhead: {}",
                     spread_text(figures["call_latency"]), spread_text(figures["control"]),
                     spread_text(figures["overhead"]));
}

}  // namespace wick::bench
