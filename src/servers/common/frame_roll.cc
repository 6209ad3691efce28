#include "servers/common/frame_roll.h"

#include <algorithm>
#include <ranges>

namespace wick {
namespace {

constexpr size_t kMostMembers = 8192;
constexpr size_t kLongestFrame = 256;
// Neighbouring frames see nearly the same scene. The further seniors shorten the way down a wave.
constexpr std::array<size_t, 4> kSeniors = {1, 2, 4, 8};
// A frame that overtakes its seniors has tiles for them.
constexpr std::array<size_t, 2> kJuniors = {1, 2};
// Other shots use some of the same textures. Only the latest are taken, or a small shot would serve all.
constexpr size_t kFurthestStranger = 32;
constexpr size_t kMostStrangers = 5;
// However many jobs there are, their calls are spaced so as to take about a twentieth of the leader's loop.
constexpr Duration kTurnForACall = 1ms;
constexpr Duration kFirstPause = 200ms;
constexpr Duration kLaterPause = 2s;
constexpr Duration kLongestPause = 30s;

}  // namespace

size_t FrameRoll::enrol(const Member& member, bool is_new) {
  const auto found = std::ranges::find_if(members_, [&](const Member& each) {
    return each.shot == member.shot && each.address == member.address;
  });
  if (found != members_.end() && found->port == member.port && !is_new) return found - members_.begin();
  if (found != members_.end()) members_.erase(found);
  if (members_.size() == kMostMembers) members_.pop_front();
  members_.push_back(member);
  return members_.size() - 1;
}

bool FrameRoll::is_before(size_t one, size_t other) const {
  return std::tie(members_[one].frame, one) < std::tie(members_[other].frame, other);
}

std::vector<size_t> FrameRoll::mates_in_shot(size_t own) const {
  std::vector<size_t> seniors;
  std::vector<size_t> juniors;
  std::optional<size_t> latest;
  for (size_t other = 0; other < members_.size(); ++other) {
    if (other == own || members_[other].shot != members_[own].shot) continue;
    (is_before(other, own) ? seniors : juniors).push_back(other);
    if (other < own) latest = other;
  }
  std::vector<size_t> mates;
  const auto take = [&](std::vector<size_t>& side, std::span<const size_t> places, size_t on_machine,
                        const auto& is_nearer) {
    const auto sort_nearest = [&](std::vector<size_t>& among, size_t count) {
      count = std::min(count, among.size());
      std::ranges::partial_sort(among, among.begin() + static_cast<ptrdiff_t>(count), is_nearer);
      return count;
    };
    const size_t sorted = sort_nearest(side, places.back());
    for (const size_t place : places) {
      if (place <= sorted) mates.push_back(side[place - 1]);
    }
    // Their bytes cross no link.
    std::erase_if(side, [&](size_t other) { return members_[other].address.ip != members_[own].address.ip; });
    std::ranges::copy(side | std::views::take(sort_nearest(side, on_machine)), std::back_inserter(mates));
  };
  take(seniors, kSeniors, 2, [&](size_t later, size_t earlier) { return is_before(earlier, later); });
  take(juniors, kJuniors, 1, [&](size_t earlier, size_t later) { return is_before(earlier, later); });
  // The neighbours may have run long ago, and lost their tiles since.
  if (latest) mates.push_back(*latest);
  return mates;
}

// Two of one shot would have much the same.
std::vector<size_t> FrameRoll::strangers_for(size_t own) const {
  std::vector<size_t> strangers;
  for (size_t back = 1; back <= std::min(own, kFurthestStranger) && strangers.size() < kMostStrangers;
       ++back) {
    const auto has_its_shot = [&](size_t one) { return members_[one].shot == members_[own - back].shot; };
    if (!has_its_shot(own) && std::ranges::none_of(strangers, has_its_shot)) strangers.push_back(own - back);
  }
  return strangers;
}

Result<proto::JoinReply> FrameRoll::join(const proto::JoinRequest& request, uint32_t ip) {
  if (request.frame().size() > kLongestFrame) return fail(Code::invalid, "the frame's numbers are too many");
  const Address address{ip, static_cast<uint16_t>(request.udp_port())};
  const size_t own =
      enrol({request.shot(), address, WICK_TRY(Port::from_wire(request.port())), request.frame()},
            request.is_new());
  proto::JoinReply reply;
  std::vector<Address> named = {address};
  for (const std::vector<size_t>& others : {mates_in_shot(own), strangers_for(own)}) {
    for (const size_t other : others) {
      const Member& member = members_[other];
      if (std::ranges::count(named, member.address) > 0) continue;
      named.push_back(member.address);
      proto::JoinReply::Mate& mate = *reply.add_mates();
      mate.set_port(member.port.wire());
      mate.set_address(member.address.packed());
      mate.set_is_senior(member.shot == request.shot() && is_before(other, own));
    }
  }
  const Instant now = loop_.now();
  next_turn_ = std::clamp(next_turn_ + kTurnForACall, now, now + kLongestPause);
  reply.set_pause_ms(std::max(request.is_new() ? kFirstPause : kLaterPause, next_turn_ - now) / 1ms);
  return reply;
}

}  // namespace wick
