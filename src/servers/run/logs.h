// Attempts' logs in the store. A processor saves a long one as a provisional file. That is written down
// here before it is kept, and destroyed before the record is erased, so that a crash leaks nothing.
//
// While an attempt runs, its log arrives in pieces. They are all that is left if its processor is lost, and
// are swept up as soon as it reports the whole log.
#pragma once

#include "servers/run/attempts.h"

namespace wick::run {

// Makes the log files of a reported ending last as long as the job. A log whose file has gone is left with
// only its end. May block.
Result<void> keep_logs(const ServerContext& context, Journal& journal, const Placement& attempt,
                       proto::Ending& ending);
// Stages the piece. It blocks only if the piece has files.
Result<void> keep_piece(const ServerContext& context, Journal& journal, Placement& attempt,
                        const proto::LogPiece& piece);
Result<proto::LogPiecePage> list_pieces(const ClusterKeys& keys, Journal& journal, const Job& job,
                                        const proto::LogPieceQuery& query, GrantId grant);

// What a job's readers may see: the files become read-only.
void restrict_logs(const ClusterKeys& keys, proto::Ending& ending, GrantId grant);
Result<void> destroy_logs(const ServerContext& context, const proto::Ending& ending);

}  // namespace wick::run
