// The class of a call, from the capability that it is made with and the pass that its caller shows. Client
// and server work it out alike. Neither has been verified by then, but a forgery is refused when its turn
// comes.
#pragma once

#include "protocol/cluster.h"
#include "protocol/lease.wick.h"
#include "protocol/locate.wick.h"
#include "protocol/process.wick.h"
#include "wick/kernel.h"

namespace wick {

inline Urgency class_of_call(const Capability& capability, Operation operation, const Capability* pass) {
  constexpr std::array<Operation, 3> kUpkeepServices{
      proto::FinderService::kNumber, proto::LeaseService::kNumber, proto::PoolService::kNumber};
  const ObjectKind kind = kind_of(capability.object);
  const ObjectKind caller = pass != nullptr ? kind_of(pass->object) : ObjectKind();
  if (std::ranges::count(kUpkeepServices, operation >> 16) > 0 || kind == ObjectKind::server_pass ||
      caller == ObjectKind::server_pass) {
    return Urgency::upkeep;
  }
  if (kind == ObjectKind::pool_pass || caller == ObjectKind::pool_pass) return Urgency::running_job;
  return kind == ObjectKind::run_pass || kind == ObjectKind::job ? Urgency::new_job : Urgency::background;
}

}  // namespace wick
