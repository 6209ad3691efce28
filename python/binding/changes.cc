// wick.Change, and the iterator of a tree's changes.
#include <deque>

#include "binding.h"
#include "client/connect/node_names.h"
#include "client/names/change_feed.h"

namespace wick::python {
namespace {

using namespace py::literals;

class Changes {
 public:
  Changes(std::shared_ptr<PyConnection> connection, const py::object& target, std::optional<double> since,
          std::optional<std::string> user, bool follows)
      : connection_(std::move(connection)),
        user_(std::move(user)),
        follows_(follows),
        feed_(open(target, since)) {
    fetch();
  }

  Change next() {
    while (ready_.empty() && follows_) fetch();
    if (ready_.empty()) throw py::stop_iteration();
    Change change = std::move(ready_.front());
    ready_.pop_front();
    return change;
  }

 private:
  ChangeFeed open(const py::object& target, std::optional<double> since) const {
    const auto ago = since || follows_ ? std::optional(duration_from(since.value_or(0))) : std::nullopt;
    return connection_->call([&, text = text_from(target)](Client& client) -> Result<ChangeFeed> {
      return ChangeFeed::open(client, WICK_TRY(Names(client).target(text)), text, ago);
    });
  }

  void fetch() {
    if (std::exchange(is_fetching_, true))
      throw py::value_error("another thread is waiting for these changes");
    const Finally done([&] { is_fetching_ = false; });
    // They stay in `fetched_` if a signal raises an exception just as the call returns.
    connection_->call([&](Client& client) -> Result<void> {
      Loop& loop = client.session.loop();
      if (!fetched_.empty()) return {};
      loop.sleep_for(rest_);
      const Instant began = loop.now();
      fetched_ = WICK_TRY(feed_.next(in_steps(client)));
      rest_ = rest_after(loop.now() - began);
      return {};
    });
    for (Change& change : std::exchange(fetched_, {})) {
      change.by = nodes_.named(change.by);
      if (user_.value_or(change.by.user) == change.by.user) ready_.push_back(std::move(change));
    }
    for (const std::string& line : std::exchange(feed_.omissions, {}))
      py::module_::import("warnings").attr("warn")(str_from(line));
  }

  std::shared_ptr<PyConnection> connection_;
  std::optional<std::string> user_;
  bool follows_;
  ChangeFeed feed_;
  NodeNames nodes_{connection_->folder()};
  Duration rest_{};
  bool is_fetching_ = false;
  std::vector<Change> fetched_;
  std::deque<Change> ready_;
};

}  // namespace

void bind_changes(py::module_& module, ConnectionClass& connection) {
  py::class_<Change>(module, "Change", "One change to a name.")
      .def_property_readonly("action", [](const Change& self) { return action_name(self); })
      .def_property_readonly("path", [](const Change& self) { return str_from(self.path); })
      .def_property_readonly("other_path",
                             [](const Change& self) {
                               return self.other_path.empty() ? std::nullopt
                                                              : std::optional(str_from(self.other_path));
                             })
      .def_property_readonly(
          "kind",
          [](const Change& self) {
            return self.what == ChangeKind::forgotten ? std::nullopt : std::optional(kind_name(self.kind));
          })
      .def_readonly("version", &Change::version)
      .def_readonly("time_ns", &Change::time)
      .def_readonly("by", &Change::by)
      .def("__repr__", [](const Change& self) {
        return py::str("Change(action={!r}, path={!r})").format(action_name(self), str_from(self.path));
      });
  py::class_<Changes>(module, "_Changes")
      .def("__iter__", [](py::object self) { return self; })
      .def("__next__", &Changes::next);
  connection.def(
      "changes",
      [](std::shared_ptr<PyConnection> self, const py::object& target, std::optional<double> since,
         std::optional<std::string> user, bool follows) {
        return std::make_unique<Changes>(std::move(self), target, since, std::move(user), follows);
      },
      "target"_a, "since"_a = py::none(), "user"_a = py::none(), "follow"_a = false,
      "The changes at or below the target in the last `since` seconds. With `follow`, it waits for more.");
}

}  // namespace wick::python
