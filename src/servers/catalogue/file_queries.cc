// Reading the catalogue.
#include "protocol/record.h"
#include "servers/catalogue/catalogue_keys.h"
#include "servers/catalogue/file_table.h"
#include "servers/catalogue/salvage.h"

namespace wick::files {
namespace {

// The files that the keys end in.
std::vector<uint64_t> page_of_files(View& view, const std::string& prefix, const std::string& end,
                                    std::string& cursor, size_t limit) {
  std::vector<uint64_t> files;
  view.scan(prefix + std::exchange(cursor, {}), end, [&](std::string_view key, std::string_view) {
    if (files.size() == limit) {
      cursor = key.substr(prefix.size());
      return false;
    }
    files.push_back(file_ending(key));
    return true;
  });
  return files;
}

proto::CopiesPage empty_page(View& view, ServerId server) {
  proto::CopiesPage page;
  page.set_run(run_of(view, server));
  // The server erases only what is below every group's horizon.
  if (!may_lack_records(view)) page.set_horizon(number_at(view, horizon_key(server)));
  return page;
}

}  // namespace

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
  proto::CopiesPage page = empty_page(view, server);
  const std::string prefix = copies_key(server);
  // Any number of files may share a blob, so the scan starts again after a blob that has a second one.
  for (std::string begin = prefix + std::string(from); !begin.empty();) {
    view.scan(std::exchange(begin, {}), prefix_end(prefix), [&](std::string_view key, std::string_view) {
      const std::string_view blob = key.substr(prefix.size(), sizeof(BlobId));
      if (!page.blobs().empty() && *page.blobs().rbegin() == blob) {
        begin = prefix_end(prefix + std::string(blob));
        return false;
      }
      if (std::cmp_equal(page.blobs_size(), limit)) {
        page.set_next(std::string(blob));
        return false;
      }
      page.add_blobs(std::string(blob));
      page.add_files(file_ending(key));
      return true;
    });
  }
  return page;
}

proto::CopiesPage find_copies(View& view, const proto::CopiesRequest& request) {
  proto::CopiesPage page = empty_page(view, request.server());
  for (const std::string& blob : request.blobs()) {
    const std::string prefix = copies_key(request.server()) + blob;
    view.scan(prefix, prefix_end(prefix), [&](std::string_view key, std::string_view) {
      page.add_blobs(blob);
      page.add_files(file_ending(key));
      return false;
    });
  }
  return page;
}

std::vector<uint64_t> files_on(View& view, ServerId server, std::string& cursor, size_t limit) {
  const std::string prefix = copies_key(server);
  return page_of_files(view, prefix, prefix_end(prefix), cursor, limit);
}

FileRecords records_after(View& view, uint64_t after, size_t limit) {
  FileRecords records;
  view.scan(record_key(after) + '\0', "p", [&](std::string_view key, std::string_view value) {
    records.emplace_back(file_ending(key), parse_record<proto::FileRecord>(value));
    return records.size() < limit;
  });
  return records;
}

proto::HolderTotals holder_totals(View& view) {
  proto::HolderTotals totals;
  view.scan("s", "t", [&](std::string_view, std::string_view value) {
    return totals.add_totals()->ParseFromArray(value.data(), static_cast<int>(value.size()));
  });
  return totals;
}

Places places_of(const proto::HolderTotal& total) {
  return without({total.first(), total.second(), total.third()}, 0);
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

std::vector<uint64_t> orphans(View& view, uint64_t by, std::string& cursor, size_t limit) {
  return page_of_files(view, "q", orphan_key(by + 1, 0), cursor, limit);
}

std::vector<uint64_t> held_files(View& view, std::string& cursor, size_t limit) {
  // Starts past the bare prefix, under which the marks are stored.
  if (cursor.empty()) cursor = big_endian(uint64_t{0});
  return page_of_files(view, "z", hold_key(UINT64_MAX), cursor, limit);
}

}  // namespace wick::files
