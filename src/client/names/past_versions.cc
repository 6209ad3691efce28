#include "client/names/past_versions.h"

#include "client/names/name_calls.h"

namespace wick {
namespace {

Result<PastVersion> version_from(proto::HistoryReply::Version&& wire, Instant asked) {
  PastVersion past;
  past.entry = WICK_TRY(name_calls::entry_from(std::move(*wire.mutable_entry())));
  past.ended = wire.ended();
  past.removed = wire.removed();
  past.unfinished = wire.unfinished();
  past.tidied = wire.tidied();
  // An event of a later release is taken for the mildest.
  past.event = proto::HistoryReply::Event_IsValid(wire.event()) ? static_cast<NameEvent>(wire.event())
                                                                : NameEvent::amended;
  past.moved_to = wire.moved_to();
  past.by = author_from(wire.by());
  past.ended_by = author_from(wire.ended_by());
  past.asked = asked;
  past.age = std::max<Duration>(Duration(wire.age()), 0s);
  past.sure_age = std::max<Duration>(Duration(wire.has_sure_age() ? wire.sure_age() : wire.age()), 0s);
  past.moved = wire.moved();
  past.is_followed = wire.is_followed();
  past.ended_at = wire.ended_at();
  return past;
}

}  // namespace

std::string_view ending_name(const PastEntry& past) {
  switch (past.event) {
    case NameEvent::moved:
      return "moved";
    case NameEvent::amended:
      return "amended";
    case NameEvent::revoked:
      return "revoked";
    case NameEvent::forgotten:
      return "forgotten";
    case NameEvent::destroyed:
      return "destroyed";
    case NameEvent::none:
      break;
  }
  if (past.unfinished) return "unfinished";
  return past.removed ? "removed" : "replaced";
}

Author author_from(const proto::Author& wire) {
  if (wire.account() == 0) return {wire.user(), wire.processor(), wire.job()};
  return {wire.user().empty() ? "#" + std::to_string(wire.account()) : wire.user(),
          wire.processor().empty() ? Address{.ip = wire.ip()}.ip_text() : wire.processor(), wire.job()};
}

Result<proto::HistoryReply> each_version(const Client& client, const Capability& directory,
                                         proto::HistoryRequest request, const VersionVisitor& visit) {
  for (;;) {
    const Instant asked = client.session.loop().now();
    proto::HistoryReply reply = WICK_TRY(
        proto::DirectoryStub(client.session.kernel()).history(directory, request, {client.deadline()}));
    for (auto& version : *reply.mutable_versions()) {
      PastVersion past = WICK_TRY(version_from(std::move(version), asked));
      request.set_after_name(past.entry.name);
      request.set_after_version(past.entry.version);
      WICK_TRY(visit(std::move(past)));
    }
    if (reply.more() && !reply.versions().empty()) continue;
    reply.clear_versions();
    return reply;
  }
}

Result<void> each_version(const Client& client, const Capability& directory, const std::string& name,
                          const VersionVisitor& visit) {
  proto::HistoryRequest request;
  request.set_name(name);
  WICK_TRY(each_version(client, directory, std::move(request), visit));
  return {};
}

}  // namespace wick
