// What an entry remembers of the latest appends to its file.
//
// A mount that hears no answer to a save of a log must find out whether its lines were added. The bytes
// cannot tell, since another machine may have added the same ones, and a log's older versions are not kept.
#pragma once

#include "protocol/directory.pb.h"
#include "servers/directory/records.pb.h"

namespace wick::directory {

// For an entry that takes the place of `old`, which may be null.
void remember_appends(const stored::Entry* old, const proto::Rewrite& rewrite, stored::Entry& entry);
void tell_last_append(const stored::Entry& entry, uint64_t appender, proto::LookupReply& reply);

}  // namespace wick::directory
