// The servers, the queue and this machine's folder are asked side by side, so that one that is slow does not
// hold up the others.
#include "watch/sampler.h"

#include <algorithm>
#include <cmath>

#include "client/connect/admin.h"
#include "client/locate/locator.h"
#include "node/local/node_process.h"
#include "watch/latency.h"
#include "wick/jobs.h"

namespace wick::watch {
namespace {

constexpr Duration kQueuePatience = 3s;
constexpr Duration kBetweenListings = 15s;
// The newest unfinished jobs are examined, and of those the ones that matter most are shown.
constexpr size_t kMostExamined = 1000;
constexpr size_t kMostUnfinished = 200;
constexpr size_t kMostRecent = 50;

// A counter that has fallen is of a server that has restarted.
Counters growth(const Counters& before, Counters now) {
  const auto earlier = [&](const std::string& name) { return before.contains(name) ? before.at(name) : 0; };
  const bool restarted = std::ranges::any_of(now, [&](const auto& counter) {
    return counter.first.ends_with("_total") && counter.second < earlier(counter.first);
  });
  if (restarted) return now;
  for (auto& [name, value] : now) value -= earlier(name);
  return now;
}

void add(double& sum, double more) { sum = std::isnan(sum) ? more : sum + more; }

}  // namespace

Sampler::Sampler(Folder folder, const Client& client, Observer observer)
    : folder_(std::move(folder)),
      client_{client.session, client.login, kQueuePatience},
      loop_(client.session.loop()),
      observer_(std::move(observer)) {}

Result<Sampler> Sampler::open(LinuxLoop& loop, const Folder& folder, const Client& client) {
  return Sampler(folder, client, WICK_TRY(Observer::open(loop, folder)));
}

Sample Sampler::take() {
  Sample sample;
  sample.time = std::chrono::system_clock::now().time_since_epoch() / 1ns;
  Threads beside(loop_);
  beside.spawn([&] {
    if (const Result<void> asked = ask_queue(sample); !asked) sample.queue_error = asked.error();
  });
  read_folder(sample);
  const Instant asked = loop_.now();
  ask_servers(sample);
  work_out_rates(sample, asked);
  beside.join();
  return sample;
}

void Sampler::read_folder(Sample& sample) {
  const bool list_again = loop_.now() >= next_listing_;
  if (list_again) next_listing_ = loop_.now() + kBetweenListings;
  loop_.offload([&] {
    if (list_again) local_nodes_ = list_nodes(folder_).value_or(std::vector<ListedNode>());
    for (const ListedNode& node : local_nodes_) {
      if (node.role != Role::workstation) continue;
      sample.workstations.push_back({node.name, node.address, node_pid(folder_, node.name).has_value()});
    }
  });
}

void Sampler::ask_servers(Sample& sample) {
  Survey survey;
  const auto map = client_.session.locator().map(loop_.now() + kUsualPatience);
  if (!map || !add_servers(survey, **map)) {
    for (const ListedNode& node : local_nodes_) {
      if (node.role == Role::server) survey.nodes.emplace_back(node);
    }
  }
  std::ranges::sort(survey.nodes, listed_before);

  const std::vector<ListedNode> servers(survey.nodes.begin(), survey.nodes.end());
  Threads beside(loop_);
  beside.spawn([&] { question_nodes(survey, observer_, kUsualPatience); });
  const auto answers = observer_.counters(servers, kUsualPatience);
  beside.join();

  sample.groups = std::move(survey.groups);
  sample.files_short_of_third_copy = survey.files_short_of_third_copy;
  if (survey.files_short_of_copies)
    sample.figures[Figure::short_of_copies] = static_cast<double>(*survey.files_short_of_copies);
  for (size_t index = 0; index < servers.size(); ++index) {
    Server& server = sample.servers.emplace_back(std::move(survey.nodes[index]));
    if (server.disk.total > 0) {
      add(sample.figures[Figure::disk_total], static_cast<double>(server.disk.total));
      add(sample.figures[Figure::disk_free], static_cast<double>(server.disk.free));
    }
    if (!answers[index]) continue;
    for (const auto& counter : answers[index]->counters()) server.counters[counter.name()] = counter.value();
  }
}

void Sampler::work_out_rates(Sample& sample, Instant now) {
  Counters all;
  for (Server& server : sample.servers) {
    if (server.counters.empty()) continue;
    const Reading before = std::exchange(readings_[server.name], {now, server.counters});
    if (before.counters.empty() || now <= before.when) continue;
    Counters grown = growth(before.counters, server.counters);
    const auto rate = [&](const char* name) {
      return static_cast<double>(grown[name]) / std::chrono::duration<double>(now - before.when).count();
    };
    server.calls = rate("kernel_requests_total");
    add(sample.figures[Figure::calls], server.calls);
    add(sample.figures[Figure::retransmissions], rate("kernel_retransmissions_total"));
    add(sample.figures[Figure::repeated_requests], rate("kernel_duplicate_requests_total"));
    for (const char* counter : {"file_bytes_restored_total", "file_third_copy_bytes_total"})
      add(sample.figures[Figure::bytes_recopied], rate(counter));
    for (const auto& [name, value] : grown) all[name] += value;
  }
  const std::vector<Bucket> buckets = latency_buckets(all);
  sample.figures[Figure::latency_median] = quantile(buckets, 0.5);
  sample.figures[Figure::latency_99th] = quantile(buckets, 0.99);
}

Result<void> Sampler::ask_queue(Sample& sample) {
  Jobs jobs(client_);
  const bool everyone = client_.login.admin_pass.has_value();
  proto::PoolStatus pool = WICK_TRY(jobs.pool());
  std::vector<proto::JobStatus> listed = WICK_TRY(jobs.list(kMostExamined, true, everyone));
  sample.stranded_jobs = std::ranges::count_if(listed, is_stranded);
  // If no processor is up, the jobs that were not examined are stranded too.
  if (std::ranges::count(pool.processors(), proto::ProcessorStatus::UP, &proto::ProcessorStatus::state) == 0)
    sample.stranded_jobs +=
        pool.unfinished_jobs() - std::min<uint64_t>(pool.unfinished_jobs(), listed.size());
  std::ranges::stable_sort(listed, std::greater(), [](const proto::JobStatus& job) {
    return std::tuple(tasks_in(job, proto::RUNNING) > 0, is_stranded(job), tasks_in(job, proto::FAILED) > 0);
  });
  listed.resize(std::min(listed.size(), kMostUnfinished));
  const auto show = [&](proto::JobStatus& job) {
    if (std::ranges::count(listed, job.id(), &proto::JobStatus::id) == 0) listed.push_back(std::move(job));
  };
  // A long job may fail behind any number of newer ones, and so may its tasks.
  proto::JobQuery troubled;
  troubled.set_unfinished(true);
  troubled.set_troubled(true);
  for (proto::JobStatus& job : WICK_TRY(jobs.list(kMostFailures, troubled, everyone))) show(job);
  proto::JobQuery failures;
  failures.set_latest_failures(true);
  for (proto::JobStatus& job : WICK_TRY(jobs.list(kMostFailures, failures, everyone))) {
    if (sample.has_just_failed(job)) show(job);
  }
  for (proto::JobStatus& job : WICK_TRY(jobs.list(kMostRecent, false, everyone))) show(job);
  std::ranges::sort(*pool.mutable_processors(), {}, [](const proto::ProcessorStatus& processor) {
    return std::pair(processor.name().size(), std::string_view(processor.name()));
  });
  sample.figures[Figure::running] = 0;
  for (const auto& processor : pool.processors()) sample.figures[Figure::running] += processor.running();
  sample.pool = std::move(pool);
  sample.jobs = std::move(listed);
  if (everyone) name_users(sample);
  return {};
}

// Accounts are listed only when a job's owner is new. One that has been removed stays nameless.
void Sampler::name_users(Sample& sample) {
  const auto is_known = [&](const proto::JobStatus& job) { return accounts_.contains(job.account()); };
  if (!std::ranges::all_of(sample.jobs, is_known)) {
    const auto accounts = Admin::of(client_)->accounts();
    if (!accounts) return;
    for (const proto::Account& account : *accounts) accounts_[account.number()] = account.name();
  }
  for (const proto::JobStatus& job : sample.jobs) sample.users[job.account()] = accounts_[job.account()];
}

}  // namespace wick::watch
