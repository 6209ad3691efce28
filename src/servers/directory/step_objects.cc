// The steps that make a directory, take a claim or revoke a file.
#include <algorithm>

#include "protocol/gates.h"
#include "replica/skipped_numbers.h"
#include "servers/common/authors.h"
#include "servers/common/first_generation.h"
#include "servers/directory/claims/intents.h"
#include "servers/directory/keys.h"
#include "servers/directory/reading.h"
#include "servers/directory/steps.h"

namespace wick::directory {

using stored::Step;

Result<void> Steps::take_claim(const Step& step, uint64_t directory) {
  stored::Claim claim = step.claim();
  claim.set_object(directory);
  claim.set_name(std::string(name_of_claim(step, claim.kind())));
  if (claim.spares() > 0 && claim.first_spare() == 0) {
    claim.set_first_spare(take_sequences(claim.spares()));
    claim.set_spare_generation(first_generation(transaction_));
  }
  if (is_open(Gate::claims_with_grants, transaction_.version())) {
    claim.set_grant(step.grant());
    claim.set_membership(step.membership());
  }
  renew_intent(names_.claims(), claim);
  return names_.claims().put(transaction_, std::move(claim));
}

uint64_t Steps::take_sequences(uint64_t count) {
  auto counters = get_record<stored::DirectoryCounters>(transaction_, key::kCounters)
                      .value_or(stored::DirectoryCounters());
  const uint64_t first = std::max(counters.last_sequence(), sequence_of(kRootDirectory)) + 1;
  note_format(counters, format_, transaction_.wall_time());
  counters.set_last_sequence(first + count - 1);
  transaction_.put(key::kCounters, counters.SerializeAsString());
  return first + skipped_numbers(transaction_);
}

Result<void> Steps::use_spare(const Step& step) {
  const stored::Claim* found = names_.claims().find(step.spare_of());
  const uint64_t used = found == nullptr ? 0 : sequence_of(step.object()) - found->first_spare() + 1;
  if (used == 0 || used > found->spares()) return fail(Code::fenced, "a claim on a directory has been lost");
  stored::Claim claim = *found;
  claim.set_first_spare(claim.first_spare() + used);
  claim.set_spares(claim.spares() - used);
  return names_.claims().put(transaction_, std::move(claim));
}

Result<void> Steps::create(const Step& step) {
  // An earlier attempt at the same call keeps the claim's id until its part has been aborted.
  if (const stored::Claim* earlier = step.has_claim() ? names_.claims().find(step.claim().id()) : nullptr) {
    const auto directory = find_directory(transaction_, earlier->object());
    if (directory && is_held(*directory, {})) return held_up();
  }
  if (step.spare_of() != 0) WICK_TRY(use_spare(step));
  created_ = step.spare_of() != 0 ? step.object()
                                  : object_number(names_.id(), ObjectKind::directory, take_sequences(1));
  const stored::Claim* source = names_.claims().find(step.spare_of());
  created_generation_ = source != nullptr ? source->spare_generation() : first_generation(transaction_);
  stored::Directory directory = step.create();
  directory.set_generation(created_generation_);
  if (directory.modified() == 0) directory.set_modified(transaction_.wall_time());
  transaction_.put(key::directory(created_), directory.SerializeAsString());
  if (!step.has_claim()) return {};
  if (source == nullptr || !source->is_guess()) return take_claim(step, created_);
  // A claim on a name soon ends, so it hands its other numbers on.
  stored::Claim emptied = *source;
  Step inheriting = step;
  inheriting.mutable_claim()->set_first_spare(emptied.first_spare());
  inheriting.mutable_claim()->set_spares(emptied.spares());
  inheriting.mutable_claim()->set_spare_generation(emptied.spare_generation());
  emptied.clear_spares();
  WICK_TRY(names_.claims().put(transaction_, std::move(emptied)));
  return take_claim(inheriting, created_);
}

Result<void> Steps::revoke_file(const Step& step) {
  if (has_ended(transaction_, GrantId{step.grant()})) return grant_has_ended();
  transaction_.observe({step.object()});
  if (WICK_TRY(names_.catalogue().generation(transaction_, step.object())) != step.generation()) {
    return fail(Code::bad_capability, "the file's capability has been revoked");
  }
  names_.catalogue().revoke(transaction_, step.object(), step.skipped(), step.by_name());
  if (step.has_by()) record_revocation(transaction_, step.object(), step.by(), false);
  return {};
}

}  // namespace wick::directory
