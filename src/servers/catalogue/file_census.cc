#include "servers/catalogue/file_census.h"

#include "client/leases/permits.h"
#include "servers/catalogue/catalogue_keys.h"
#include "servers/catalogue/debts.h"
#include "servers/catalogue/file_table.h"
#include "servers/common/silence.h"
#include "servers/storage/storage_services.h"

namespace wick::files {
namespace {

constexpr size_t kPageSize = 1024;

bool counts_a_name(const proto::FileRecord& record) { return !record.bare() && record.orphaned_at() == 0; }

}  // namespace

Result<void> FileCensus::verify(Call& call) {
  return busy_if_silent(context_.session.permits().check(call.capability, ObjectKind::admin_pass, kRead,
                                                         context_.loop().now() + kPermitTime));
}

Result<proto::FileNumbers> FileCensus::list_doubted(Call& /*call*/, const proto::FileNumbers& request) {
  if (request.after() == 0) {
    const uint64_t skipped = WICK_TRY(busy_if_silent(collect_debts(context_, std::nullopt)));
    WICK_TRY(raise_doubt(group_, skipped));
  }
  return group_.query([&](View& view) -> Result<proto::FileNumbers> {
    std::vector<std::pair<uint64_t, bool>> records;
    view.scan(record_key(request.after()) + '\0', "p", [&](std::string_view key, std::string_view value) {
      records.emplace_back(file_ending(key), counts_a_name(parse_record<proto::FileRecord>(value)));
      return records.size() < kPageSize;
    });
    proto::FileNumbers page;
    for (const auto& [file, counted] : records) {
      if (!is_doubted(view, file)) return page;
      if (counted) page.add_files(file);
    }
    if (!records.empty()) page.set_after(records.back().first);
    return page;
  });
}

Result<proto::FileNumbers> FileCensus::find_nameless(Call& call, const proto::FileNumbers& request) {
  if (std::cmp_greater(request.files_size(), kFilesPerSearch))
    return fail(Code::too_large, "too many files in one call");
  const std::vector<uint64_t> files(request.files().begin(), request.files().end());
  if (!std::ranges::all_of(files, [&](uint64_t file) { return group_of(file) == group_.id(); }))
    return fail(Code::invalid, "the file is another group's");
  const Result<References> found = reclaimer_.search(files);
  if (!found) return fail(Code::busy, found.error().message);

  proto::FileNumbers nameless;
  for (const uint64_t file : files) {
    if (const auto first = found->lower_bound({file, 0}); first != found->end() && first->first == file)
      continue;
    // Its last name may have ended during the search.
    const auto record = group_.query([&](View& view) { return read_record(view, file); });
    if (!record && record.error().code != Code::not_found) return fail(record.error());
    if (!record || !counts_a_name(*record)) continue;
    nameless.add_files(file);
    if (call.capability.allows(kOwn))
      nameless.add_capabilities(context_.keys.make(file, record->generation()).wire());
    context_.loop().yield();
  }
  return nameless;
}

}  // namespace wick::files
