// A client channel's slots. Each holds one exchange at a time, and its sequence only rises.
#pragma once

#include <vector>

#include "kernel/wire/packet.h"

namespace wick::kernel {

class Exchange;

class SlotTable {
 public:
  struct Slot {
    uint32_t sequence = 0;
    Exchange* exchange = nullptr;
  };

  bool has_room() const { return !free_.empty() || slots_.size() < kMaxSlots; }
  // There are as many slots as have ever been in use at once.
  const std::vector<Slot>& all() const { return slots_; }
  uint64_t tickets_issued() const { return issued_; }

  // Takes the slot that was used last, so that the server keeps as few replies as it can.
  Ticket occupy(Exchange& exchange) {
    if (free_.empty()) {
      free_.push_back(slots_.size());
      slots_.emplace_back();
    }
    const uint16_t index = free_.back();
    free_.pop_back();
    slots_[index].exchange = &exchange;
    ++issued_;
    return {index, ++slots_[index].sequence};
  }

  void vacate(Ticket ticket) {
    slots_[ticket.slot].exchange = nullptr;
    free_.push_back(ticket.slot);
  }

  // Null if that exchange has ended.
  Exchange* find(Ticket ticket) const {
    const bool current = ticket.slot < slots_.size() && slots_[ticket.slot].sequence == ticket.sequence;
    return current ? slots_[ticket.slot].exchange : nullptr;
  }

 private:
  std::vector<Slot> slots_;
  std::vector<uint16_t> free_;
  uint64_t issued_ = 0;
};

}  // namespace wick::kernel
