#include "node/disk/sound_copies.h"

#include <map>

#include "client/locate/cluster_map.h"
#include "client/locate/locator.h"
#include "protocol/monitor.wick.h"

namespace wick {
namespace {

constexpr Duration kAnswerTime = 1s;

using Copy = proto::NodeStatus::Group;
using SoundCopies = std::map<ServerId, Copy>;

// The most up-to-date copy says who the members are.
bool has_majority(const SoundCopies& sound, ServerId self) {
  if (sound.empty()) return false;
  const Copy& latest =
      std::ranges::max_element(sound, {}, [](const auto& each) { return each.second.applied(); })->second;
  int lead = 0;
  for (const ServerId member : latest.members()) {
    if (member != self) lead += sound.contains(member) ? 1 : -1;
  }
  return lead > 0;
}

}  // namespace

bool others_are_sound(Session& session, ServerId self) {
  const auto map = session.locator().known();
  std::vector<SoundCopies> sound(open_groups(*map));
  std::ignore = parallel_for(
      session.loop(), map->servers_size(), map->servers_size(), [&](size_t index) -> Result<void> {
        const proto::ServerRecord& server = map->servers(static_cast<int>(index));
        if (server.id() == self) return {};
        const Capability monitor{.port = Port::from_wire(server.port()).value_or(Port())};
        const auto status = proto::MonitorStub(session.kernel())
                                .status(monitor, {}, {.deadline = session.loop().now() + kAnswerTime});
        for (int group = 0; status && group < status->groups_size(); ++group) {
          if (group == std::ssize(sound)) sound.emplace_back();
          if (status->groups(group).sound()) sound[group][server.id()] = status->groups(group);
        }
        return {};
      });
  return std::ranges::all_of(sound, [&](const SoundCopies& copies) { return has_majority(copies, self); });
}

}  // namespace wick
