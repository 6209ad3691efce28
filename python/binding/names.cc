// wick.Entry, and the calls on the name space.
#include "wick/names.h"

#include "binding.h"
#include "client/connect/name_guards.h"
#include "client/connect/node_names.h"
#include "client/jobs/present_folder.h"
#include "client/names/own_times.h"
#include "client/names/past_versions.h"
#include "client/names/trees.h"

namespace wick::python {
namespace {

using namespace py::literals;
using Version = std::optional<uint64_t>;

// Runs `body(names, target)` on the loop. Only a walk of a whole tree has the timeout for each of its steps.
template <typename Body>
auto at(PyConnection& connection, const py::object& target, Body body, bool walks_tree = false) {
  return connection.call(
      [&, text = text_from(target)](Client& client) -> std::invoke_result_t<Body, Names&, Target> {
        Names names(walks_tree ? in_steps(client) : client);
        return body(names, WICK_TRY(names.target(text)));
      });
}

Result<std::vector<Entry>> page_after(const Client& client, const Capability& directory,
                                      std::string_view name) {
  std::vector<Entry> page = WICK_TRY(Names(client).list_page(directory, name));
  WICK_TRY(give_own_times(client, page));
  return page;
}

// Fetches a page whenever it has run out.
class Listing {
 public:
  Listing(std::shared_ptr<PyConnection> connection, const py::object& target)
      : connection_(std::move(connection)) {
    connection_->call([&, text = text_from(target)](Client& client) -> Result<void> {
      directory_ = WICK_TRY(capability_at(client, text));
      page_ = WICK_TRY(page_after(client, directory_, ""));
      return {};
    });
  }

  Entry next() {
    while (taken_ == page_.size() && !page_.empty()) {
      const std::string after = page_.back().name;
      std::vector<Entry> next =
          connection_->call([&](Client& client) { return page_after(client, directory_, after); });
      // The call let go of the GIL, so another thread may have turned the page meanwhile.
      if (page_.empty() || page_.back().name != after) continue;
      page_ = std::move(next);
      taken_ = 0;
    }
    if (page_.empty()) throw py::stop_iteration();
    return page_[taken_++];
  }

 private:
  std::shared_ptr<PyConnection> connection_;
  Capability directory_;
  std::vector<Entry> page_;
  size_t taken_ = 0;
};

Entry lookup(PyConnection& connection, const py::object& target) {
  return connection.call([text = text_from(target)](Client& client) -> Result<Entry> {
    Names names(client);
    Entry entry = WICK_TRY(names.lookup(WICK_TRY(names.target(text))));
    WICK_TRY(give_own_times(client, {&entry, 1}));
    return entry;
  });
}

Capability mkdir(PyConnection& connection, const py::object& target, bool parents) {
  const auto make = [&](Names& names, const Target& place) {
    return parents ? names.mkdir_with_parents(place) : names.mkdir(place);
  };
  return at(connection, target, make).capability;
}

uint64_t link_to(PyConnection& connection, const py::object& target, const py::object& object,
                 Version if_version) {
  const Capability capability = value_or_raise(Capability::parse(text_from(object)));
  return connection.call([&, text = text_from(target)](Client& client) -> Result<uint64_t> {
    Names names(client);
    WICK_TRY(check_fits(text, names, {capability}));
    WICK_TRY(check_before_linking(client, capability));
    return WICK_TRY(guarded_link(names, WICK_TRY(names.target(text)), capability, {if_version})).version;
  });
}

Entry symlink(PyConnection& connection, const py::object& target, const py::object& points_to) {
  const std::string text = text_from(points_to);
  value_or_raise(check_fits_file(text_from(target)));
  return at(connection, target,
            [&](Names& names, const Target& place) { return names.symlink(place, text); });
}

void unlink(PyConnection& connection, const py::object& target, Version if_version) {
  value_or_raise(check_removable(text_from(target)));
  at(connection, target, [&](Names& names, const Target& place) { return names.unlink(place, if_version); });
}

void remove_tree(PyConnection& connection, const py::object& target) {
  value_or_raise(check_removable(text_from(target)));
  const auto remove = [](Names& names, const Target& place) { return names.remove_tree(place); };
  at(connection, target, remove, /*walks_tree=*/true);
}

uint64_t rename(PyConnection& connection, const py::object& from, const py::object& to) {
  value_or_raise(check_removable(text_from(from)));
  const auto move = [text = text_from(to)](Names& names, const Target& place) -> Result<Entry> {
    WICK_TRY(check_fits(text, names, place));
    return guarded_rename(names, place, WICK_TRY(names.target(text)));
  };
  return at(connection, from, move).version;
}

// Ctrl-C cancels a call where it stands, and a change that was on its way could then land after any cleaning
// up. So the seal has a thread of its own, which is asked to stop.
Capability seal(PyConnection& connection, const py::object& tree, const py::object& copy) {
  struct Sealing {
    explicit Sealing(Loop& loop) : changed(loop) {}
    Result<Entry> wait() {
      changed.wait_for([this] { return outcome.has_value(); });
      return *outcome;
    }

    Signal changed;
    bool stopped = false;
    std::optional<Result<Entry>> outcome;
  };
  std::shared_ptr<Sealing> sealing;
  const auto make = [&, from = text_from(tree), to = text_from(copy)](Client& client) -> Result<Entry> {
    Names names(client);
    const Target source = WICK_TRY(names.target(from));
    const Target target = WICK_TRY(names.target(to));
    sealing = std::make_shared<Sealing>(client.session.loop());
    client.session.background().spawn([sealing, client = in_steps(client), source, target] {
      const auto wait_for_stop = [&] { sealing->changed.wait_for([&] { return sealing->stopped; }); };
      sealing->outcome = trees::seal(client, source, target, wait_for_stop);
      sealing->changed.notify_all();
    });
    return sealing->wait();
  };
  try {
    return connection.call(make).capability;
  } catch (const py::error_already_set&) {
    if (!sealing) throw;
    connection.call([&](Client&) {
      sealing->stopped = true;
      sealing->changed.notify_all();
      std::ignore = sealing->wait();
      return Result<void>();
    });
    throw;
  }
}

// Python's `PastEntry` is an `Entry` with more fields.
struct EarlierVersion : Entry {
  PastEntry past;
};

std::vector<EarlierVersion> history(PyConnection& connection, const py::object& target, bool all) {
  const HistoryScope scope = all ? HistoryScope::all : HistoryScope::versions;
  auto past =
      at(connection, target, [&](Names& names, const Target& place) { return names.history(place, scope); });
  const NodeNames nodes(connection.folder());
  std::vector<EarlierVersion> versions;
  versions.reserve(past.size());
  for (PastEntry& each : past) {
    for (Author* author : {&each.by, &each.ended_by}) *author = nodes.named(*author);
    versions.push_back({each.entry, each});
  }
  return versions;
}

Author author(PyConnection& connection, const py::object& target) {
  const auto find = [](Names& names, const Target& place) -> Result<Author> {
    return names.author(place, WICK_TRY(names.lookup(place)).version);
  };
  return NodeNames(connection.folder()).named(at(connection, target, find));
}

Entry restore(PyConnection& connection, const py::object& target, Version version) {
  return at(connection, target,
            [&](Names& names, const Target& place) { return names.restore(place, version); });
}

uint64_t restore_tree(PyConnection& connection, const py::object& target, std::optional<double> within,
                      bool tidied, bool overwritten) {
  if (overwritten && !within)
    throw py::value_error("`overwritten` needs `within`, to say how far to go back");
  const auto time = within.transform(duration_from);
  std::string first;
  size_t count = 0;
  const auto remark = [&](std::string_view line) {
    if (count++ == 0) first = line;
  };
  const uint64_t restored =
      connection.call([&, text = text_from(target)](Client& client) -> Result<uint64_t> {
        const Target top = WICK_TRY(named_target(client, text));
        return WICK_TRY(trees::restore(in_steps(client), top, time, {}, remark, {tidied, overwritten})).names;
      });
  if (count > 1)
    first += "; " + std::to_string(count - 1) + " more names have something left in their history";
  if (count > 0) py::module_::import("warnings").attr("warn")(str_from(first));
  return restored;
}

void forget(PyConnection& connection, const py::object& target, bool recursive) {
  at(
      connection, target, [&](Names& names, const Target& place) { return names.forget(place, recursive); },
      recursive);
}

void bind_entry(py::module_& module) {
  const auto is_symlink = [](const Entry& entry) { return entry.kind == EntryKind::symlink; };
  py::class_<Entry>(module, "Entry", "What a name stands for.")
      .def_property_readonly("name", [](const Entry& self) { return str_from(self.name); })
      .def_property_readonly("capability", [](const Entry& self) { return self.capability; })
      .def_readonly("version", &Entry::version)
      .def_property_readonly("kind", [](const Entry& self) { return kind_name(self.kind); })
      .def_readonly("size", &Entry::size)
      .def_readonly("mode", &Entry::mode)
      .def_property_readonly("modified_ns",
                             [](const Entry& self) {
                               return self.modified == kUnknownTime ? std::nullopt
                                                                    : std::optional(self.modified);
                             })
      .def_readonly("sealed", &Entry::sealed)
      .def_readonly("end_unseen", &Entry::end_unseen)
      .def_property_readonly("points_to",
                             [=](const Entry& self) {
                               return is_symlink(self) ? py::object(str_from(self.content)) : py::none();
                             })
      .def("__repr__", [](const Entry& self) {
        return py::str("Entry(name={!r}, kind={!r}, size={}, version={})")
            .format(str_from(self.name), kind_name(self.kind), self.size, self.version);
      });
}

py::object text_or_none(const std::string& text) {
  return text.empty() ? py::none() : py::object(str_from(text));
}

template <typename Class, typename AuthorOf>
void def_author(Class& bound, AuthorOf of) {
  using Self = Class::type;
  bound.def_property_readonly("user", [=](const Self& self) { return text_or_none(of(self).user); })
      .def_property_readonly("node", [=](const Self& self) { return text_or_none(of(self).node); })
      .def_property_readonly("job", [=](const Self& self) {
        return of(self).job == 0 ? std::nullopt : std::optional(of(self).job);
      });
}

void bind_history(py::module_& module) {
  py::class_<Author> author(module, "Author", "Who made a change. What is not known is None.");
  def_author(author, std::identity());
  author.def("__repr__", [](const py::object& self) {
    return py::str("Author(user={0.user!r}, node={0.node!r}, job={0.job})").format(self);
  });
  py::class_<EarlierVersion, Entry> past(module, "PastEntry", "A version or an event in a name's history.");
  def_author(past, [](const EarlierVersion& self) { return self.past.by; });
  past.def_property_readonly("removed", [](const EarlierVersion& self) { return self.past.removed; })
      .def_property_readonly("unfinished", [](const EarlierVersion& self) { return self.past.unfinished; })
      .def_property_readonly("tidied", [](const EarlierVersion& self) { return self.past.tidied; })
      .def_property_readonly("ending", [](const EarlierVersion& self) { return ending_name(self.past); })
      .def_property_readonly("ended_ns", [](const EarlierVersion& self) { return self.past.ended; })
      .def_property_readonly("ended_by", [](const EarlierVersion& self) { return self.past.ended_by; })
      .def_property_readonly("moved_to",
                             [](const EarlierVersion& self) { return text_or_none(self.past.moved_to); });
}

}  // namespace

void bind_names(py::module_& module, ConnectionClass& connection) {
  bind_entry(module);
  bind_history(module);
  py::class_<Listing>(module, "Listing")
      .def("__iter__", [](const py::object& self) { return self; })
      .def("__next__", &Listing::next);

  const auto list = [](std::shared_ptr<PyConnection> self, const py::object& target) {
    return Listing(std::move(self), target);
  };
  connection.def("lookup", lookup, "target"_a, "The entry that the target names now.")
      .def("list", list, "target"_a, "The directory's entries, in byte order.")
      .def("mkdir", mkdir, "target"_a, "parents"_a = false, "Makes a directory. With `parents` it may exist.")
      .def("link", link_to, "target"_a, "cap"_a, "if_version"_a = py::none(),
           "Enters or replaces a name, and returns its new version. With `if_version=0` it must not exist.")
      .def("symlink", symlink, "target"_a, "points_to"_a, "Makes a symbolic link, which only mounts follow.")
      .def("unlink", unlink, "target"_a, "if_version"_a = py::none(), "Removes a name.")
      .def("remove_tree", remove_tree, "target"_a, "Removes a name and all that is under it.")
      .def("rename", rename, "old"_a, "new"_a, "Moves a name atomically, and returns its new version.")
      .def("seal", seal, "target"_a, "new"_a, "Names a copy of the tree that can never change.")
      .def("history", history, "target"_a, "all"_a = false,
           "The name's earlier versions, oldest first. With `all`, also its moves and other events.")
      .def("author", author, "target"_a, "Who saved, linked or restored what the name stands for now.")
      .def("restore", restore, "target"_a, "version"_a = py::none(), "Brings an earlier version back.")
      .def("restore_tree", restore_tree, "target"_a, "within"_a = py::none(), "tidied"_a = false,
           "overwritten"_a = false,
           "Brings back the names removed at or below it, or those of the last seconds. Returns how many.")
      .def("forget", forget, "target"_a, "recursive"_a = false,
           "Gives up the name's earlier versions, so that their space comes back soon.");
}

}  // namespace wick::python
