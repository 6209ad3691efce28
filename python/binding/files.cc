// Saving and reading bytes.
#include "wick/files.h"

#include "binding.h"
#include "client/locate/locator.h"
#include "wick/names.h"
#include "wick/processes.h"

namespace wick::python {
namespace {

using namespace py::literals;
using Pieces = std::vector<Bytes>;

Capability create(PyConnection& connection, const py::object& data) {
  return connection
      .call([bytes = bytes_from(data)](Client& client) {
        return Files(for_transfer(client, bytes.size())).create(bytes);
      })
      .capability;
}

Entry save(PyConnection& connection, const py::object& target, const py::object& data,
           std::optional<uint64_t> if_version) {
  return connection.call(
      [&, text = text_from(target), bytes = bytes_from(data)](Client& caller) -> Result<Entry> {
        const Client client = for_transfer(caller, bytes.size());
        Names names(client);
        WICK_TRY(check_fits_file(text));
        const Target place = WICK_TRY(names.target(text));
        const auto draft = Files(client).draft();
        WICK_TRY(draft->write(0, bytes.view()));
        Entry entry = WICK_TRY(names.save(place, WICK_TRY(draft->upload()), {if_version}));
        draft->saved_as(entry.file());
        return entry;
      });
}

Result<Pieces> read_file(const Client& client, const File& file, uint64_t offset, uint64_t size) {
  Pieces pieces;
  offset = std::min(offset, file.size);
  size = std::min(size, file.size - offset);
  WICK_TRY(Files(for_transfer(client, size)).stream(file, offset, size, [&](const Bytes& piece) {
    pieces.push_back(piece);
    return Result<void>();
  }));
  return pieces;
}

// A segment's size is not known beforehand. A short segment is read in one step, which gets all the time that
// is left.
Result<Pieces> read_segment(Client client, const Capability& segment, uint64_t offset, uint64_t size) {
  client.timeout = client.deadline() - client.session.loop().now();
  return Pieces{Bytes(WICK_TRY(Processes(in_steps(client)).read(segment, offset, size)))};
}

Result<Pieces> read_target(const Client& client, const std::string& text, uint64_t offset, uint64_t size) {
  Names names(client);
  const Target target = WICK_TRY(names.target(text));
  Capability capability = target.start;
  if (!target.names.empty()) {
    Bytes whole;
    const Entry entry = WICK_TRY(names.lookup_to_read(target, whole));
    if (!whole.empty()) return Pieces{whole.slice(offset, size)};
    if (entry.kind == EntryKind::file) return read_file(client, entry.file(), offset, size);
    if (entry.kind == EntryKind::symlink)
      return fail(Code::invalid, quoted_name(entry.name) + " is a symbolic link");
    capability = entry.capability;
  }
  WICK_TRY(client.session.locator().map(client.deadline()));
  if (!client.session.locator().group_at(capability.port))
    return read_segment(client, capability, offset, size);
  return read_file(client, WICK_TRY(Files(client).open(capability)), offset, size);
}

py::bytes read(PyConnection& connection, const py::object& target, int64_t offset,
               std::optional<int64_t> size) {
  if (offset < 0 || size.value_or(0) < 0) raise({Code::invalid, "the offset and size must not be negative"});
  return joined(connection.call([&, text = text_from(target)](Client& client) {
    return read_target(client, text, offset, size.value_or(INT64_MAX));
  }));
}

}  // namespace

void bind_files(py::module_& /*module*/, ConnectionClass& connection) {
  connection
      .def("create", create, "data"_a, "Saves a file on two servers' disks. It stays until it is destroyed.")
      .def("save", save, "target"_a, "data"_a, "if_version"_a = py::none(),
           "Saves a file and names it in one step. It is reclaimed some time after its last name has gone.")
      .def("read", read, "target"_a, "offset"_a = 0, "size"_a = py::none(),
           "The bytes of a file or a segment.");
}

}  // namespace wick::python
