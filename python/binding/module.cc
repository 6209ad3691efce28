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

// For arguments that do not fit, pybind11 prints them all, and any may be a capability's text.
struct DiscreetCalls : py::cpp_function {
  static PyObject* dispatch(PyObject* self, PyObject* arguments, PyObject* keywords) {
    PyObject* result = dispatcher(self, arguments, keywords);
    if (result != nullptr || PyErr_ExceptionMatches(PyExc_TypeError) == 0) return result;
    py::error_already_set error;
    const py::tuple parts = py::str(error.value()).attr("partition")("\nInvoked with: ");
    if (py::len(parts[1]) != 0) error.value().attr("args") = py::make_tuple(parts[0].attr("rstrip")());
    error.restore();
    return nullptr;
  }

  static void apply_to(py::handle scope) {
    for (const py::handle member : scope.attr("__dict__").attr("values")()) {
      if (PyType_Check(member.ptr())) apply_to(member);
      const py::handle function = py::detail::get_function(member);
      if (!PyCFunction_Check(function.ptr())) continue;
      // NOLINTBEGIN(cppcoreguidelines-pro-type-reinterpret-cast): this is how Python keeps such a function.
      reinterpret_cast<PyCFunctionObject*>(function.ptr())->m_ml->ml_meth =
          reinterpret_cast<PyCFunction>(reinterpret_cast<void (*)()>(dispatch));
      // NOLINTEND(cppcoreguidelines-pro-type-reinterpret-cast)
    }
  }
};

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
  bind_snapshots(module, connection);
  bind_shows(module, connection);
  bind_changes(module, connection);
  bind_quotas(module, connection);
  bind_batches(connection);
  bind_files(module, connection);
  bind_jobs(module, connection);
  bind_services(module, connection);
  DiscreetCalls::apply_to(module);
}

}  // namespace wick::python
