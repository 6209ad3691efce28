// Getting a receipt on a writer's behalf.
//
// A server that has restarted may have lost its disk, so a group takes only receipts of its present run, and
// none from a server that is leaving. The leader exchanges any other before the commit, which costs the
// writer only time.
#pragma once

#include "replica/group.h"
#include "servers/common/context.h"
#include "servers/storage/chunk_store.h"
#include "servers/storage/records.pb.h"

namespace wick::files {

// Has `to` check or fetch the bytes, and returns what would make it one more holder. Only the record's size
// and content are used.
Result<proto::CopyMove> request_copy(ServerContext& context, const proto::ServerRecord& to, uint64_t file,
                                     const proto::FileRecord& record, Need need,
                                     std::string_view lender = {});

// On the leader. Returns the files whose moves were refused, or may have been.
std::vector<uint64_t> commit_moves(Group& group, const proto::CopyMoves& all);

// On the leader: has `to` check or fetch the bytes, and makes it a holder in place of `from`.
Result<void> change_holder(ServerContext& context, Group& group, uint64_t file,
                           const proto::FileRecord& record, ServerId from, const proto::ServerRecord& to,
                           Need need);

// Has the two other holders read their whole copies, and returns what would then drop that of `from`.
Result<proto::CopyMove> plan_drop(ServerContext& context, uint64_t file, const proto::FileRecord& record,
                                  ServerId from);

// On the leader: replaces the receipts of departing servers, of earlier runs, and of clocks that were set
// back. Their signatures have been checked.
Result<void> renew_receipts(ServerContext& context, Group& group, proto::UploadProof& proof);

}  // namespace wick::files
