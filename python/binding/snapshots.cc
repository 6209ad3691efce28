// wick.Snapshot, and the calls on a tree's snapshots.
#include "wick/snapshots.h"

#include "binding.h"
#include "client/connect/node_names.h"
#include "client/jobs/present_folder.h"
#include "client/names/trees.h"

namespace wick::python {
namespace {

using namespace py::literals;

// Runs `body(snapshots, tree)` on the loop.
template <typename Body>
auto at(PyConnection& connection, const py::object& target, Body body) {
  return connection.call(
      [&, text = text_from(target)](Client& client) -> std::invoke_result_t<Body, Snapshots, Target> {
        return body(Snapshots(client), WICK_TRY(Names(client).target(text)));
      });
}

Snapshot create(PyConnection& connection, const py::object& target, const py::object& name) {
  Snapshot made = at(connection, target, [text = text_from(name)](Snapshots snapshots, const Target& tree) {
    return snapshots.create(tree, text);
  });
  made.by = NodeNames(connection.folder()).named(made.by);
  return made;
}

SnapshotList read_list(PyConnection& connection, const py::object& target) {
  return at(connection, target, [](Snapshots snapshots, const Target& tree) { return snapshots.list(tree); });
}

std::vector<Snapshot> list(PyConnection& connection, const py::object& target) {
  std::vector<Snapshot> all = read_list(connection, target).snapshots;
  const NodeNames nodes(connection.folder());
  for (Snapshot& each : all) each.by = nodes.named(each.by);
  return all;
}

void remove(PyConnection& connection, const py::object& target, const py::object& name) {
  at(connection, target, [text = text_from(name)](Snapshots snapshots, const Target& tree) {
    return snapshots.remove(tree, text);
  });
}

RolledBack roll_back(PyConnection& connection, const py::object& target, const py::object& name) {
  return connection.call(
      [text = text_from(target), snapshot = text_from(name)](Client& client) -> Result<RolledBack> {
        return Snapshots(in_steps(client)).roll_back(WICK_TRY(Names(client).target(text)), snapshot);
      });
}

RolledBack restore_at(PyConnection& connection, const py::object& target, double time, const py::object& to,
                      bool is_dry_run) {
  const auto new_name = to.is_none() ? std::nullopt : std::optional(text_from(to));
  const int64_t then = duration_from(time).count();
  std::vector<std::string> remarks;
  RolledBack done = connection.call([&, text = text_from(target)](Client& client) -> Result<RolledBack> {
    const Names names(client);
    trees::RestoreAt options{.is_dry_run = is_dry_run,
                             .remark = [&](std::string_view line) { remarks.emplace_back(line); }};
    if (new_name) options.to = WICK_TRY(names.target(*new_name));
    return trees::restore_at(in_steps(client), WICK_TRY(named_target(client, text)), then, options);
  });
  for (const std::string& line : remarks) py::module_::import("warnings").attr("warn")(str_from(line));
  return done;
}

void schedule(PyConnection& connection, const py::object& target, std::optional<double> every,
              std::optional<uint32_t> keep) {
  if (every.has_value() != keep.has_value())
    throw py::value_error("give both `every` and `keep`, or neither");
  const auto wanted = every ? std::optional(SnapshotSchedule{duration_from(*every), *keep}) : std::nullopt;
  at(connection, target,
     [&](Snapshots snapshots, const Target& tree) { return snapshots.schedule(tree, wanted); });
}

std::optional<std::pair<double, uint32_t>> schedule_of(PyConnection& connection, const py::object& target) {
  return read_list(connection, target).schedule.transform([](const SnapshotSchedule& found) {
    return std::pair(std::chrono::duration<double>(found.every).count(), found.keep);
  });
}

}  // namespace

void bind_snapshots(py::module_& module, ConnectionClass& connection) {
  py::class_<Snapshot>(module, "Snapshot", "A tree as it was at one instant.")
      .def_property_readonly("name", [](const Snapshot& self) { return str_from(self.name); })
      .def_property_readonly("capability", [](const Snapshot& self) { return self.top; })
      .def_readonly("taken_ns", &Snapshot::taken)
      .def_readonly("by", &Snapshot::by)
      .def_readonly("scheduled", &Snapshot::scheduled)
      .def("__repr__", [](const Snapshot& self) {
        return py::str("Snapshot(name={!r}, taken_ns={})").format(str_from(self.name), self.taken);
      });
  py::class_<RolledBack>(module, "RolledBack", "How a tree has been taken back to an earlier state.")
      .def_readonly("names", &RolledBack::names)
      .def_property_readonly("undo", [](const RolledBack& self) {
        return self.undo.empty() ? std::nullopt : std::optional(self.undo);
      });
  connection
      .def("roll_back", roll_back, "target"_a, "name"_a, "Makes the tree equal to one of its snapshots.")
      .def("restore_at", restore_at, "target"_a, "time"_a, "to"_a = py::none(), "dry_run"_a = false,
           "Makes the tree as it was at a time like that of `time.time()`, by its history.")
      .def("create_snapshot", create, "target"_a, "name"_a,
           "Keeps the tree as it is at this instant, as TARGET/.snapshots/NAME.")
      .def("snapshots", list, "target"_a, "The tree's snapshots, oldest first.")
      .def("remove_snapshot", remove, "target"_a, "name"_a, "Ends a snapshot, so that its space comes back.")
      .def("schedule_snapshots", schedule, "target"_a, "every"_a, "keep"_a = py::none(),
           "Has the servers take one every so many seconds, and keep so many. `every=None` ends that.")
      .def("snapshot_schedule", schedule_of, "target"_a, "The tree's `every` and `keep`, or None.");
}

}  // namespace wick::python
