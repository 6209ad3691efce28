// What is unknown is left out, never given as zero. Jobs are not labels, since they come and go.
#include "web/metrics.h"

#include <fmt/format.h>

#include <cmath>

#include "cli/output.h"
#include "watch/latency.h"

namespace wick::web {
namespace {

// Gathers each metric's lines under its heading, in whatever order they come.
class Exposition {
 public:
  void add(std::string_view name, std::string_view help, std::string_view labels, auto value,
           std::string_view part = {}) {
    std::string& text = families_[std::string(name)];
    const char* type = !part.empty() ? "histogram" : name.ends_with("_total") ? "counter" : "gauge";
    if (text.empty()) text = fmt::format("# HELP wick_{0} {1}\n# TYPE wick_{0} {2}\n", name, help, type);
    text += fmt::format("wick_{}{}{} {}\n", name, part, labels.empty() ? "" : fmt::format("{{{}}}", labels),
                        value);
  }

  std::string text() const {
    std::string all;
    for (const auto& [name, text] : families_) all += text;
    return all;
  }

 private:
  std::map<std::string, std::string> families_;
};

// What is printable needs the same escapes here as in JSON.
std::string label(std::string_view name, std::string_view value) {
  return fmt::format("{}={}", name, cli::json_text(cli::printable(value)));
}

bool is_metric_name(std::string_view name) {
  return name.find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789_") == std::string_view::npos;
}

void add_latency(Exposition& out, const std::string& node, const std::vector<watch::Bucket>& buckets) {
  constexpr std::string_view kName = "call_duration_seconds";
  constexpr std::string_view kHelp = "How long the calls that the server made took.";
  for (const watch::Bucket& bucket : buckets) {
    const std::string bound = std::isinf(bucket.under) ? "+Inf" : fmt::to_string(bucket.under);
    out.add(kName, kHelp, node + ',' + label("le", bound), bucket.calls, "_bucket");
  }
  if (!buckets.empty()) out.add(kName, kHelp, node, buckets.back().calls, "_count");
}

void add_disk(Exposition& out, const std::string& node, const proto::DiskState& disk) {
  const std::string labels = node + ',' + label("disk", disk.path());
  out.add("server_disk_up", "Whether the server can use the disk.", labels, int{disk.trouble().empty()});
  if (disk.total() == 0) return;
  out.add("server_disk_size_bytes", "The size of the disk.", labels, disk.total());
  out.add("server_disk_free_bytes", "The room left on the disk.", labels, disk.free());
  out.add("server_disk_stored_bytes", "The size of the volumes on the disk.", labels, disk.stored());
}

void add_server(Exposition& out, const watch::Server& server) {
  const std::string node = label("node", server.name);
  out.add("server_up", "Whether the server answers.", node, int{server.up});
  out.add("server_ready", "Whether the server does its whole job.", node,
          int{server.up && server.waiting_for.empty()});
  if (server.disk.total > 0) {
    out.add("disk_size_bytes", "The size of the server's disks.", node, server.disk.total);
    out.add("disk_free_bytes", "The room left on the server's disks.", node, server.disk.free);
  }
  for (const proto::DiskState& disk : server.disks) add_disk(out, node, disk);
  for (const auto& [name, value] : server.counters) {
    if (is_metric_name(name) && !watch::latency_bound(name))
      out.add(name, "A figure of the server's own.", node, value);
  }
  add_latency(out, node, watch::latency_buckets(server.counters));
}

void add_pool(Exposition& out, const proto::PoolStatus& pool) {
  using proto::ProcessorStatus;
  for (int number = 0; number < ProcessorStatus::State_ARRAYSIZE; ++number) {
    const auto state = static_cast<ProcessorStatus::State>(number);
    out.add("processors", "Processors in each state.", label("state", watch::state_name(state)),
            std::ranges::count(pool.processors(), state, &ProcessorStatus::state));
  }
  for (const ProcessorStatus& processor : pool.processors()) {
    const std::string node = label("node", processor.name());
    out.add("processor_up", "Whether the processor is given work.", node,
            int{processor.state() == ProcessorStatus::UP});
    out.add("processor_slots", "Tasks that the processor may run at once.", node, processor.slots());
    out.add("processor_running_tasks", "Tasks that the processor is running.", node, processor.running());
    out.add("processor_succeeded_total", "Attempts that succeeded there.", node, processor.succeeded());
    out.add("processor_failed_total", "Attempts that failed there.", node, processor.failed());
  }
  out.add("unfinished_jobs", "Jobs that are waiting or running.", {}, pool.unfinished_jobs());
}

}  // namespace

std::string metrics_text(const watch::Sample& sample) {
  Exposition out;
  out.add("sample_timestamp_seconds", "When these figures were taken.", {}, Duration(sample.time) / 1s);
  for (const watch::Server& server : sample.servers) add_server(out, server);
  for (const Survey::Group& group : sample.groups)
    out.add("group_has_leader", "Whether a server leads the group.", label("group", group.name),
            int{group.leader.has_value()});
  if (const double files = sample.figures[watch::Figure::short_of_copies]; !std::isnan(files))
    out.add("files_short_of_copies", "Files that lack a second good copy.", {}, files);
  if (const std::optional<uint64_t> files = sample.files_short_of_third_copy)
    out.add("files_short_of_third_copy", "Files that could not bear two failures.", {}, *files);
  out.add("queue_up", "Whether the run service answers.", {}, int{!sample.queue_error});
  if (sample.queue_error) return out.text();
  add_pool(out, sample.pool);
  out.add("failed_jobs", "Jobs that have failed in the last 24 hours, up to 50.", {}, sample.failed_jobs());
  return out.text();
}

}  // namespace wick::web
