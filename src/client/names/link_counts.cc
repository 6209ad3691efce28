#include "client/names/link_counts.h"

#include "client/locate/locator.h"
#include "platform/encoding.h"
#include "protocol/directory_cache.wick.h"

namespace wick {
namespace {

constexpr size_t kMostCounts = 1 << 18;

}  // namespace

LinkCounts::LinkCounts(Session& session) : session_(session), leases_(session.leases()) {
  leases_.add_cache(*this);
}

Result<uint32_t> LinkCounts::get(uint64_t set, Instant deadline) {
  const GroupId group = group_of_link_set(set);
  if (group < kFirstNameGroup || group >= kMostGroups) return fail(Code::corrupt, "the entry is malformed");
  const auto cached = counts_.find(set);
  if (cached != counts_.end() && leases_.use(group) > session_.loop().now()) return cached->second;
  const Port port = WICK_TRY(session_.locator().group_port(group, deadline));
  proto::LinkCountRequest request;
  request.set_set(set);
  const Leases::Ticket ticket = leases_.ask(group, *request.mutable_lease());
  const auto reply =
      WICK_TRY(proto::DirectoryCacheStub(session_.kernel()).count_links({port}, request, {deadline}));
  if (leases_.accept(ticket, reply.grant()) &&
      leases_.still_current(group, reply.grant(), link_sets_object(group))) {
    if (counts_.size() == kMostCounts) counts_.clear();
    counts_[set] = reply.names();
  }
  return reply.names();
}

void LinkCounts::forget(uint64_t object, std::string_view name) {
  if (kind_of(object) != ObjectKind::link_sets) return;
  if (name.size() != sizeof(uint64_t)) return forget_group(group_of(object));
  counts_.erase(get_big_endian<uint64_t>(name.data()));
}

void LinkCounts::forget_group(GroupId group) {
  std::erase_if(counts_, [group](const auto& each) { return group_of_link_set(each.first) == group; });
}

}  // namespace wick
