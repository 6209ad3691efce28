#include "client/names/past_versions.h"

#include "client/names/name_calls.h"

namespace wick {

Result<void> each_version(const Client& client, const Capability& directory, const std::string& name,
                          const std::function<Result<void>(PastVersion)>& visit) {
  proto::HistoryRequest request;
  request.set_name(name);
  for (;;) {
    const Instant asked = client.session.loop().now();
    proto::HistoryReply reply = WICK_TRY(
        proto::DirectoryStub(client.session.kernel()).history(directory, request, {client.deadline()}));
    for (auto& version : *reply.mutable_versions()) {
      Entry entry = WICK_TRY(name_calls::entry_from(std::move(*version.mutable_entry())));
      request.set_after_name(entry.name);
      request.set_after_version(entry.version);
      WICK_TRY(visit(
          {{std::move(entry), version.ended(), version.removed(), version.unfinished()},
           asked,
           std::max<Duration>(Duration(version.age()), 0s),
           std::max<Duration>(Duration(version.has_sure_age() ? version.sure_age() : version.age()), 0s),
           version.moved()}));
    }
    if (!reply.more() || reply.versions().empty()) return {};
  }
}

}  // namespace wick
