// The extension module, wick._wick.
#include "binding.h"
#include "node/folder.h"
#include "wick/version.h"

namespace wick::python {
namespace {

std::shared_ptr<Link> connect(const py::object& dir, const std::optional<std::string>& node, double timeout) {
  const Folder folder = Folder::choose(dir.is_none() ? std::nullopt : std::optional(text_from(dir)));
  return std::make_shared<Link>(ConnectOptions{folder.path, node, duration_from(timeout)});
}

}  // namespace

PYBIND11_MODULE(_wick, module) {
  module.attr("__version__") = kVersion;

  LinkClass link(module, "Connection", "One login on one node of a cluster. Any thread may use it.");
  link.def("close", &Link::close, "Frees its socket and caches.")
      .def("_leave", &Link::leave)
      .def("__enter__", [](const py::object& self) { return self; })
      .def("__exit__", [](Link& self, const py::args&) { self.close(); })
      .def_property_readonly("node", [](Link& self) { return self.connection()->node(); });
  module.def("connect", connect);

  bind_capabilities(module, link);
  bind_names(module, link);
  bind_batches(link);
  bind_files(module, link);
  bind_jobs(module, link);
  bind_services(module, link);
}

}  // namespace wick::python
