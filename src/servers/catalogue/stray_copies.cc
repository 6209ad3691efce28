#include "servers/catalogue/stray_copies.h"

#include "client/locate/cluster_map.h"
#include "client/locate/locator.h"
#include "servers/catalogue/copy_check.h"
#include "servers/catalogue/file_table.h"
#include "servers/catalogue/renewal.h"

namespace wick::files {
namespace {

constexpr size_t kRecordsPerPage = 256;
constexpr size_t kFilesAtOnce = 32;

// A server that is retiring may not become a holder, so another fetches the copy from it.
const proto::ServerRecord* choose_holder(const ServerContext& context, const proto::ClusterMap& map,
                                         const Content& content, ServerId stray) {
  if (!is_unreliable(context, stray)) return find_server(map, stray);
  const auto other = std::ranges::find_if(map.servers(), [&](const proto::ServerRecord& server) {
    return std::ranges::count(content.places, server.id()) == 0 && !is_unreliable(context, server.id());
  });
  return other == map.servers().end() ? nullptr : &*other;
}

Result<void> adopt(ServerContext& context, Group& group, uint64_t file, const proto::FileRecord& record) {
  if (record.size() == 0 || record.carried()) return {};
  const Content content = WICK_TRY(Content::parse(record.content()));
  const std::optional<ServerId> holder = WICK_TRY(find_stray_holder(context, content));
  if (!holder) return {};
  const auto map = context.session.locator().known();
  const proto::ServerRecord* server = choose_holder(context, *map, content, *holder);
  if (server == nullptr) return fail(Code::busy, "no server can take a file's last copy");
  const Result<void> moved =
      change_holder(context, group, file, record, content.places[0], *server, Need::ordinary);
  // After `corrupt`, every server has said that it lacks some part, so waiting would not help.
  if (!moved && moved.error().code != Code::not_found && moved.error().code != Code::corrupt) return moved;
  return {};
}

}  // namespace

Result<void> adopt_stray_copies(ServerContext& context, Group& group) {
  Result<void> all;
  for (uint64_t after = 0;; context.loop().yield()) {
    const FileRecords page = WICK_TRY(group.query(
        [&](View& view) -> Result<FileRecords> { return records_after(view, after, kRecordsPerPage); }));
    if (page.empty()) return all;
    WICK_TRY(parallel_for(context.loop(), page.size(), kFilesAtOnce, [&](size_t index) -> Result<void> {
      if (Result<void> one = adopt(context, group, page[index].first, page[index].second); !one)
        all = std::move(one);
      return {};
    }));
    after = page.back().first;
  }
}

}  // namespace wick::files
