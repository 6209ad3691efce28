#include "replica/raft/log.h"

#include <utility>

namespace wick::replica {

Position Log::last() const {
  if (slots_.empty()) return base_;
  return {slots_.back().entry.term(), base_.index + slots_.size()};
}

uint64_t Log::term_at(uint64_t index) const { return index == base_.index ? base_.term : at(index).term(); }

uint64_t Log::bytes_through(uint64_t index) const {
  return index == base_.index ? base_bytes_ : slots_.at(index - base_.index - 1).bytes_through;
}

bool Log::holds(Position position) const {
  return position.index >= base_.index && position.index <= last().index &&
         term_at(position.index) == position.term;
}

bool Log::has_had(Position position) const {
  return position.index < base_.index ? terms_.include(position) : holds(position);
}

const Members& Log::earlier_members() const {
  return memberships_[memberships_.size() < 2 ? 0 : memberships_.size() - 2];
}

void Log::append(LogEntry entry) {
  if (entry.has_members()) memberships_.push_back(entry.members());
  const uint64_t bytes = bytes_through(last().index) + sizeof(Slot) + entry.data().size();
  slots_.push_back({std::move(entry), bytes});
  terms_.note(last());
}

void Log::truncate_after(uint64_t index) {
  slots_.resize(index - base_.index);
  terms_.truncate_after(index);
  while (memberships_.size() > 1 && members().index() > index) memberships_.pop_back();
}

void Log::discard_through(uint64_t index) {
  if (index <= base_.index) return;
  const Position base{term_at(index), index};
  base_bytes_ = bytes_through(index);
  slots_.erase(slots_.begin(), slots_.begin() + static_cast<ptrdiff_t>(index - base_.index));
  base_ = base;
  while (memberships_.size() > 1 && memberships_[1].index() <= index) memberships_.pop_front();
}

void Log::restart_at(Position base) {
  *this = {};
  base_ = base;
}

void Log::rest_on(Position applied, const Members& members, Terms terms) {
  if (!holds(applied)) restart_at(applied);
  terms_ = std::move(terms);
  for (uint64_t index = applied.index + 1; index <= last().index; ++index)
    terms_.note({term_at(index), index});
  while (!memberships_.empty() && memberships_.front().index() <= applied.index) memberships_.pop_front();
  memberships_.push_front(members);
}

void Log::replay(const LogRecord& record) {
  const Position previous{record.previous_term(), record.previous_index()};
  if (holds(previous)) {
    truncate_after(previous.index);
  } else {
    restart_at(previous);
  }
  for (const LogEntry& entry : record.entries()) append(entry);
}

}  // namespace wick::replica
