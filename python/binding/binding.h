// What the files of the binding share. Each adds its part of the module in one `bind_` function, and
// declares it in wick/_wick.pyi.
//
// A call converts its arguments with the GIL, runs on the process's one loop without it, and converts the
// result with it again. The loop never touches a Python object.
#pragma once

#include <pybind11/pybind11.h>
#include <pybind11/stl.h>
#include <unistd.h>

#include <span>

#include "client/connect/folder.h"
#include "client/connect/target_text.h"
#include "client/connect/transfers.h"
#include "wick/connection.h"
#include "wick/entry.h"

namespace wick::python {

namespace py = pybind11;

// As wick.Error or wick.OutcomeUnknown.
[[noreturn]] void raise(const Error& error);

template <typename T>
T value_or_raise(Result<T> result) {
  if (!result) raise(result.error());
  return std::move(result).value();
}

// In these three functions, `work` must not throw.
void without_gil(const std::function<void()>& work);
// On a thread that Python did not start.
void with_gil(const std::function<void()>& work);
// An interpreter that is ending unwinds any other thread that asks for the GIL, which would run destructors
// of Python objects without it. A thread to which that happens within `work` stops there, until the process
// ends.
void unless_python_ends(const std::function<void()>& work);

// Leaks an object in the child of a fork, where the loop that would have to destroy it does not exist.
template <typename T>
void abandon(T orphan) {
  std::ignore = new T(std::move(orphan));
}

// The process in which it was made. An id alone would not do, since a descendant may be given the same one.
class ProcessIdentity {
 public:
  bool is_current() const { return forks_ == forks_so_far(); }

 private:
  static uint64_t forks_so_far();

  uint64_t forks_ = forks_so_far();
};

// wick.Connection. Objects that make calls of their own keep a `std::shared_ptr` to it.
class PyConnection {
 public:
  explicit PyConnection(ConnectOptions options);
  PyConnection(const PyConnection&) = delete;
  PyConnection& operator=(const PyConnection&) = delete;
  ~PyConnection() { close(); }

  // Runs `body(client)` on the loop, and returns its value or raises its error. Ctrl-C cancels it. All
  // the client's calls share one timeout, unless the body takes it `in_steps`.
  template <typename Body>
  auto call(Body body) {
    std::optional<std::invoke_result_t<Body, Client&>> result;
    run([&](const Client& client) {
      Client brief = client.briefly();
      result.emplace(body(brief));
    });
    return value_or_raise(std::move(*result));
  }

  // In the child of a fork, it connects again.
  std::shared_ptr<Connection> connection();
  // Calls in progress go on to their end.
  void close();
  // Gives the connection's leases back when the program ends, so that no change waits for them.
  void leave();
  const Folder& folder() const { return folder_; }

 private:
  void run(const std::function<void(Client&)>& body);

  Folder folder_;
  std::shared_ptr<Connection> connection_;
  ProcessIdentity process_;
};

using ConnectionClass = py::class_<PyConnection, std::shared_ptr<PyConnection>>;

// From a str, bytes or path, as `os.fsencode` gives it; from a Capability, its text.
std::string text_from(py::handle object);
// The reverse, as `os.fsdecode`.
py::str str_from(std::string_view bytes);
// A copy of any bytes-like object.
Bytes bytes_from(py::handle object);
py::bytes joined(std::span<const Bytes> pieces);
Duration duration_from(double seconds);

void bind_capabilities(py::module_& module, ConnectionClass& connection);
void bind_names(py::module_& module, ConnectionClass& connection);
void bind_snapshots(py::module_& module, ConnectionClass& connection);
void bind_shows(py::module_& module, ConnectionClass& connection);
void bind_changes(py::module_& module, ConnectionClass& connection);
void bind_quotas(py::module_& module, ConnectionClass& connection);
void bind_batches(ConnectionClass& connection);
void bind_files(py::module_& module, ConnectionClass& connection);
void bind_jobs(py::module_& module, ConnectionClass& connection);
void bind_services(py::module_& module, ConnectionClass& connection);

}  // namespace wick::python
