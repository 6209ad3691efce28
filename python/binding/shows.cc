// The calls on shows.
#include "wick/shows.h"

#include "binding.h"

namespace wick::python {
namespace {

using namespace py::literals;

void create(PyConnection& connection, const py::object& show) {
  connection.call([name = text_from(show)](Client& client) { return Shows(client).create(name); });
}

void grant(PyConnection& connection, const py::object& show, const py::object& user, const std::string& role,
           const py::object& path) {
  const std::string folder = path.is_none() ? "" : text_from(path);
  if (!path.is_none() && folder.empty()) throw py::value_error("`path` needs a folder's name");
  connection.call([&, name = text_from(show), member = text_from(user)](Client& client) -> Result<void> {
    return Shows(client).grant(name, member, WICK_TRY(parse_show_role(role)), folder);
  });
}

void revoke(PyConnection& connection, const py::object& show, const py::object& user) {
  connection.call([name = text_from(show), member = text_from(user)](Client& client) {
    return Shows(client).revoke(name, member);
  });
}

std::vector<ShowMember> members(PyConnection& connection, const py::object& show) {
  return connection.call([name = text_from(show)](Client& client) { return Shows(client).members(name); });
}

py::dict list(PyConnection& connection) {
  py::dict roles;
  for (const Show& show : connection.call([](Client& client) { return Shows(client).list(); }))
    roles[str_from(show.name)] = show_role_name(show.role);
  return roles;
}

template <Result<void> (Shows::*change)(const Target&)>
void change_reservation(PyConnection& connection, const py::object& target) {
  connection.call([text = text_from(target)](Client& client) -> Result<void> {
    return (Shows(in_steps(client)).*change)(WICK_TRY(Names(client).target(text)));
  });
}

}  // namespace

void bind_shows(py::module_& module, ConnectionClass& connection) {
  py::class_<ShowMember>(module, "ShowMember", "One user's place in a show.")
      .def_property_readonly("user", [](const ShowMember& self) { return str_from(self.user); })
      .def_property_readonly("role", [](const ShowMember& self) { return show_role_name(self.role); })
      .def_property_readonly("path",
                             [](const ShowMember& self) {
                               return self.path.empty() ? py::object(py::none())
                                                        : py::object(str_from(self.path));
                             })
      .def("__repr__", [](const ShowMember& self) {
        return py::str("ShowMember(user={!r}, role={!r})")
            .format(str_from(self.user), show_role_name(self.role));
      });
  connection
      .def("create_show", create, "show"_a, "Makes /shows/SHOW a show. It needs an administrator's login.")
      .def("shows", list, "This login's role in each of its shows.")
      .def("show_members", members, "show"_a, "The show's members, by name.")
      .def("grant_show", grant, "show"_a, "user"_a, "role"_a, "path"_a = py::none(),
           "Makes the user a viewer, an artist or a lead of the show, or of one folder in it.")
      .def("revoke_show", revoke, "show"_a, "user"_a,
           "Takes the user off the show, and ends all that they got through it.")
      .def("reserve", change_reservation<&Shows::reserve>, "target"_a,
           "Lets only the show's leads change a file or a tree.")
      .def("release", change_reservation<&Shows::release>, "target"_a, "Lets artists change it again.");
}

}  // namespace wick::python
