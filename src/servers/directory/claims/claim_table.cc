#include "servers/directory/claims/claim_table.h"

#include <algorithm>
#include <ranges>

#include "protocol/claim_limits.h"
#include "servers/directory/keys.h"

namespace wick::directory {
namespace {

// These limits decide the outcome of commands, so every member must use the same values.
constexpr size_t kMostClaims = 250'000;
constexpr size_t kMostForEachClaimant = 8192;

stored::Claim::Kind kind_for(proto::ClaimTerms::Purpose purpose) {
  if (purpose == proto::ClaimTerms::GUARD) return stored::Claim::GUARD;
  if (purpose == proto::ClaimTerms::WATCH) return stored::Claim::WATCH;
  return purpose == proto::ClaimTerms::INTENT ? stored::Claim::INTENT : stored::Claim::NAME;
}

}  // namespace

Result<stored::Claim> new_claim(const Call& call, const proto::ClaimTerms& terms, uint64_t claimant,
                                stored::Claim::Kind kind) {
  if (terms.id() == 0) return fail(Code::invalid, "a claim needs an id");
  stored::Claim claim;
  claim.set_id(terms.id());
  claim.set_kind(kind == stored::Claim::NAME ? kind_for(terms.purpose()) : kind);
  if (is_intent(claim)) {
    if (std::cmp_greater(terms.locks_size(), kMostLockDigests + 1))
      return fail(Code::too_large, "an output was written under too many locks");
    *claim.mutable_locks() = terms.locks();
    std::ranges::sort(*claim.mutable_locks());
    claim.set_has_looked(terms.has_looked());
    if (terms.has_preview()) *claim.mutable_preview() = terms.preview();
    if (terms.renews()) claim.set_fate(stored::Claim::REVOKED);
  }
  claim.set_claimant(claimant != 0 ? claimant : terms.id());
  claim.set_port(WICK_TRY(Port::from_wire(terms.port())).wire());
  claim.set_address(call.from.packed());
  const Capability pass = call.pass.value_or(call.capability);
  claim.set_account(sequence_of(pass.object));
  claim.set_pass(pass.wire());
  claim.set_hides(kind == stored::Claim::RESERVATION && terms.hides());
  if (kind == stored::Claim::RESERVATION) claim.set_part_of(terms.part_of());
  claim.set_staged(kind == stored::Claim::PENDING_VERSION && terms.staged());
  claim.set_is_guess(claim.kind() == stored::Claim::NAME && terms.is_guess());
  claim.set_lapses(terms.lapses());
  claim.set_number(terms.number());
  claim.set_lapsed(claim.staged());
  if (kind == stored::Claim::DIRECTORY || claim.is_guess())
    claim.set_spares(std::min(terms.spares(), kMostSpares));
  return claim;
}

const stored::Claim* ClaimTable::find(uint64_t id) const {
  const auto found = claims_.find(id);
  return found == claims_.end() ? nullptr : &found->second;
}

void ClaimTable::gather(bool lock, uint64_t object, std::optional<std::string_view> name,
                        Claims& found) const {
  for (auto each = by_subject_.lower_bound({lock, object, std::string(name.value_or("")), 0});
       each != by_subject_.end(); ++each) {
    const auto& [its_lock, its_object, its_name, id] = *each;
    if (its_lock != lock || its_object != object || (name && its_name != *name)) return;
    found.push_back(&claims_.at(id));
  }
}

ClaimTable::Claims ClaimTable::in_directory(uint64_t directory, std::string_view name) const {
  Claims found;
  if (claims_.empty()) return found;
  if (!name.empty()) gather(false, directory, "", found);
  gather(false, directory, name.empty() ? std::nullopt : std::optional(name), found);
  return found;
}

const stored::Claim* ClaimTable::on_directory(uint64_t directory) const {
  Claims found;
  gather(false, directory, "", found);
  return found.empty() ? nullptr : found.front();
}

ClaimTable::Claims ClaimTable::on_lock(stored::Claim::Kind kind, uint64_t file) const {
  Claims found;
  gather(true, file, std::nullopt, found);
  std::erase_if(found, [&](const stored::Claim* claim) { return claim->kind() != kind; });
  return found;
}

ClaimTable::Claims ClaimTable::of(const ByClaimant& index, uint64_t claimant) const {
  Claims found;
  for (auto each = index.lower_bound({claimant, 0}); each != index.end() && each->first == claimant; ++each) {
    found.push_back(&claims_.at(each->second));
  }
  return found;
}

bool ClaimTable::hides(uint64_t directory, std::string_view name) const {
  return std::ranges::any_of(in_directory(directory, name),
                             [](const stored::Claim* claim) { return forbids_caching(*claim); });
}

bool ClaimTable::lets_name(const stored::Claim& claim, const stored::Step& step) const {
  const stored::Claim* pending = is_guard(claim) ? find(step.put().pending()) : nullptr;
  return pending != nullptr && !pending->lapsed();
}

ClaimTable::Subject ClaimTable::subject_of(const stored::Claim& claim) {
  return {is_lock(claim), claim.object(), claim.name(), claim.id()};
}

std::optional<stored::Claim> ClaimTable::replace(uint64_t id, std::optional<stored::Claim> claim) {
  std::optional<stored::Claim> before;
  if (auto old = claims_.extract(id)) {
    before = std::move(old.mapped());
    by_subject_.erase(subject_of(*before));
    by_claimant_.erase({before->claimant(), id});
    unanswered_.erase({before->claimant(), id});
  }
  if (claim) {
    by_subject_.insert(subject_of(*claim));
    by_claimant_.emplace(claim->claimant(), id);
    if (claim->has_silence()) unanswered_.emplace(claim->claimant(), id);
    claims_.emplace(id, *std::move(claim));
  }
  return before;
}

Result<void> ClaimTable::put(Transaction& transaction, stored::Claim claim) {
  if (const stored::Claim* old = find(claim.id())) {
    if (old->kind() != claim.kind() || subject_of(*old) != subject_of(claim))
      return fail(Code::invalid, "that id is another claim's");
    claim.set_first_ticket(old->first_ticket());
  } else {
    const auto held = std::distance(by_claimant_.lower_bound({claim.claimant(), 0}),
                                    by_claimant_.upper_bound({claim.claimant(), UINT64_MAX}));
    if (claims_.size() >= kMostClaims || std::cmp_greater_equal(held, kMostForEachClaimant))
      return fail(Code::no_space, "too many files are locked or being created at once");
    claim.set_first_ticket(transaction.index());
  }
  if (claim.ticket() == 0) {
    claim.set_ticket(transaction.index());
    claim.set_granted(transaction.time().count());
  }
  const uint64_t id = claim.id();
  transaction.put(key::claim(id), claim.SerializeAsString());
  undo_.emplace_back(id, replace(id, std::move(claim)));
  return {};
}

void ClaimTable::erase(Transaction& transaction, uint64_t id) {
  if (!claims_.contains(id)) return;
  transaction.erase(key::claim(id));
  undo_.emplace_back(id, replace(id, std::nullopt));
}

void ClaimTable::end_command(bool succeeded) {
  if (!succeeded) {
    for (auto& [id, before] : undo_ | std::views::reverse) replace(id, std::move(before));
  }
  undo_.clear();
}

void ClaimTable::reload(View& view) {
  *this = {};
  view.scan(key::kClaims, prefix_end(key::kClaims), [&](std::string_view, std::string_view value) {
    auto claim = parse_record<stored::Claim>(value);
    const uint64_t id = claim.id();
    replace(id, std::move(claim));
    return true;
  });
}

}  // namespace wick::directory
