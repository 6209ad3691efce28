#include "servers/directory/handovers.h"

#include "protocol/gates.h"
#include "servers/directory/keys.h"
#include "servers/directory/reading.h"

namespace wick::directory {

bool is_only_an_entry(const stored::Entry& entry) {
  return kind_of(entry) != EntryKind::file && !entry.home() && entry.serial() != 0;
}

void note_handover(Transaction& transaction, const stored::Step& step) {
  if (!step.remove().moves() || !is_open(Gate::handovers, transaction.version())) return;
  const auto entry = get_record<stored::Entry>(transaction, key::entry(step.object(), step.name()));
  if (!entry || !is_only_an_entry(*entry)) return;
  stored::PastEntry copy;
  *copy.mutable_entry() = *entry;
  copy.set_log_time(transaction.time().count());
  transaction.put(key::handover(step.object(), step.name(), entry->version()), copy.SerializeAsString());
}

}  // namespace wick::directory
