// What a directory remembers of the appends to its files.
//
// A mount that hears no answer to a save of a log must find out whether its lines were added. The bytes
// cannot tell, since another machine may have added the same ones, and a log's older versions are not kept.
// Nor can the entry, which may have been moved or replaced. So each saver has a record of its own.
#pragma once

#include "protocol/directory.pb.h"
#include "servers/directory/name_group.h"

namespace wick::directory {

proto::LastSave last_save(View& view, uint64_t directory, uint64_t saver);
// Refuses a step if another with its number has taken effect.
Result<void> check_not_saved(View& view, const stored::Step& step);
void remember_save(Transaction& transaction, const stored::Step& step);
// Whether a record may be erased at this log time.
bool is_old_save(std::string_view record, Duration time);

}  // namespace wick::directory
