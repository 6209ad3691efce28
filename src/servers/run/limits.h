// Counted limits, such as licences. An attempt holds its units from before it starts until its ending has
// been recorded, and a new leader counts them again from the placements, so no failover can exceed one.
//
// A lost attempt may still be running on a processor that is only cut off. Its units are withheld until that
// processor is heard to be rid of it, or must have killed it because its lease ran out.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "servers/run/journal.h"
#include "servers/run/unit_tally.h"

namespace wick::run {

using Uses = google::protobuf::RepeatedPtrField<proto::LimitUse>;

class Limits {
 public:
  struct Limit {
    std::optional<uint32_t> count;  // None once it has been lifted.
    bool per_machine = false;       // The tasks on one processor share their units.
    UnitTally held;                 // With those that are withheld.
    UnitTally withheld;
    UnitTally held_by_services;  // Only by lasting ones, so waiting does not free these.

    uint64_t in_use() const { return held.total(per_machine); }
    uint64_t free(uint64_t given_back = 0) const {
      return count ? *count - std::min<uint64_t>(*count, in_use() - given_back) : UINT32_MAX;
    }
    // Whether a task with that many units may start there. None may while more are in use than there are.
    bool admits(uint32_t units, uint64_t processor) const {
      return !count || (in_use() <= *count && free(per_machine ? held.shared_on(processor) : 0) >= units);
    }
  };

  Limits(Loop& loop, Journal& journal) : loop_(loop), journal_(journal) {}

  Result<void> load();

  const std::map<std::string, Limit>& all() const { return limits_; }
  const Limit& at(const std::string& name) const;
  Result<void> set(const proto::LimitSetting& setting);
  bool admit(const Uses& uses, uint64_t processor) const;

  void take(uint64_t processor, const Uses& uses);
  void give_back(uint64_t processor, const Uses& uses);
  // For a lasting service, after `take` and before `give_back` or `withhold`.
  void note_service_lasts(uint64_t processor, const Uses& uses);
  void note_service_ended(uint64_t processor, const Uses& uses);

  // In place of `give_back`, for an attempt that was lost.
  void withhold(uint64_t processor, uint64_t epoch, const Uses& uses);
  // Returns whether any units came free.
  bool hear(uint64_t processor, const proto::Heartbeat& heartbeat);
  void expire();

 private:
  struct Withheld {
    Uses uses;
    Instant since;
  };
  using Holder = std::pair<uint64_t, uint64_t>;  // The processor and the epoch.
  using WithheldUnits = std::map<Holder, Withheld>;

  void enter(Holder holder, const Uses& uses);
  bool release_if(WithheldUnits::iterator from, WithheldUnits::iterator to,
                  const std::function<bool(uint64_t epoch, Duration age)>& is_over);

  Loop& loop_;
  Journal& journal_;
  std::map<std::string, Limit> limits_;
  WithheldUnits withheld_;
};

}  // namespace wick::run
