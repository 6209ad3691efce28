// wick.Capability, and the operations that every object answers.
#include <fmt/format.h>

#include "binding.h"
#include "client/connect/text.h"
#include "client/names/custody.h"
#include "client/names/fence_check.h"
#include "wick/service.h"

namespace wick::python {
namespace {

using namespace py::literals;

Capability parse(const py::object& text) {
  return value_or_raise(Capability::parse(tidy_text(text_from(text))));
}

// Leaves the check out, because a repr ends up in logs and tracebacks.
std::string repr(const Capability& capability) {
  return fmt::format("<Capability {}:{:016x} '{}'>", capability.port.text(), capability.object,
                     rights_text(capability.rights));
}

proto::Info info(PyConnection& connection, const py::object& target) {
  return connection.call([text = text_from(target)](Client& client) -> Result<proto::Info> {
    return object::info(client.session.kernel(), WICK_TRY(capability_at(client, text)), client.deadline());
  });
}

Capability restrict(PyConnection& connection, const py::object& target, std::string_view letters) {
  const Rights keep = value_or_raise(parse_rights(letters));
  return connection.call([keep, text = text_from(target)](Client& client) -> Result<Capability> {
    return Names(client).share(WICK_TRY(capability_at(client, text)), keep);
  });
}

Capability revoke(PyConnection& connection, const py::object& target) {
  return connection.call([text = text_from(target)](Client& client) { return revoke_at(client, text); });
}

Capability recover(PyConnection& connection, const py::object& target) {
  return connection.call(
      [text = text_from(target), folder = connection.folder()](Client& client) -> Result<Capability> {
        return recover_capability(client, folder, WICK_TRY(Names(client).target(text)));
      });
}

void destroy(PyConnection& connection, const py::object& target) {
  connection.call([text = text_from(target)](Client& client) -> Result<void> {
    return destroy_unless_fenced(client, WICK_TRY(capability_at(client, text)));
  });
}

}  // namespace

void bind_capabilities(py::module_& module, ConnectionClass& connection) {
  py::class_<Capability>(module, "Capability", "Names an object, and allows what its rights say.")
      .def(py::init(&parse), "text"_a)
      .def("__str__", &Capability::text)
      .def("__repr__", repr)
      .def("__eq__", &Capability::operator==, py::is_operator())
      .def("__hash__", [](const Capability& self) { return py::hash(py::bytes(self.wire())); })
      .def("__reduce__",
           [](const py::object& self) {
             return py::make_tuple(self.get_type(), py::make_tuple(py::str(self)));
           })
      .def_property_readonly("port", [](const Capability& self) { return self.port.text(); })
      .def_readonly("object", &Capability::object)
      .def_property_readonly("rights", [](const Capability& self) { return rights_text(self.rights); });

  py::class_<proto::Info>(module, "Info", "What an object's server says that it is.")
      .def_property_readonly("kind", [](const proto::Info& self) { return str_from(self.kind()); })
      .def_property_readonly("size", &proto::Info::size)
      .def("__repr__", [](const proto::Info& self) {
        return str_from(fmt::format("Info(kind='{}', size={})", self.kind(), self.size()));
      });

  connection
      .def("info", info, "cap"_a, "Asks the object's server what it is. Never cached, and needs no right.")
      .def("restrict", restrict, "cap"_a, "rights"_a,
           "A capability with only those of its rights that are named.")
      .def("revoke", revoke, "cap"_a, "Ends every earlier capability for the object, and returns a new one.")
      .def("recover_capability", recover, "cap"_a,
           "For an administrator: makes a revoked name work again, and returns the present capability.")
      .def("destroy", destroy, "cap"_a, "Destroys the object.");
}

}  // namespace wick::python
