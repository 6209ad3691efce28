// A sample and the history of its figures, for the page. A figure that is unknown becomes null.
#include "web/views.h"

namespace wick::web {
namespace {

using cli::printable;

Json each(const auto& things, auto view) {
  Json list = Json::array();
  for (const auto& thing : things) list.push_back(view(thing));
  return list;
}

Json disk_view(const proto::DiskState& disk) {
  return {{"path", printable(disk.path())},
          {"state", state_name(disk)},
          {"trouble", printable(disk.trouble())},
          {"used", {disk.total() - disk.free(), disk.total()}}};
}

Json server_view(const watch::Server& server) {
  return {{"name", printable(server.name)},
          {"state", watch::state_name(server)},
          {"address", server.address.text()},
          {"waiting_for", printable(server.waiting_for)},
          {"version", printable(server.version)},
          {"leads", server.leads},
          {"calls", server.calls},
          {"disk_total", server.disk.total},
          {"disk_free", server.disk.free},
          {"disks", each(server.disks, disk_view)}};
}

Json processor_view(const proto::ProcessorStatus& processor) {
  return {{"name", printable(processor.name())},
          {"state", watch::state_name(processor.state())},
          {"address", Address::unpack(processor.address()).text()},
          {"load", {processor.running(), processor.slots()}},
          {"cores", {processor.cores_reserved(), processor.cores()}},
          {"memory", {processor.memory_reserved(), processor.memory()}},
          {"gpus", {processor.gpus_reserved(), processor.gpus()}},
          {"succeeded", processor.succeeded()},
          {"failed", processor.failed()}};
}

Json workstation_view(const watch::Workstation& workstation) {
  return {{"name", printable(workstation.name)},
          {"state", workstation.up ? "up" : "down"},
          {"address", workstation.address.text()}};
}

}  // namespace

Json job_summary(const proto::JobStatus& job, size_t longest_text) {
  Json counts;
  for (int number = 0; number < proto::Progress_ARRAYSIZE; ++number) {
    const auto state = static_cast<proto::Progress>(number);
    counts[watch::state_name(state)] = watch::tasks_in(job, state);
  }
  return {{"id", job.id()},
          {"name", printable(job.name().substr(0, longest_text))},
          {"state", watch::state_name(job.state())},
          {"paused", job.paused()},
          {"why", printable(job.why().substr(0, longest_text))},
          {"has_frames", !job.frames().empty()},
          {"tasks", job.tasks()},
          {"counts", counts},
          {"submitted", seconds(job.submitted())},
          {"finished", seconds(job.finished())}};
}

Json state_view(const watch::Sample& sample, const std::vector<watch::History::Point>& history) {
  Json figures;
  Json plots = {{"time", each(history, [](const auto& point) { return seconds(point.time); })}};
  for (size_t index = 0; index < watch::kFigureNames.size(); ++index) {
    const char* name = watch::kFigureNames.at(index);
    figures[name] = sample.figures.values.at(index);
    plots[name] = each(history, [&](const auto& point) { return point.figures.values.at(index); });
  }
  const auto owned_job = [&](const proto::JobStatus& job) {
    Json summary = job_summary(job);
    if (sample.users.contains(job.account())) summary["user"] = printable(sample.users.at(job.account()));
    return summary;
  };
  return {{"time", seconds(sample.time)},
          {"troubles", each(sample.troubles(), printable)},
          {"figures", figures},
          {"history", plots},
          {"servers", each(sample.servers, server_view)},
          {"workstations", each(sample.workstations, workstation_view)},
          {"queue_answers", !sample.queue_error},
          {"processors", each(sample.pool.processors(), processor_view)},
          {"slots", sample.slots()},
          {"unfinished_jobs", sample.pool.unfinished_jobs()},
          {"jobs", each(sample.jobs, owned_job)}};
}

}  // namespace wick::web
