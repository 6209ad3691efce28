// Between Python's values and Wick's.
#include "binding.h"

namespace wick::python {

std::string text_from(py::handle object) {
  if (py::isinstance<Capability>(object)) return object.cast<const Capability&>().text();
  auto path = py::reinterpret_steal<py::object>(PyOS_FSPath(object.ptr()));
  if (path && PyUnicode_Check(path.ptr())) {
    path = py::reinterpret_steal<py::object>(PyUnicode_EncodeFSDefault(path.ptr()));
  }
  if (!path) throw py::error_already_set();
  return path.cast<std::string>();
}

py::str str_from(std::string_view bytes) {
  PyObject* text = PyUnicode_DecodeFSDefaultAndSize(bytes.begin(), std::ssize(bytes));
  if (text == nullptr) throw py::error_already_set();
  return py::reinterpret_steal<py::str>(text);
}

Bytes bytes_from(py::handle object) {
  Py_buffer buffer;
  if (PyObject_GetBuffer(object.ptr(), &buffer, PyBUF_SIMPLE) != 0) throw py::error_already_set();
  const Finally release([&] { PyBuffer_Release(&buffer); });
  return Bytes(std::string(static_cast<const char*>(buffer.buf), buffer.len));
}

py::bytes joined(std::span<const Bytes> pieces) {
  size_t size = 0;
  for (const Bytes& piece : pieces) size += piece.size();
  py::bytes all(nullptr, size);
  char* out = PyBytes_AsString(all.ptr());
  for (const Bytes& piece : pieces) out = std::ranges::copy(piece.view(), out).out;
  return all;
}

Duration duration_from(double seconds) {
  constexpr double kCentury = 3.2e9;
  if (!(seconds >= 0)) raise({Code::invalid, "a time must be a number of seconds that is not negative"});
  return std::chrono::round<Duration>(std::min(seconds, kCentury) * 1s);
}

}  // namespace wick::python
