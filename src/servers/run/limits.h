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

namespace wick::run {

using Uses = google::protobuf::RepeatedPtrField<proto::LimitUse>;

class Limits {
 public:
  struct Limit {
    std::optional<uint32_t> count;  // None once it has been lifted.
    uint64_t in_use = 0;            // With those that are withheld.
    uint64_t withheld = 0;
    uint64_t held_by_services = 0;  // Only by lasting ones, so waiting does not free these.

    uint64_t free() const { return count ? *count - std::min<uint64_t>(*count, in_use) : UINT32_MAX; }
  };

  Limits(Loop& loop, Journal& journal) : loop_(loop), journal_(journal) {}

  Result<void> load();

  const std::map<std::string, Limit>& all() const { return limits_; }
  const Limit& at(const std::string& name) const;
  Result<void> set(const proto::LimitSetting& setting);
  // The first of these that has too few units free, or null.
  const proto::LimitUse* lacking(const Uses& uses) const;

  void take(const Uses& uses);
  void give_back(const Uses& uses);
  // For a lasting service, after `take` and before `give_back` or `withhold`.
  void note_service_lasts(const Uses& uses);
  void note_service_ended(const Uses& uses);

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
