#include "servers/catalogue/mending_calls.h"

#include <spdlog/spdlog.h>

#include <map>

#include "servers/common/growth.h"

namespace wick::files {
namespace {

constexpr Duration kCallTime = 5s;
constexpr Duration kPagePause = 5ms;  // The pause gives callers priority.

}  // namespace

Via MendingCalls::to(GroupId group) const {
  return context_.to_group(group, context_.loop().now() + kCallTime);
}

Result<void> MendingCalls::unless_hopeless(const Result<proto::Nothing>& mended, uint64_t object) {
  if (mended) return {};
  const Code code = mended.error().code;
  if (code != Code::denied && code != Code::exists && code != Code::invalid) return fail(mended.error());
  spdlog::warn("cannot mend the name of object {:016x}: {}", object, mended.error().message);
  return {};
}

Result<void> MendingCalls::list(const proto::GivenUpFiles& wanted,
                                const std::function<void(const proto::Mentions&)>& take) const {
  const proto::MendingStub stub(context_.kernel());
  // All groups must be noting renames before any is read.
  std::map<GroupId, proto::MentionsCursor> cursors;
  WICK_TRY(for_each_name_group(context_, [&](GroupId group) -> Result<void> {
    proto::MentionsCursor cursor = WICK_TRY(stub.begin(context_.keys.server_pass(), wanted, to(group)));
    cursors[group] = std::move(cursor);
    return {};
  }));
  return for_each_name_group(context_, [&](GroupId group) -> Result<void> {
    if (!cursors.contains(group)) return fail(Code::busy, "a group has been added meanwhile");
    for (proto::MentionsCursor cursor = cursors[group];; context_.loop().sleep_for(kPagePause)) {
      const proto::Mentions page = WICK_TRY(stub.list(context_.keys.server_pass(), cursor, to(group)));
      take(page);
      if (page.next().empty()) return {};
      cursor.set_from(page.next());
    }
  });
}

}  // namespace wick::files
