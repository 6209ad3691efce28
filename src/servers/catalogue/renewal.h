// Getting a receipt on a writer's behalf.
//
// A server that has restarted may have lost its disk, so a group takes only receipts of its present run, and
// none from a server that is leaving. The leader exchanges any other before the commit, which costs the
// writer only time.
#pragma once

#include "replica/group.h"
#include "servers/common/context.h"
#include "servers/storage/records.pb.h"

namespace wick::files {

// Has the server check or fetch the bytes. Only the record's size and content are used.
Result<proto::Receipt> request_copy(ServerContext& context, const proto::ServerRecord& server,
                                    const proto::FileRecord& record);

// On the leader: has `to` check or fetch the bytes, and makes it a holder in place of `from`.
Result<void> change_holder(ServerContext& context, Group& group, uint64_t file,
                           const proto::FileRecord& record, ServerId from, const proto::ServerRecord& to);

// On the leader: replaces the receipts of departing servers, of earlier runs, and of clocks that were set
// back. Their signatures have been checked.
Result<void> renew_receipts(ServerContext& context, Group& group, proto::UploadProof& proof);

}  // namespace wick::files
