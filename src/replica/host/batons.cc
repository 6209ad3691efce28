#include "replica/host/batons.h"

namespace wick::replica {
namespace {

static_assert(kMostGroups <= 64);

// The server may have ended between syncing one more frame and acknowledging anything in it.
bool fits(const Baton& baton, uint64_t mark) { return mark - baton.mark() <= 1; }

}  // namespace

Batons::Batons(ServerId self, const std::string& found, uint64_t random) : self_(self) {
  next_.set_server(self);
  next_.set_mark(random);
  BatonRecord record;
  if (!record.ParseFromString(found)) return;
  for (const Baton& baton : record.batons()) keep(baton);
}

std::string Batons::wire() const {
  BatonRecord record;
  for (const auto& [server, baton] : held_) *record.add_batons() = baton;
  return record.SerializeAsString();
}

GroupSet Batons::begin_at(uint64_t mark) {
  found_mark_ = mark;
  return take(give_back(sought()));
}

GroupSet Batons::take(const Baton& own) {
  // A frame of this run has made a newer one, which gains the groups with the next.
  if (own.groups() != 0) held_.try_emplace(self_, own);
  return own.groups();
}

Baton Batons::sought() const {
  Baton sought;
  sought.set_server(self_);
  sought.set_mark(found_mark_);
  return sought;
}

bool Batons::begin_frame(GroupSet groups) {
  next_.set_mark(next_.mark() + 1);
  next_.set_groups(groups.to_ullong());
  const auto own = held_.find(self_);
  if (own == held_.end() || (own->second.groups() & ~next_.groups()) == 0) return false;
  own->second.set_groups(own->second.groups() & next_.groups());
  return true;
}

std::optional<Baton> Batons::give_up() {
  auto own = held_.extract(self_);
  return own ? std::optional(std::move(own.mapped())) : std::nullopt;
}

Baton Batons::give_back(const Baton& sought) {
  const auto found = held_.find(sought.server());
  if (found == held_.end() || !fits(found->second, sought.mark())) return {};
  return std::move(held_.extract(found).mapped());
}

}  // namespace wick::replica
