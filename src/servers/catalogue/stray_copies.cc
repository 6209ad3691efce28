#include "servers/catalogue/stray_copies.h"

#include "client/locate/cluster_map.h"
#include "client/locate/locator.h"
#include "servers/catalogue/catalogue_keys.h"
#include "servers/catalogue/copy_check.h"
#include "servers/catalogue/file_table.h"
#include "servers/catalogue/renewal.h"

namespace wick::files {
namespace {

constexpr size_t kRecordsPerPage = 256;
constexpr size_t kFilesAtOnce = 32;

using Page = std::vector<std::pair<uint64_t, proto::FileRecord>>;

Result<void> adopt(ServerContext& context, Group& group, uint64_t file, const proto::FileRecord& record) {
  if (record.size() == 0 || record.carried()) return {};
  const Content content = WICK_TRY(Content::parse(record.content()));
  const std::optional<ServerId> holder = WICK_TRY(find_stray_holder(context, content));
  if (!holder) return {};
  const auto map = context.session.locator().known();
  const proto::ServerRecord* server = find_server(*map, *holder);
  if (server == nullptr) return fail(Code::busy, "the roster has changed");
  const Result<void> moved = change_holder(context, group, file, record, content.places[0], *server);
  return !moved && moved.error().code == Code::not_found ? Result<void>() : moved;
}

}  // namespace

Result<void> adopt_stray_copies(ServerContext& context, Group& group) {
  for (uint64_t after = 0;; context.loop().yield()) {
    const Page page = WICK_TRY(group.query([&](View& view) -> Result<Page> {
      Page records;
      view.scan(record_key(after) + '\0', "p", [&](std::string_view key, std::string_view value) {
        records.emplace_back(file_ending(key), parse_record<proto::FileRecord>(value));
        return records.size() < kRecordsPerPage;
      });
      return records;
    }));
    if (page.empty()) return {};
    WICK_TRY(parallel_for(context.loop(), page.size(), kFilesAtOnce, [&](size_t index) {
      return adopt(context, group, page[index].first, page[index].second);
    }));
    after = page.back().first;
  }
}

}  // namespace wick::files
