// The order of the writes to a declared output, which tasks publish long after they have made them.
//
// An *intent* is a claim whose ticket is the place of such a write. A change that belongs after it
// *overtakes* it. If that change is another task's blind write, the two would have ended the same way on one
// disk, so the earlier one goes into the history. Any other change may rest on the version that the earlier
// write should have replaced, so that write is refused.
#pragma once

#include "servers/directory/claims/claim_table.h"

namespace wick::directory {

// Whether the claim is an intent for a write under one of these locks.
bool was_written_under(const stored::Claim& claim, const google::protobuf::RepeatedField<uint64_t>& locks);

// For a claim that is being granted. If it is an intent on record, it keeps what still holds of that.
void renew_intent(const ClaimTable& claims, stored::Claim& claim);

Result<void> check_intent(const ClaimTable& claims, const stored::Step& put);
// For a step that is held. It may be finished after its task has ended and released the intent.
void copy_intent(const ClaimTable& claims, stored::Step& step);
// For a step that is being performed. Ends its own intent and marks those that it overtakes. False if it
// belongs before the name's present version.
bool take_place(ClaimTable& claims, Transaction& transaction, const stored::Step& step);

}  // namespace wick::directory
