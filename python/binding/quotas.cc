// wick.Space, and the calls that limit a tree.
#include "wick/quotas.h"

#include "binding.h"

namespace wick::python {
namespace {

using namespace py::literals;

// Runs `body(quotas, tree)` on the loop.
template <typename Body>
auto at(PyConnection& connection, const py::object& target, Body body) {
  return connection.call(
      [&, text = text_from(target)](Client& client) -> std::invoke_result_t<Body, Quotas, Target> {
        return body(Quotas(client), WICK_TRY(Names(client).target(text)));
      });
}

TreeSpace space(PyConnection& connection, const py::object& target) {
  return at(connection, target, [](Quotas quotas, const Target& tree) { return quotas.space(tree); });
}

void set_quota(PyConnection& connection, const py::object& target, std::optional<uint64_t> bytes,
               std::optional<uint64_t> files) {
  at(connection, target, [&](Quotas quotas, const Target& tree) {
    return quotas.set_quota(tree, bytes.value_or(kNoQuota), files.value_or(kNoQuota));
  });
}

void set_retention(PyConnection& connection, const py::object& target, std::optional<double> seconds) {
  const auto retention = seconds ? std::optional(duration_from(*seconds)) : std::nullopt;
  at(connection, target,
     [&](Quotas quotas, const Target& tree) { return quotas.set_retention(tree, retention); });
}

template <uint64_t TreeTotals::*... parts>
std::optional<uint64_t> sum_of(const TreeSpace& self) {
  return self.totals.transform([](const TreeTotals& totals) { return ((totals.*parts) + ...); });
}

}  // namespace

void bind_quotas(py::module_& module, ConnectionClass& connection) {
  py::class_<TreeSpace>(module, "Space", "What a tree takes, with its history and snapshots, and its limits.")
      .def_property_readonly("bytes",
                             sum_of<&TreeTotals::bytes, &TreeTotals::kept_bytes, &TreeTotals::loose_bytes>)
      .def_property_readonly("files",
                             sum_of<&TreeTotals::files, &TreeTotals::kept_files, &TreeTotals::loose_files>)
      .def_property_readonly("history_bytes", sum_of<&TreeTotals::kept_bytes>)
      .def_readonly("most_bytes", &TreeSpace::most_bytes)
      .def_readonly("most_files", &TreeSpace::most_files)
      .def_readonly("over", &TreeSpace::is_over)
      .def_property_readonly("retention", [](const TreeSpace& self) {
        return self.retention.transform(
            [](Duration each) { return std::chrono::duration<double>(each).count(); });
      });
  connection.def("space", space, "target"_a, "What the tree takes, at once, and its limits.")
      .def("set_quota", set_quota, "target"_a, "bytes"_a, "files"_a = py::none(),
           "Replaces the tree's quota. None is no limit.")
      .def("set_retention", set_retention, "target"_a, "seconds"_a,
           "Sets how long the tree's history is kept. With None, it is as long as above it.");
}

}  // namespace wick::python
