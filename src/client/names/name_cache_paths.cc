// Fetching the names on many paths, in rounds that each ask all groups at once.
#include <algorithm>
#include <unordered_set>

#include "client/locate/locator.h"
#include "client/names/leased_names.h"
#include "client/names/path_survey.h"
#include "protocol/directory_cache.wick.h"
#include "protocol/request_limits.h"

namespace wick {
namespace {

constexpr int kMostRounds = 64;
constexpr size_t kCallsAtOnce = 64;
constexpr size_t kMostAwaitedStarts = 8;
constexpr size_t kLongestPath = 4096;
// A request leaves room for its lease, and for the one path that takes it over this size.
constexpr size_t kBytesInARequest = kPathsRequestLimits.bytes - 2 * kLongestPath;
constexpr size_t kBytesForEachStart = Capability::kWireSize + 24;
static_assert(kBytesInARequest / kBytesForEachStart < kPathsRequestLimits.fields - 1);

struct PathsCall {
  GroupId group = 0;
  proto::PathsRequest request = {};  // With no starts, the group's lease is only renewed.
  size_t bytes = 0;
};

// Turns gaps into calls. It asks for nothing twice, so the rounds end even if some names cannot be cached.
class CallPlanner {
 public:
  std::deque<PathsCall> calls_for(const std::deque<PathSurvey::Gap>& gaps) {
    std::deque<PathsCall> calls;
    std::array<PathsCall*, kMostGroups> open{};
    for (const PathSurvey::Gap& gap : gaps) {
      const GroupId group = group_of(gap.directory.object);
      std::string* paths = nullptr;
      const auto add = [&](std::string_view path) {
        if (path.size() > kLongestPath || !is_new(gap.directory, path)) return false;
        PathsCall*& call = open.at(group);
        if (call == nullptr || call->bytes > kBytesInARequest) {
          call = &calls.emplace_back(group);
          paths = nullptr;
        }
        if (paths == nullptr) {
          proto::PathsRequest::Start& start = *call->request.add_starts();
          start.set_capability(gap.directory.wire());
          paths = start.mutable_paths();
          call->bytes += kBytesForEachStart;
        }
        paths->append(path).push_back('\0');
        call->bytes += path.size() + 1;
        return true;
      };
      const bool listed = gap.probably_whole && add({});
      for (const std::string& path : gap.paths) {
        if (!listed || path.contains('/')) add(path);
      }
    }
    return calls;
  }

 private:
  // A collision of hashes only leaves a name to be fetched when it is needed.
  bool is_new(const Capability& directory, std::string_view path) {
    const std::hash<std::string_view> hash;
    return asked_.insert(hash(view_of(directory.check)) ^ hash(path)).second;
  }

  std::unordered_set<size_t> asked_;
};

}  // namespace

Result<void> LeasedNames::fetch_paths(const Client& client, const Port& port, GroupId group,
                                      proto::PathsRequest& request) {
  ++misses_;
  // A lookup in one of the first directories waits for this call, instead of fetching the same names again.
  std::vector<std::shared_ptr<Fetch>> awaited;
  for (proto::PathsRequest::Start& start : *request.mutable_starts()) {
    const Capability directory = WICK_TRY(Capability::from_wire(start.capability()));
    if (awaited.size() < kMostAwaitedStarts) awaited.push_back(begin_fetch({directory.object, true}));
    const Mirror* mirror = mirror_of(directory);
    if (mirror != nullptr && mirror->whole()) start.set_mirrored_at(mirror->index());
  }
  const std::shared_ptr<Fetch> record = begin_fetch({});
  const Leases::Ticket ticket = leases_.ask(group, *request.mutable_lease());
  const proto::PathsReply reply = WICK_TRY(
      proto::DirectoryCacheStub(session_.kernel()).fetch_paths({port}, request, {client.deadline()}));
  for (const proto::FetchReply& part : reply.parts()) {
    std::vector<proto::FetchedDirectory> directories = WICK_TRY(directories_in(part));
    WICK_TRY(keep_all(ticket, part.grant(), directories, *record));
  }
  return {};
}

Result<PrefetchedPaths> LeasedNames::prefetch(const Client& client, const PathPrefetch& wanted) {
  const Client brief = client.briefly();
  const Instant asked = session_.loop().now();
  GroupPorts ports;
  for (GroupId group = kFirstNameGroup; group < kMostGroups; ++group)
    ports[group] = WICK_TRY(session_.locator().group_port(group, brief.deadline()));
  const GroupId top = group_of(wanted.root.object);
  if (top < kFirstNameGroup || top >= kMostGroups || wanted.root.port != ports[top])
    return fail(Code::bad_capability, "the capability is not for a directory of this cluster");

  // Tasks of one job that start together need much the same names, so one of them fetches first.
  const std::pair key(wanted.root.object, wanted.hints);
  fetched_.wait_for([&] { return !prefetching_.contains(key); }, brief.deadline());
  const bool first = !wanted.hints.empty() && prefetching_.insert(key).second;
  const Finally done([&] {
    if (!first) return;
    prefetching_.erase(key);
    fetched_.notify_all();
  });

  CallPlanner planner;
  for (int round = 0; round < kMostRounds; ++round) {
    const PathSurvey survey(directories_, ports, wanted);
    std::deque<PathsCall> calls = planner.calls_for(survey.gaps());
    for (GroupId group = kFirstNameGroup; group < kMostGroups; ++group) {
      if (!survey.groups()[group] || std::ranges::count(calls, group, &PathsCall::group) != 0) continue;
      if (leases_.use(group) <= asked) calls.emplace_back(group);
    }
    if (calls.empty()) {
      const bool hints_served = round == 0 && !wanted.hints.empty();
      return PrefetchedPaths{survey.entries(), hints_served ? std::string(wanted.hints) : survey.hints()};
    }
    ++session_.loop().counter("name_prefetch_rounds_total");
    WICK_TRY(parallel_for(session_.loop(), calls.size(), kCallsAtOnce, [&](size_t index) {
      PathsCall& call = calls[index];
      if (call.request.starts().empty()) return leases_.catch_up(call.group, brief.deadline());
      return fetch_paths(brief, ports[call.group], call.group, call.request);
    }));
  }
  return PrefetchedPaths{std::vector<std::optional<Entry>>(wanted.paths.size()), std::string(wanted.hints)};
}

}  // namespace wick
