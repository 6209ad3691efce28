// The accounts that may rush anyone's job. The right grants nothing else, and ends with the account.
#pragma once

#include "servers/run/journal.h"
#include "servers/run/keys.h"

namespace wick::run {

// May block.
inline Result<bool> is_wrangler(Journal& journal, uint64_t account) {
  return WICK_TRY(journal.get_bytes(key(Table::wrangler, account))).has_value();
}

inline void set_wrangler(Journal& journal, uint64_t account, bool granted) {
  granted ? journal.put(key(Table::wrangler, account)) : journal.erase(key(Table::wrangler, account));
}

}  // namespace wick::run
