#include "replica/host/batons.h"

#include <utility>

namespace wick::replica {
namespace {

static_assert(kMostGroups <= 64);

// The server may have ended between syncing one more frame and acknowledging anything in it.
bool fits(const Baton& baton, uint64_t mark) {
  return mark - baton.mark() <= 1 || (baton.has_next_mark() && mark == baton.next_mark());
}

void reserve(Baton& baton, uint64_t receipt) {
  baton.set_reserved_groups(baton.groups() | baton.reserved_groups());
  baton.clear_groups();
  baton.set_receipt(receipt);
}

}  // namespace

Batons::Batons(ServerId self, const std::string& found, uint64_t random)
    : self_(self), last_receipt_made_(random) {
  next_.set_server(self);
  next_.set_mark(random);
  BatonRecord record;
  if (!record.ParseFromString(found)) return;
  for (const Baton& baton : record.batons()) held_[baton.server()] = baton;
  receipt_ = record.receipt();
}

std::string Batons::wire() const {
  BatonRecord record;
  for (const auto& [server, baton] : held_) *record.add_batons() = baton;
  record.set_receipt(receipt_);
  return record.SerializeAsString();
}

// The log

bool Batons::vouch_for(const Frame& last) const {
  const auto own = held_.find(self_);
  return own != held_.end() && own->second.groups() != 0 && fits(own->second, last.mark());
}

GroupSet Batons::begin_at(const Frame& last) {
  log_mark_ = last.mark();
  log_seeks_ = last.sought_groups() != 0;
  sought_mark_ = log_seeks_ ? last.sought_mark() : last.mark();
  sought_groups_ = log_seeks_ ? last.sought_groups() : UINT64_MAX;
  const auto own = held_.find(self_);
  if (own == held_.end() || !fits(own->second, log_mark_)) return {};
  own->second.set_mark(log_mark_);
  own->second.clear_next_mark();
  sought_groups_ = last.sought_groups() & ~own->second.groups();
  return own->second.groups();
}

bool Batons::begin_frame(Frame& frame, GroupSet groups) {
  next_.set_mark(next_.mark() + 1);
  next_.set_groups(groups.to_ullong());
  next_seeks_ = seeks();
  frame.set_mark(next_.mark());
  frame.set_sought_mark(seeks() ? sought_mark_ : 0);
  frame.set_sought_groups(sought_groups_);
  const auto found = held_.find(self_);
  if (found == held_.end() || found->second.mark() != log_mark_) return false;
  Baton& own = found->second;
  if (fits(own, next_.mark()) && (own.groups() & ~next_.groups()) == 0) return false;
  own.set_next_mark(next_.mark());
  own.set_groups(own.groups() & next_.groups());
  return true;
}

void Batons::end_frame() {
  held_[self_] = next_;
  log_mark_ = next_.mark();
  log_seeks_ = next_seeks_;
}

// Fetching

Baton Batons::make_query() {
  if (receipt_ == 0) receipt_ = ++last_receipt_made_;
  Baton query;
  query.set_server(self_);
  query.set_mark(sought_mark_);
  query.set_receipt(receipt_);
  return query;
}

GroupSet Batons::take(const Baton& own) {
  if (!seeks() || own.groups() == 0 || !fits(own, sought_mark_)) return {};
  const uint64_t gained = own.groups() & std::exchange(sought_groups_, 0);
  receipt_ = 0;
  Baton& held = held_[self_];
  held.set_groups(gained | (held.mark() == log_mark_ ? held.groups() : 0));
  held.set_server(self_);
  held.set_mark(log_mark_);
  // A frame may be on its way.
  held.set_next_mark(next_.mark());
  next_.set_groups(next_.groups() | gained);
  return gained;
}

// Passing on

std::vector<Baton> Batons::to_pass_on() const {
  std::vector<Baton> batons;
  for (const auto& [server, baton] : held_) {
    const bool will_be_sought = server != self_ || (baton.mark() == log_mark_ && !log_seeks_ && !next_seeks_);
    if ((baton.groups() | baton.reserved_groups()) != 0 && !baton.given_back() && will_be_sought)
      batons.push_back(baton);
  }
  return batons;
}

Baton Batons::make_offer(Baton baton) {
  reserve(baton, ++last_receipt_made_);
  return baton;
}

bool Batons::give_up(const Baton& offer) {
  if (!held_.contains(offer.server()) || held_.at(offer.server()).given_back()) return false;
  held_.erase(offer.server());
  if (offer.server() == self_) receipt_ = offer.receipt();
  return true;
}

void Batons::take_back(const Baton& baton) {
  held_[baton.server()] = baton;
  if (baton.server() == self_) receipt_ = 0;
}

// Keeping

bool Batons::keep(const Baton& baton) {
  Baton& held = held_[baton.server()];
  // One that was never fetched may be passed on long after it has lapsed.
  if (held.groups() != 0 && baton.receipt() != 0 && baton.progress() < held.progress()) return true;
  const bool ends_reservation = baton.groups() != 0 && baton.receipt() != 0;
  if (ends_reservation && (held.receipt() != baton.receipt() || held.given_back())) return false;
  held = baton;
  return true;
}

Baton Batons::give_back(const Baton& query) {
  const auto found = held_.find(query.server());
  if (found == held_.end()) return {};
  Baton& held = found->second;
  if (!fits(held, query.mark()) || (held.groups() == 0 && held.receipt() != query.receipt())) return {};
  reserve(held, query.receipt());
  held.set_given_back(true);
  Baton baton = held;
  baton.set_groups(held.reserved_groups());
  return baton;
}

}  // namespace wick::replica
