// Reading the catalogue.
#include "protocol/record.h"
#include "servers/file/catalogue_keys.h"
#include "servers/file/file_table.h"

namespace wick::files {

Result<void> for_each_name_group(Loop& loop, const std::function<Result<void>(GroupId)>& body) {
  return parallel_for(loop, kNameGroups, kNameGroups,
                      [&](size_t index) { return body(kFirstNameGroup + index); });
}

uint64_t run_of(View& view, ServerId server) { return number_at(view, run_key(server)); }

Result<proto::FileRecord> read_record(View& view, uint64_t file) {
  const std::optional<std::string> value = view.get(record_key(file));
  if (!value) return fail(Code::not_found, "the file does not exist, or has been destroyed");
  return parse_record<proto::FileRecord>(*value);
}

bool has_reference(View& view, uint64_t file, const proto::FileRecord& record, Reference reference) {
  return is_first(file, reference) ? record.first_reference()
                                   : view.get(reference_key(file, reference)).has_value();
}

proto::CopiesPage list_copies(View& view, ServerId server, std::string_view from, size_t limit) {
  proto::CopiesPage page;
  const std::string prefix = copies_key(server);
  view.scan(prefix + std::string(from), prefix_end(prefix), [&](std::string_view key, std::string_view) {
    const std::string_view blob = key.substr(prefix.size(), sizeof(BlobId));
    if (!page.blobs().empty() && *page.blobs().rbegin() == blob) return true;
    if (std::cmp_equal(page.blobs_size(), limit)) {
      page.set_next(std::string(blob));
      return false;
    }
    page.add_blobs(std::string(blob));
    page.add_files(file_ending(key));
    return true;
  });
  page.set_run(run_of(view, server));
  page.set_horizon(number_at(view, horizon_key(server)));
  return page;
}

std::vector<uint64_t> files_on(View& view, ServerId server, std::string& cursor, size_t limit) {
  std::vector<uint64_t> files;
  const std::string prefix = copies_key(server);
  view.scan(prefix + std::exchange(cursor, {}), prefix_end(prefix),
            [&](std::string_view key, std::string_view) {
              if (files.size() == limit) {
                cursor = key.substr(prefix.size());
                return false;
              }
              files.push_back(file_ending(key));
              return true;
            });
  return files;
}

proto::PairTotals pair_totals(View& view) {
  proto::PairTotals totals;
  view.scan("s", "t", [&](std::string_view, std::string_view value) {
    return totals.add_pairs()->ParseFromArray(value.data(), static_cast<int>(value.size()));
  });
  return totals;
}

CarriedFiles carried_files(View& view, uint64_t from, size_t limit) {
  CarriedFiles files;
  view.scan(carried_key(from), "v", [&](std::string_view key, std::string_view value) {
    files.emplace_back(file_ending(key), parse_record<proto::UploadProof>(value));
    return files.size() < limit;
  });
  return files;
}

Bytes carried_bytes(View& view, uint64_t file) {
  auto proof = parse_record<proto::UploadProof>(view.get(carried_key(file)).value_or(""));
  return Bytes(std::move(*proof.mutable_carried_bytes()));
}

void visit_orphans(View& view, uint64_t by, const std::function<bool(uint64_t file)>& visit) {
  view.scan("q", orphan_key(by + 1, 0),
            [&](std::string_view key, std::string_view) { return visit(file_ending(key)); });
}

}  // namespace wick::files
