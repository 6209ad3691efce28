// The extension module, wick._wick.
#include "binding.h"
#include "client/connect/folder.h"
#include "wick/version.h"

namespace wick::python {
namespace {

std::shared_ptr<PyConnection> connect(const py::object& dir, const std::optional<std::string>& node,
                                      double timeout) {
  const Folder folder = Folder::choose(dir.is_none() ? std::nullopt : std::optional(text_from(dir)));
  return std::make_shared<PyConnection>(ConnectOptions{folder.path, node, duration_from(timeout)});
}

}  // namespace

PYBIND11_MODULE(_wick, module) {
  module.attr("__version__") = kVersion;

  ConnectionClass connection(module, "Connection",
                             "One login on one node of a cluster. Any thread may use it.");
  connection.def("close", &PyConnection::close, "Frees its socket and caches.")
      .def("_leave", &PyConnection::leave)
      .def("__enter__", [](const py::object& self) { return self; })
      .def("__exit__", [](PyConnection& self, const py::args&) { self.close(); })
      .def_property_readonly("node", [](PyConnection& self) { return self.connection()->node(); });
  module.def("connect", connect);

  bind_capabilities(module, connection);
  bind_names(module, connection);
  bind_batches(connection);
  bind_files(module, connection);
  bind_jobs(module, connection);
  bind_services(module, connection);
}

}  // namespace wick::python
