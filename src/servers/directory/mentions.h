// What one group's records say of the things that another salvages. See servers/catalogue/salvage.h.
#pragma once

#include "servers/common/mending.pb.h"
#include "servers/directory/name_group.h"

namespace wick::directory {

proto::CountedName name_of(const stored::Link& link);
Result<proto::Mentions> list_mentions(NameGroup& names, View& view, const proto::MentionsCursor& cursor);

}  // namespace wick::directory
