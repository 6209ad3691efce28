// The native half of wick.Service, and calls to such a service.
#include <csignal>

#include "binding.h"
#include "platform/encoding.h"
#include "wick/service_key.h"
#include "wick/user_service.h"

namespace wick::python {
namespace {

using namespace py::literals;

class NativeService {
 public:
  NativeService(std::shared_ptr<PyConnection> owner, const py::object& key_file)
      : owner_(std::move(owner)), connection_(owner_->connection()) {
    const Secret secret = value_or_raise(read_service_key(text_from(key_file)));
    service_ = owner_->call([&](Client& client) { return UserService::open(in_steps(client), secret); });
  }
  NativeService(const NativeService&) = delete;
  NativeService& operator=(const NativeService&) = delete;

  ~NativeService() {
    if (!on_loop([this] { service_.reset(); })) abandon(std::pair(std::move(service_), connection_));
  }

  Capability capability(uint64_t object) {
    require_own_process();
    return owner_->call([&](Client&) { return service_->capability(object); });
  }

  void serve(const py::handle handler) {
    require_own_process();
    sigset_t callers_mask;
    ::pthread_sigmask(SIG_SETMASK, nullptr, &callers_mask);
    owner_->call([&](Client&) {
      return service_->serve([&](uint64_t object, Rights rights, uint16_t operation, const Bytes& payload) {
        // The pool's threads block all signals, which the handler's children would inherit.
        sigset_t own_mask;
        ::pthread_sigmask(SIG_SETMASK, &callers_mask, &own_mask);
        const Finally restore([&] { ::pthread_sigmask(SIG_SETMASK, &own_mask, nullptr); });
        Result<Bytes> reply = fail(Code::busy);
        if (service_->may_serve())
          with_gil([&] { reply = handle(handler, object, rights, operation, payload); });
        return reply;
      });
    });
  }

  void stop() {
    on_loop([this] { service_->stop(); });
  }

 private:
  Result<Bytes> handle(py::handle handler, uint64_t object, Rights rights, uint16_t operation,
                       const Bytes& payload) const {
    try {
      const py::tuple arguments =
          py::make_tuple(object, rights_text(rights), operation, joined({&payload, 1}));
      // The wait for the GIL may have outlasted the lease.
      if (!service_->may_serve()) return fail(Code::busy);
      PyObject* reply = nullptr;
      unless_python_ends([&] { reply = PyObject_CallObject(handler.ptr(), arguments.ptr()); });
      if (reply == nullptr) throw py::error_already_set();
      return bytes_from(py::reinterpret_steal<py::object>(reply));
    } catch (const py::error_already_set& error) {
      // Its own `what` aborts the process if a file's name in the traceback is not UTF-8.
      return failed(std::string(py::bytes(describe_failure_(error.value()))));
    } catch (const std::exception& error) {
      return failed(error.what());
    }
  }

  static Result<Bytes> failed(std::string_view text) {
    return fail(Code::handler_failed, std::string(text.substr(0, text.find('\n'))));
  }

  // False in the child of a fork, where there is no such loop.
  bool on_loop(const std::function<void()>& body) {
    if (!process_.is_current()) return false;
    without_gil([&] { connection_->background().run(body); });
    return true;
  }

  void require_own_process() const {
    if (!process_.is_current())
      raise({Code::invalid, "a service does not survive a fork; make it in the child"});
  }

  std::shared_ptr<PyConnection> owner_;
  std::shared_ptr<Connection> connection_;  // Outlives the service, even if the owner is closed.
  std::unique_ptr<UserService> service_;
  py::object describe_failure_ = py::module_::import("wick.errors").attr("describe_failure");
  ProcessIdentity process_;
};

py::bytes call(PyConnection& owner, const py::object& target, int64_t operation, const py::object& payload,
               std::optional<double> timeout) {
  if (!std::in_range<uint16_t>(operation)) raise({Code::invalid, "an operation is 0 to 65535"});
  const auto patience = timeout ? std::optional(duration_from(*timeout)) : std::nullopt;
  const Bytes reply =
      owner.call([&, text = text_from(target), bytes = bytes_from(payload)](Client& client) -> Result<Bytes> {
        if (patience) {
          client.timeout = *patience;
          client.finish_by = client.session.loop().now() + *patience;
        }
        return call_handler(client.session.kernel(), WICK_TRY(capability_at(client, text)), operation, bytes,
                            client.deadline());
      });
  return joined({&reply, 1});
}

}  // namespace

void bind_services(py::module_& module, ConnectionClass& owner) {
  py::class_<NativeService>(module, "NativeService")
      .def(py::init<std::shared_ptr<PyConnection>, const py::object&>())
      .def("capability", &NativeService::capability)
      .def("serve", &NativeService::serve)
      .def("stop", &NativeService::stop);
  module.def("read_service_key", [](const py::object& key_file) {
    return to_hex(view_of(value_or_raise(read_service_key(text_from(key_file)))));
  });
  owner.def("call", call, "cap"_a, "op"_a, "payload"_a = py::bytes(), "timeout"_a = py::none(),
            "Calls a user's service, at most once, and returns its reply.");
}

}  // namespace wick::python
