// A call may fail only if faults took something that it needed, at most 5 s before it ended. Otherwise a
// cluster that refused everything would keep every promise.
#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <ranges>
#include <set>

#include "tools/verify/verdict.h"

namespace wick::verify {
namespace {

using Nodes = std::set<std::string, std::less<>>;

constexpr int64_t kReach = Duration(kTimeToReach).count();
constexpr size_t kFewestCopies = 2;

Nodes nodes_of(const Event& fault) {
  Nodes nodes;
  for (const auto name : std::views::split(fault.other, ',')) nodes.emplace(name.begin(), name.end());
  return nodes;
}

std::string workstation_of(const Event& call) { return call.client.substr(0, call.client.find('.')); }

bool is_one_of(const Event& fault, std::initializer_list<std::string_view> subjects) {
  return std::ranges::count(subjects, fault.subject) > 0;
}

bool is_partition(const Event& fault) { return fault.subject.ends_with("partition"); }
bool spoils_copies(const Event& fault) {
  return is_one_of(fault, {"old disk", "wiped disk", "damaged disk"});
}
bool takes_its_nodes(const Event& fault) {
  return !is_partition(fault) && !is_one_of(fault, {"clock jump", "retirement", "new server"});
}
// Such a server has no baton, so it is of no use until the others have answered it.
bool needs_recovery(const Event& fault) {
  return spoils_copies(fault) || is_one_of(fault, {"power loss", "copy of a disk"});
}

// What was missing at some time in a period.
struct Losses {
  Nodes nodes;  // Also services that were moving.
  std::vector<const Event*> partitions;
  Nodes spoiled;  // The servers that may lack copies.
  size_t majority = SIZE_MAX;
  bool room = false;

  Nodes servers_lost_to(const std::string& node) const {
    Nodes lost;
    std::ranges::copy_if(nodes, std::inserter(lost, lost.end()), is_server);
    for (const Event* partition : partitions) {
      const Nodes side = nodes_of(*partition);
      for (uint64_t number = 0; number < partition->value; ++number) {
        std::string server = fmt::format("s{}", number);
        if (side.contains(server) != side.contains(node)) lost.insert(std::move(server));
      }
    }
    return lost;
  }

  bool strand(const std::string& node) const {
    return nodes.contains(node) || servers_lost_to(node).size() >= majority;
  }

  bool hide_a_file_from(const std::string& node) const {
    Nodes lacking = servers_lost_to(node);
    lacking.insert(spoiled.begin(), spoiled.end());
    return lacking.size() >= kFewestCopies;
  }

  static bool is_server(const std::string& name) {
    return name.size() > 1 && name[0] == 's' && name.find_first_not_of("0123456789", 1) == std::string::npos;
  }
};

class Excuses {
 public:
  explicit Excuses(const Events& events) {
    for (const Event& event : events) {
      if (event.kind == Kind::fault) faults_.push_back(&event);
      if (event.kind == Kind::audit && event.ok()) audits_[event.subject].emplace(event.began, event.ended);
      if (event.kind == Kind::execution) first_homes_.emplace(event.subject, event.client);
      if (event.kind == Kind::fault && event.subject == kServiceMove)
        moves_[event.other].emplace(event.began, event.client);
    }
  }

  bool cover_call(const Event& call) const {
    // Nothing is promised to a caller that gives up sooner.
    if (call.timeout <= kReach && call.ended - call.began >= call.timeout / 10 * 9) return true;
    const Losses losses = between(call.ended - kReach, call.ended);
    const std::string workstation = workstation_of(call);
    if (call.error == Code::no_space) return losses.room && losses.strand(workstation);
    if (losses.strand(workstation)) return true;
    if (call.kind != Kind::call) return touches_files(call) && losses.hide_a_file_from(workstation);
    return losses.nodes.contains(call.subject) || losses.strand(home_of(call));
  }

  bool cover_job(const Event& submit, const Event& result) const {
    const Losses losses = between(submit.began - kReach, result.ended);
    return losses.strand(result.other);
  }

 private:
  static bool touches_files(const Event& call) {
    constexpr std::array kKinds = {Kind::put,  Kind::lookup, Kind::list,  Kind::save,
                                   Kind::read, Kind::use,    Kind::forge, Kind::output};
    return std::ranges::count(kKinds, call.kind) > 0;
  }

  // Where the service was last sent, or else where it first ran.
  std::string home_of(const Event& call) const {
    if (const auto moves = moves_.find(call.subject); moves != moves_.end()) {
      if (const auto next = moves->second.upper_bound(call.ended); next != moves->second.begin())
        return std::prev(next)->second;
    }
    const auto home = first_homes_.find(call.subject);
    return home == first_homes_.end() ? "" : home->second;
  }

  int64_t next_success(std::string_view audit, int64_t after) const {
    const auto times = audits_.find(audit);
    if (times == audits_.end()) return Event::kUnended;
    const auto next = times->second.lower_bound(after);
    return next == times->second.end() ? Event::kUnended : next->second;
  }

  Losses between(int64_t from, int64_t to) const {
    Losses losses;
    for (const Event* fault : faults_) {
      if (fault->began > to) continue;
      const Nodes nodes = nodes_of(*fault);
      if (spoils_copies(*fault) && next_success(kRested, fault->ended) >= from)
        losses.spoiled.insert(nodes.begin(), nodes.end());
      if ((needs_recovery(*fault) ? next_success(kServing, fault->ended) : fault->ended) < from) continue;
      if (fault->version != 0) losses.majority = std::min<size_t>(losses.majority, fault->version);
      if (is_partition(*fault) && fault->value <= kMostServersInARecord) losses.partitions.push_back(fault);
      if (takes_its_nodes(*fault)) losses.nodes.insert(nodes.begin(), nodes.end());
      losses.room |= fault->subject == "full disk";
    }
    return losses;
  }

  static constexpr uint64_t kMostServersInARecord = 1000;

  std::vector<const Event*> faults_;
  std::map<std::string, std::map<int64_t, int64_t>, std::less<>> audits_;  // Ends, by beginnings.
  std::map<std::string, std::string> first_homes_;
  std::map<std::string, std::map<int64_t, std::string>> moves_;
};

}  // namespace

void judge_failures(const Events& events, Verdict& verdict) {
  const Excuses excuses(events);
  std::map<std::string, const Event*> submits;
  for (const Event& event : events) {
    if (event.kind == Kind::submit) submits[event.subject] = &event;
    if (event.kind == Kind::result && event.value == kShouldSucceed && event.version == 0) {
      const Event* submit = submits[event.subject];
      if (submit != nullptr && !excuses.cover_job(*submit, event))
        verdict.violate(kCalls, "a job failed, though no fault took what it needed", {submit, &event});
    }
    // Only calls have timeouts, and none has in the records of release 0.3.0.
    if (event.timeout == 0 || event.last || event.ended == Event::kUnended || !is_excusable(event)) continue;
    if (!event.note.starts_with(kOvertaken) && !excuses.cover_call(event))
      verdict.violate(kCalls, "a call failed, though no fault took what it needed", {&event});
  }
}

}  // namespace wick::verify
