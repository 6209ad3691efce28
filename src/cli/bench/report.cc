#include "cli/bench/report.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <map>

#include "cli/bench/times.h"

namespace wick::bench {
namespace {

using cli::Json;

constexpr size_t kSlowestShown = 10;

double milliseconds(Duration time) { return std::round(time / 1.0us) / 1000; }

// Unlike percentiles, these add up over machines. Rounding up means that the sum never flatters.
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
Json job_spread(const std::vector<JobSample>& jobs, Time time, Wanted wanted) {
  std::vector<Duration> times;
  for (const JobSample& job : jobs) {
    if (wanted(job)) times.push_back(std::invoke(time, job));
  }
  return spread(times);
}

// Work that ended after the run did stretches the time that it is counted over.
Json rate(double offered, size_t done, const Failures& failures, Duration span, Duration unit) {
  const double achieved =
      static_cast<double>(done) * static_cast<double>(unit.count()) / static_cast<double>(span.count());
  return {{"offered", offered}, {"achieved", std::round(achieved * 10) / 10}, {"failed", failures.count}};
}

Json slowest(std::vector<JobSample> jobs, const Workload& workload) {
  std::ranges::sort(jobs, std::greater(), &JobSample::overhead);
  jobs.resize(std::min(jobs.size(), kSlowestShown));
  Json list = Json::array();
  for (const JobSample& job : jobs) {
    const PlannedJob& plan = workload.jobs[job.number];
    list.push_back({{"output", plan.output},
                    {"node", job.node},
                    {"at", milliseconds(plan.at)},
                    {"overhead", milliseconds(job.overhead)},
                    {"local", milliseconds(plan.local_time)},
                    {"late", milliseconds(job.late)},
                    {"submit", milliseconds(job.submit)},
                    {"wait", milliseconds(job.wait)},
                    {"read", milliseconds(job.read)}});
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

std::string spread_line(std::string_view label, const Json& figures) {
  std::string line = fmt::format("{:<24}{:>9}", label, figures["count"].get<size_t>());
  for (const char* name : {"p50", "p99", "max"}) {
    line += fmt::format("{:>10}",
                        figures[name].is_null() ? "-" : fmt::format("{:.2f}", figures[name].get<double>()));
  }
  return line + "\n";
}

std::string rate_line(std::string_view label, const Json& figures) {
  return fmt::format("{}: {:.0f} achieved of {:.0f} offered; {} failed", label,
                     figures["achieved"].get<double>(), figures["offered"].get<double>(),
                     figures["failed"].get<uint64_t>());
}

}  // namespace

Json report(const StudioOptions& options, const Workload& workload, const Measurements& measured) {
  const auto& jobs = measured.jobs;
  const auto any = [](const JobSample&) { return true; };
  const auto render = [&](const JobSample& job) { return workload.jobs[job.number].render; };
  const auto local_time = [&](const JobSample& job) { return workload.jobs[job.number].local_time; };
  const size_t calls = measured.calls.size();
  return {
      {"seconds", options.duration / 1.0s},
      {"seed", options.seed},
      {"started_at", measured.started_at.time_since_epoch() / 1.0s},
      {"jobs_per_minute", rate(options.jobs_per_minute, jobs.size(), measured.failed_jobs,
                               std::max(options.duration, measured.last_job_end), 1min)},
      {"calls_per_second", rate(options.calls_per_second, calls, measured.failed_calls,
                                std::max(options.duration, measured.last_call_end), 1s)},
      {"overhead", job_spread(jobs, &JobSample::overhead, any)},
      {"compile_overhead", job_spread(jobs, &JobSample::overhead, std::not_fn(render))},
      {"render_overhead", job_spread(jobs, &JobSample::overhead, render)},
      {"control", spread(measured.control)},
      {"call_latency", spread(measured.calls)},
      {"local_time", job_spread(jobs, local_time, any)},
      {"steps",
       {{"late", job_spread(jobs, &JobSample::late, any)},
        {"submit", job_spread(jobs, &JobSample::submit, any)},
        {"wait", job_spread(jobs, &JobSample::wait, any)},
        {"read", job_spread(jobs, &JobSample::read, any)}}},
      {"slowest", slowest(jobs, workload)},
      {"slowest_callers", slowest_callers(measured.longest_calls)},
      {"failures", failures(measured)},
  };
}

std::string report_text(const Json& figures) {
  return fmt::format("{:<24}{:>9}{:>10}{:>10}{:>10}\n", "Milliseconds", "count", "p50", "p99", "max") +
         spread_line("Job overhead", figures["overhead"]) +
         spread_line("  compiles", figures["compile_overhead"]) +
         spread_line("  renders", figures["render_overhead"]) +
         spread_line("Control (run locally)", figures["control"]) +
         spread_line("Call latency", figures["call_latency"]) +
         spread_line("A job on a local disk", figures["local_time"]) + "\n" +
         rate_line("Jobs a minute", figures["jobs_per_minute"]) + "\n" +
         rate_line("Calls a second", figures["calls_per_second"]);
}

}  // namespace wick::bench
