#include "servers/catalogue/salvage_entries.h"

#include <algorithm>
#include <map>
#include <ranges>
#include <unordered_set>

#include "servers/catalogue/mending_calls.h"

namespace wick::files {
namespace {

using proto::CountedName;
using proto::MendingStub;
using Member = std::pair<uint64_t, uint64_t>;  // A set, and a number within it.
using Inode = std::pair<uint64_t, uint64_t>;   // A file, or 0 for a symlink, and a serial.

// A name that is renamed just before its turn is met in the next round. Their number is limited, since sound
// links that are changing look faulty too.
constexpr int kMostRounds = 4;

struct Survey {
  std::map<Member, CountedName> members;
  std::multimap<Member, CountedName> linked;
  std::vector<std::pair<Inode, uint64_t>> sets;  // One for each live name.
  // The names of the inodes that the round before found to be divided. All names would take too much memory.
  std::map<Inode, std::vector<CountedName>> divided;
  std::unordered_set<uint64_t> sighted;
  std::vector<proto::HandedOver> handovers;

  void take(const proto::Mentions& page) {
    for (const CountedName& each : page.members()) members[{each.set(), each.member()}] = each;
    for (const CountedName& each : page.linked()) linked.emplace(Member(each.set(), each.member()), each);
    for (const CountedName& each : page.names()) {
      const Inode inode(each.file(), each.serial());
      sets.emplace_back(inode, each.set());
      if (divided.contains(inode)) divided[inode].push_back(each);
    }
    sighted.insert(page.sightings().begin(), page.sightings().end());
    handovers.insert(handovers.end(), page.handovers().begin(), page.handovers().end());
  }

  // An inode is divided if it has several names, and one of them is in no set.
  Survey next_round() {
    Survey next;
    std::ranges::sort(sets);
    for (size_t index = 1; index < sets.size(); ++index) {
      const auto& [inode, set] = sets[index - 1];
      if (set == 0 && inode == sets[index].first) next.divided.try_emplace(inode);
    }
    return next;
  }
};

Result<void> shelter_handovers(const MendingCalls& calls, Survey& survey) {
  // The latest copy has the latest attributes.
  std::ranges::sort(survey.handovers, std::greater(), &proto::HandedOver::made);
  for (const proto::HandedOver& each : survey.handovers) {
    if (survey.sighted.insert(each.id()).second)
      WICK_TRY(calls.mend(each.group(), &MendingStub::shelter_handover, each, each.id()));
  }
  return {};
}

// Returns whether every member had just one entry, in its place, and every entry a member.
Result<bool> mend_sets(const MendingCalls& calls, const Survey& survey) {
  bool agreed = true;
  for (const auto& [member, entry] : survey.linked) {
    const auto known = survey.members.find(member);
    if (known != survey.members.end() && survey.linked.count(member) == 1 &&
        known->second.directory() == entry.directory() && known->second.name() == entry.name())
      continue;
    agreed = false;
    WICK_TRY(calls.mend(group_of(entry.directory()), &MendingStub::count_again, entry, entry.file()));
  }
  for (const auto& [member, record] : survey.members) {
    if (survey.linked.contains(member)) continue;
    agreed = false;
    WICK_TRY(calls.mend(group_of_link_set(record.set()), &MendingStub::uncount, record, record.set()));
  }
  return agreed;
}

Result<void> unite(const MendingCalls& calls, const std::vector<CountedName>& names) {
  const auto first = std::ranges::max_element(names, {}, &CountedName::set);
  for (const CountedName& name : names) {
    if (name.set() != 0 || &name == &*first) continue;
    proto::TwoNames both;
    *both.mutable_first() = *first;
    *both.mutable_second() = name;
    WICK_TRY(calls.mend(group_of(name.directory()), &MendingStub::count_together, both, name.file()));
  }
  return {};
}

}  // namespace

Result<void> salvage_entries(ServerContext& context, GroupId group) {
  const MendingCalls calls(context);
  proto::GivenUpFiles wanted;
  wanted.set_group(group);
  Survey survey;
  for (int round = 0; round < kMostRounds; ++round) {
    WICK_TRY(calls.list(wanted, std::bind_front(&Survey::take, &survey)));
    if (round == 0) WICK_TRY(shelter_handovers(calls, survey));
    const bool agreed = WICK_TRY(mend_sets(calls, survey));
    for (const auto& names : survey.divided | std::views::values) WICK_TRY(unite(calls, names));
    context.loop().offload([&] { survey = survey.next_round(); });
    if (agreed && survey.divided.empty()) break;
  }
  return {};
}

}  // namespace wick::files
