#include "servers/catalogue/file_census.h"

#include "servers/catalogue/debts.h"
#include "servers/common/pass_check.h"
#include "servers/common/silence.h"
#include "servers/storage/storage_services.h"

namespace wick::files {
namespace {

constexpr size_t kPageSize = 1024;

}  // namespace

Result<void> FileCensus::verify(Call& call) {
  return check_pass(context_, call.capability, ObjectKind::admin_pass, kRead);
}

Result<proto::FileNumbers> FileCensus::list_doubted(Call& /*call*/, const proto::FileNumbers& request) {
  if (request.after() == 0) {
    const uint64_t skipped = WICK_TRY(busy_if_silent(collect_debts(context_, std::nullopt)));
    WICK_TRY(raise_doubt(group_, skipped));
  }
  return group_.query([&](View& view) -> Result<proto::FileNumbers> {
    uint64_t after = request.after();
    proto::FileNumbers page;
    for (const uint64_t file : doubted_files(view, after, kPageSize)) page.add_files(file);
    page.set_after(after);
    return page;
  });
}

Result<proto::FileNumbers> FileCensus::find_nameless(Call& call, const proto::FileNumbers& request) {
  if (std::cmp_greater(request.files_size(), kFilesPerSearch))
    return fail(Code::too_large, "too many files in one call");
  const std::vector<uint64_t> files(request.files().begin(), request.files().end());
  if (!std::ranges::all_of(files, [&](uint64_t file) { return group_of(file) == group_.id(); }))
    return fail(Code::invalid, "the file is another group's");
  const auto found = reclaimer_.find_nameless(files);
  if (!found) return fail(Code::busy, found.error().message);

  proto::FileNumbers nameless;
  for (const auto& [file, lost] : *found) {
    nameless.add_files(file);
    if (call.capability.allows(kOwn))
      nameless.add_capabilities(context_.keys.make(file, lost.record.generation()).wire());
    context_.loop().yield();
  }
  return nameless;
}

}  // namespace wick::files
