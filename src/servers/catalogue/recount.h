// When some name groups go back in time and others do not, a file's count of references can be too low. Its
// group may have forgotten a link, a removed name may have come back, or a renamed one may now be in two
// places.
//
// So a file that is older than the latest such event is *doubted*. When its count reaches 0, every group is
// searched for entries that name it, and it is reclaimed only if there are none.
//
// Once the names have been mended, one search *recounts* all those files. A count can only be too low if an
// entry has a reference that is not counted, or that another entry has too. Such files are marked, and the
// rest need no search from then on.
#pragma once

#include <set>
#include <span>

#include "replica/group.h"
#include "servers/common/context.h"
#include "servers/storage/records.pb.h"

namespace wick::files {

// `skipped` is the total of all name groups, which changes whenever one of them may have gone back.
Result<void> raise_doubt(Group& group, uint64_t skipped);
// Within a command.
void record_doubt(Transaction& transaction, uint64_t skipped);
proto::Doubt read_doubt(View& view);
bool is_doubted(View& view, uint64_t file);
// Whether it is doubted, and no recount has cleared it.
bool needs_search(View& view, uint64_t file);
// Within a command.
void record_recount(Transaction& transaction, uint64_t skipped);
bool counts_a_name(const proto::FileRecord& record);
// Those that count a name, among the next `limit` files. It moves `after` on, or to 0 at the end.
std::vector<uint64_t> doubted_files(View& view, uint64_t& after, size_t limit);

inline constexpr size_t kFilesPerSearch = 16384;

// Pairs of a file and the number of a reference.
using References = std::set<std::pair<uint64_t, uint64_t>>;
// Those that the files count. A bare file needs no name, so it gives none.
References counted_references(View& view, std::span<const uint64_t> files);
// For one or more files of one group. It finds every entry that exists throughout the search, however it is
// renamed.
Result<References> search_names(ServerContext& context, std::span<const uint64_t> files);
// Does nothing unless a recount is due. It is a search, so it ends any other for this group's files.
Result<void> recount_all(ServerContext& context, Group& group);

}  // namespace wick::files
