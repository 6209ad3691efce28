// The crossing between Python's threads and the loop, which must survive Ctrl-C, fork and the interpreter's
// end.
#include <pthread.h>
#include <unistd.h>

#include "binding.h"

namespace wick::python {
namespace {

void take_gil(PyThreadState* state) {
  unless_python_ends([state] { PyEval_RestoreThread(state); });
}

// Never destroyed, since daemon threads may use it to the very end. A fork's child makes its own.
std::shared_ptr<BackgroundLoop> process_loop() {
  static std::shared_ptr<BackgroundLoop>* loop = nullptr;
  static ProcessIdentity process;
  if (loop == nullptr || !process.is_current()) {
    process = {};
    loop = new std::shared_ptr(std::make_shared<BackgroundLoop>());
  }
  return *loop;
}

// A thread keeps its state between calls, and with it what a handler has put in `threading.local`.
class ThreadState {
 public:
  ThreadState() = default;
  ThreadState(const ThreadState&) = delete;
  ThreadState& operator=(const ThreadState&) = delete;
  ~ThreadState() {
    if (Py_IsInitialized() == 0) return;
    take_gil(state_);
    unless_python_ends([this] { PyThreadState_Clear(state_); });
    PyThreadState_DeleteCurrent();
  }

  PyThreadState* get() const { return state_; }

 private:
  PyThreadState* state_ = PyThreadState_New(PyInterpreterState_Main());
};

// Python runs signal handlers only on the main thread.
bool is_main_thread() { return ::gettid() == ::getpid(); }

}  // namespace

uint64_t ProcessIdentity::forks_so_far() {
  static uint64_t forks = 0;
  [[maybe_unused]] static const int registered = ::pthread_atfork(nullptr, nullptr, [] { ++forks; });
  return forks;
}

void raise(const Error& error) {
  const py::module_ errors = py::module_::import("wick.errors");
  const std::string_view code = code_name(error.code);
  const py::str message = str_from(error.message.empty() ? code : error.message);
  const py::object exception = error.code == Code::outcome_unknown ? errors.attr("OutcomeUnknown")(message)
                                                                   : errors.attr("Error")(code, message);
  PyErr_SetObject(exception.get_type().ptr(), exception.ptr());
  throw py::error_already_set();
}

void without_gil(const std::function<void()>& work) {
  PyThreadState* state = PyEval_SaveThread();
  work();
  take_gil(state);
}

void with_gil(const std::function<void()>& work) {
  thread_local const ThreadState state;
  take_gil(state.get());
  work();
  PyEval_SaveThread();
}

void unless_python_ends(const std::function<void()>& work) {
  bool returned = false;
  const Finally stop([&] {
    while (!returned) ::pause();  // NOLINT(bugprone-infinite-loop): that is the point.
  });
  work();
  returned = true;
}

PyConnection::PyConnection(ConnectOptions options) : folder_(Folder::choose(options.dir)) {
  options.loop = process_loop();
  connection_ = value_or_raise(Connection::open(options));
}

std::shared_ptr<Connection> PyConnection::connection() {
  if (!connection_) raise({Code::invalid, "the connection has been closed"});
  if (!process_.is_current()) {
    std::shared_ptr<Connection> own = value_or_raise(connection_->open_another(process_loop()));
    abandon(std::exchange(connection_, std::move(own)));
    process_ = {};
  }
  return connection_;
}

void PyConnection::close() {
  if (!process_.is_current()) abandon(connection_);
  connection_.reset();
}

void PyConnection::leave() {
  if (connection_ && process_.is_current()) run([](Client& client) { client.session.leave(); });
}

void PyConnection::run(const std::function<void(Client&)>& body) {
  const std::shared_ptr<Connection> held = connection();
  PyThreadState* state = PyEval_SaveThread();
  const std::function<bool()> interrupted = [&] {
    take_gil(state);
    const bool raised = PyErr_CheckSignals() != 0;
    state = PyEval_SaveThread();
    return raised;
  };
  const bool finished = held->run_unless(body, is_main_thread() ? interrupted : nullptr);
  take_gil(state);
  if (!finished) throw py::error_already_set();
}

}  // namespace wick::python
