#include "client/files/group_choice.h"

#include "client/locate/locator.h"
#include "protocol/file.wick.h"
#include "protocol/outage.h"

namespace wick::files {
namespace {

constexpr Duration kFirstPatience = 250ms;

}  // namespace

Result<GroupId> GroupChoice::choose(Session& session, Instant deadline) {
  Loop& loop = session.loop();
  const uint64_t groups = open_groups(*WICK_TRY(session.locator().map(deadline))) - kFirstNameGroup;
  // The patience grows, since the path may only be slow.
  for (uint64_t turn = loop.random_below(groups), tries = 1;; ++turn, ++tries) {
    const auto group = static_cast<GroupId>(kFirstNameGroup + turn % groups);
    if (loop.now() < trusted_until_[group]) return group;
    const Via via{std::min(deadline, loop.now() + kFirstPatience * static_cast<int64_t>(tries)),
                  WICK_TRY(session.locator().group_port(group, deadline))};
    const auto answer = proto::FileCatalogueStub(session.kernel()).hold({*via.to}, {}, via);
    if (answer || !is_silence(answer.error())) return group;
    if (loop.now() >= deadline || tries >= kMostGroups) return fail(answer.error());
  }
}

}  // namespace wick::files
