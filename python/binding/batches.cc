// Several changes to one directory, all made or none.
#include "binding.h"
#include "wick/files.h"
#include "wick/names.h"

namespace wick::python {
namespace {

using namespace py::literals;

constexpr size_t kUploadsAtOnce = 32;
// Receipts are good for 30 s.
constexpr Duration kRenewalPeriod = 10s;

struct Batch {
  std::vector<NameChange> changes;
  std::vector<std::pair<size_t, Bytes>> files;  // Each with the index of its change.
  uint64_t bytes = 0;
};

Batch batch_from(const py::dict& changes, const py::dict& versions) {
  if (changes.size() > kMaxBatchSize)
    raise({Code::too_large, "a batch can have at most " + std::to_string(kMaxBatchSize) + " changes"});
  Batch batch;
  for (const auto& [name, value] : changes) {
    NameChange change{text_from(name), Removal::any};
    if (py::isinstance<Capability>(value)) {
      change.action = value.cast<Capability>();
    } else if (!value.is_none()) {
      batch.bytes += batch.files.emplace_back(batch.changes.size(), bytes_from(value)).second.size();
    }
    batch.changes.push_back(std::move(change));
  }
  for (const auto& [name, version] : versions) {
    const auto change = std::ranges::find(batch.changes, text_from(name), &NameChange::name);
    py::detail::make_caster<uint64_t> number;
    if (change == batch.changes.end() || !number.load(version, false))
      raise({Code::invalid, "`if_versions` takes names that the batch changes, each with a version"});
    change->options.if_version = number;
  }
  return batch;
}

// Keeps the first files' receipts good while a slow link carries the rest. One that fails here is renewed
// again by the commit.
[[noreturn]] void keep_receipts_fresh(Loop& loop, Batch& batch) {
  while (true) {
    loop.sleep_for(kRenewalPeriod);
    std::ignore = parallel_for(loop, batch.files.size(), kUploadsAtOnce, [&](size_t at) -> Result<void> {
      auto* upload = std::get_if<Upload>(&batch.changes[batch.files[at].first].action);
      if (upload == nullptr || !upload->renew) return {};
      if (Result<std::string> proof = upload->renew()) upload->proof = std::move(*proof);
      return {};
    });
  }
}

Result<std::vector<Entry>> send(const Client& client, const std::string& target, Batch& batch) {
  const Capability directory = WICK_TRY(capability_at(client, target));
  WICK_TRY(parallel_for(client.session.loop(), batch.changes.size(), kUploadsAtOnce, [&](size_t at) {
    const auto* linked = std::get_if<Capability>(&batch.changes[at].action);
    return linked != nullptr ? check_before_linking(client, *linked) : Result<void>();
  }));
  std::vector<std::unique_ptr<Draft>> drafts(batch.files.size());
  Threads renewing(client.session.loop());
  renewing.spawn([&] { keep_receipts_fresh(client.session.loop(), batch); });
  WICK_TRY(parallel_for(client.session.loop(), drafts.size(), kUploadsAtOnce, [&](size_t at) -> Result<void> {
    const auto& [index, bytes] = batch.files[at];
    drafts[at] = Files(client).draft();
    WICK_TRY(drafts[at]->write(0, bytes.view()));
    batch.changes[index].action = WICK_TRY(drafts[at]->upload());
    return {};
  }));
  renewing.cancel();
  return Names(client).change(directory, batch.changes);
}

std::vector<Entry> change(PyConnection& connection, const py::object& directory, const py::object& changes,
                          const py::object& versions) {
  Batch batch = batch_from(py::dict(changes), versions.is_none() ? py::dict() : py::dict(versions));
  return connection.call([&, target = text_from(directory)](Client& client) {
    return send(for_transfer(client, batch.bytes), target, batch);
  });
}

}  // namespace

void bind_batches(ConnectionClass& connection) {
  connection.def(
      "change", change, "directory"_a, "changes"_a, "if_versions"_a = py::none(),
      "Changes names of one directory, all or none: links a Capability, saves bytes, removes for None.");
}

}  // namespace wick::python
