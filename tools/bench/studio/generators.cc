#include "tools/bench/studio/generators.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <functional>
#include <future>
#include <latch>
#include <thread>

#include "client/connect/channels.h"
#include "client/locate/cluster_map.h"
#include "wick/service.h"
#include "wick/threads.h"

namespace wick::bench {
namespace {

using Clock = std::chrono::steady_clock;

// What one system thread can generate without adding delays of its own.
constexpr double kCallsPerSecondPerThread = 8'000;
constexpr double kJobsPerMinutePerThread = 500;
constexpr size_t kCacheBytes = 4 << 20;

// Everyone starts together, once all have connected.
struct StartingLine {
  explicit StartingLine(size_t runners) : ready(static_cast<ptrdiff_t>(runners)) {}

  std::latch ready;
  std::atomic<bool> failed = false;
  std::promise<Clock::time_point> announce;
  std::shared_future<Clock::time_point> start = announce.get_future();
};

// A node that has been running has its channels open. Nothing that a job reads is touched.
Result<void> open_channels(const Client& client) {
  keep_channels_open(client.session);
  const GroupId groups = open_groups(*WICK_TRY(client.session.locator().map(client.deadline())));
  for (GroupId group = kRunGroup; group < groups; ++group) {
    const Port port = WICK_TRY(client.session.locator().group_port(group, client.deadline()));
    // The leader refuses this call, but the channel to it is open afterwards.
    std::ignore = object::info(client.session.kernel(), {port}, client.deadline());
  }
  return {};
}

using Load = std::function<Measurements(const Share&)>;

Result<Measurements> run_share(std::span<const ClientSettings> nodes, Duration timeout, Share share,
                               StartingLine& line, const Load& load) {
  const std::unique_ptr<LinuxLoop> loop = LinuxLoop::create();
  Result<Measurements> measured;
  loop->run([&] {
    std::vector<std::unique_ptr<Session>> sessions;
    std::vector<Client> clients;
    const auto connect = [&]() -> Result<void> {
      for (size_t node = share.index; node < nodes.size(); node += share.stride) {
        sessions.push_back(WICK_TRY(open_session(*loop, nodes[node], {.file_cache_bytes = kCacheBytes})));
        clients.push_back({*sessions.back(), nodes[node].login, timeout});
        share.names.push_back(nodes[node].node);
      }
      return parallel_for(*loop, clients.size(), 16,
                          [&](size_t index) { return open_channels(clients[index]); });
    };
    if (const Result<void> connected = connect(); !connected) {
      measured = fail(connected.error());
      line.failed = true;
    }
    line.ready.count_down();
    loop->offload([&] { line.start.wait(); });
    if (line.failed) return;
    share.clients = clients;
    share.start = loop->now() + (line.start.get() - Clock::now());
    measured = load(share);
  });
  return measured;
}

size_t threads_for(double rate, double rate_per_thread, size_t nodes) {
  return std::min(static_cast<size_t>(std::ceil(rate / rate_per_thread)), nodes);
}

template <typename T>
void append(std::vector<T>& all, const std::vector<T>& more) {
  all.insert(all.end(), more.begin(), more.end());
}

void add(Measurements& all, const Measurements& more) {
  append(all.jobs, more.jobs);
  append(all.calls, more.calls);
  append(all.longest_calls, more.longest_calls);
  auto& by_tenth = all.longest_call_by_tenth;
  by_tenth.resize(std::max(by_tenth.size(), more.longest_call_by_tenth.size()));
  for (size_t tenth = 0; tenth < more.longest_call_by_tenth.size(); ++tenth)
    by_tenth[tenth] = std::max(by_tenth[tenth], more.longest_call_by_tenth[tenth]);
  append(all.control, more.control);
  all.failed_jobs.add(more.failed_jobs);
  all.failed_calls.add(more.failed_calls);
  all.last_job_end = std::max(all.last_job_end, more.last_job_end);
  all.last_call_end = std::max(all.last_call_end, more.last_call_end);
  all.last_slow_call_end = std::max(all.last_slow_call_end, more.last_slow_call_end);
}

}  // namespace

Result<Clock::time_point> choose_start(const StudioOptions& options) {
  const Duration lead = kSaveAhead + 500ms;
  const Duration now = std::chrono::system_clock::now().time_since_epoch();
  const Duration wait = options.start_at == 0 ? lead : options.start_at * 1s - now;
  if (wait < lead) return fail(Code::timeout, "the inputs were not ready by --start-at; give a later time");
  options.tell(fmt::format("the load starts in {:.1f} s", wait / 1.0s));
  return Clock::now() + wait;
}

Result<Measurements> generate_load(const Senders& senders, const StudioOptions& options,
                                   const Workload& workload, const Stage& stage, const LocalCopy& local,
                                   LongTasks& long_tasks) {
  const size_t launchers =
      threads_for(options.jobs_per_minute, kJobsPerMinutePerThread, senders.workstations.size());
  size_t callers = threads_for(options.calls_per_second, kCallsPerSecondPerThread, senders.all.size());
  callers = std::min<size_t>(callers, std::max(1U, std::thread::hardware_concurrency() / 2));
  if (callers > 0 && options.threads > 0) callers = std::min<size_t>(options.threads, senders.all.size());

  const Load jobs = [&](const Share& share) { return launch_jobs(share, workload, stage, long_tasks); };
  const Load calls = [&](const Share& share) {
    const double part = static_cast<double>(share.clients.size()) / static_cast<double>(senders.all.size());
    return make_calls(share, options, options.calls_per_second * part, stage);
  };
  StartingLine line(launchers + callers);
  std::vector<std::future<Result<Measurements>>> shares;
  const auto start_threads = [&](size_t count, std::span<const ClientSettings> nodes, const Load& load) {
    for (size_t index = 0; index < count; ++index) {
      shares.push_back(std::async(std::launch::async, run_share, nodes, senders.timeout,
                                  Share{.index = index, .stride = count}, std::ref(line), std::cref(load)));
    }
  };
  start_threads(launchers, senders.workstations, jobs);
  start_threads(callers, senders.all, calls);
  line.ready.wait();
  const Result<Clock::time_point> chosen = choose_start(options);
  if (!chosen) line.failed = true;
  const auto start = chosen.value_or(Clock::now());
  const auto started_at = std::chrono::system_clock::now() + (start - Clock::now());
  line.announce.set_value(start);

  Measurements all = line.failed ? Measurements() : local.run_control(workload, options, start);
  all.started_at = started_at;
  for (auto& share : shares) add(all, WICK_TRY(share.get()));
  WICK_TRY(Result<Clock::time_point>(chosen));
  return all;
}

}  // namespace wick::bench
