#include "mount/drafts/unheard_appends.h"

#include <algorithm>
#include <ranges>

#include "client/claims/claimant.h"
#include "protocol/directory.wick.h"

namespace wick::mount {
namespace {

constexpr uint64_t kCompareStep = 1 << 20;

}  // namespace

bool UnheardAppends::may_arrive(const std::optional<Entry>& current) const {
  return base ? current && current->capability.same_object(base->capability) : !current;
}

// Nothing if the entry cannot tell.
Result<std::optional<uint64_t>> UnheardAppends::ask_entry(const Client& client, const Target& log) const {
  proto::LookupRequest request;
  request.add_names(log.names.front());
  request.set_claimant(claimant_of(client));
  request.set_appender(appender);
  const Result<proto::LookupReply> reply =
      proto::DirectoryStub(client.session.kernel()).lookup(log.start, request, {client.deadline()});
  if (!reply && reply.error().code != Code::not_found) return fail(reply.error());
  if (!reply || reply->entry().serial() != serial) return std::nullopt;
  const uint64_t last = reply->last_append();
  if (ends.contains(last)) return ends.at(last);
  // A later number is another draft's, and has taken the place of any of these.
  const bool none_arrived = last != 0 ? last < ends.begin()->first : reply->remembers_from() <= version;
  return none_arrived ? std::optional(from) : std::nullopt;
}

Result<uint64_t> UnheardAppends::added_through(const Client& client, const Target& log,
                                               const std::optional<Entry>& current, Draft& draft) const {
  if (const std::optional<uint64_t> known = WICK_TRY(ask_entry(client, log))) return *known;
  const uint64_t start = base ? base->size : 0;
  if (!current || current->serial != serial || current->size < start) {
    // Another machine made the log first.
    if (!base) return from;
    return fail(Code::io, "it was replaced while the outcome of a save was unknown");
  }
  uint64_t through = from;
  for (const uint64_t end : ends | std::views::values) {
    if (end - from > current->size - start) break;
    for (uint64_t offset = through; offset < end; offset += kCompareStep) {
      const uint64_t size = std::min(kCompareStep, end - offset);
      const Bytes theirs = WICK_TRY(Files(client).read(current->file(), start + offset - from, size));
      if (WICK_TRY(draft.read(offset, size)).view() != theirs.view()) return through;
    }
    through = end;
  }
  return through;
}

}  // namespace wick::mount
