#include "servers/storage/usage_survey.h"

#include "client/locate/cluster_map.h"

namespace wick::files {
namespace {

constexpr Duration kAbsentAfter = 1s;
constexpr Duration kSurveyEvery = 1500ms;
constexpr Duration kSurveyTime = 2s;
constexpr Duration kUnevenFor = 30s;
// How far a server may be from its share of the bytes before files are moved.
constexpr double kUnevenShare = 0.2;
// Chance alone leaves a nearly empty cluster uneven, so a difference must also be this share of the disk,
// except for a while after a server has joined.
constexpr double kLeastShareOfDisk = 0.01;
constexpr Duration kLongestWelcome = 10min;
constexpr double kLeastUnevenBytes = 16 << 20;

bool differs_much(const UsageSurvey::Usage& usage, double least_share_of_disk) {
  double stored = 0;
  double total = 0;
  for (const auto& [server, disk] : usage) {
    stored += static_cast<double>(disk.stored());
    total += static_cast<double>(disk.total());
  }
  return std::ranges::any_of(usage, [&](const auto& entry) {
    const auto size = static_cast<double>(entry.second.total());
    const double fair = stored / total * size;
    return std::abs(static_cast<double>(entry.second.stored()) - fair) >
           std::max({kUnevenShare * fair, least_share_of_disk * size, kLeastUnevenBytes});
  });
}

}  // namespace

bool is_absent(const ServerContext& context, const proto::ClusterMap& map, ServerId server) {
  const proto::ServerRecord* record = find_server(map, server);
  if (record != nullptr && record->state() == proto::ServerRecord::GONE) return true;
  return context.replicas.absence(server) > kAbsentAfter;
}

Result<void> require_admitted(const ServerContext& context) {
  if (context.replicas.is_admitted()) return {};
  return fail(Code::unavailable, "a server takes no files until the others have admitted it");
}

UsageSurvey::Usage UsageSurvey::usage(const proto::ClusterMap& map) {
  Loop& loop = context_.loop();
  const Semaphore::Held turn = asking_.acquire();
  if (loop.now() < asked_at_ + kSurveyEvery && map.version() == map_version_) return usage_;
  Usage answers;
  std::ignore = parallel_for(loop, map.servers_size(), map.servers_size(), [&](size_t index) -> Result<void> {
    const proto::ServerRecord& server = map.servers(static_cast<int>(index));
    if (server.state() != proto::ServerRecord::ACTIVE || is_absent(context_, map, server.id())) return {};
    const Via via{loop.now() + kSurveyTime, WICK_TRY(Port::from_wire(server.port()))};
    const auto usage = proto::CopiesStub(context_.kernel()).usage(context_.keys.server_pass(), {}, via);
    if (usage && usage->total() > 0) answers[server.id()] = *usage;
    return {};
  });
  asked_at_ = loop.now();
  map_version_ = map.version();
  const ServerId newest = answers.empty() ? 0 : answers.rbegin()->first;
  if (newest_ == 0) {
    for (const proto::ServerRecord& server : map.servers()) newest_ = std::max(newest_, server.id());
  } else if (newest > newest_) {
    newest_ = newest;
    welcome_ends_ = loop.now() + kLongestWelcome;
  }
  if (differs_much(answers, loop.now() < welcome_ends_ ? 0 : kLeastShareOfDisk)) {
    uneven_at_ = loop.now();
  } else if (newest == newest_) {
    welcome_ends_ = Instant::min();
  }
  return usage_ = std::move(answers);
}

uint64_t UsageSurvey::last_free(ServerId server) const {
  const auto found = usage_.find(server);
  return found == usage_.end() ? 0 : found->second.free();
}

bool UsageSurvey::saw_unevenness() const { return context_.loop().now() < uneven_at_ + kUnevenFor; }

bool UsageSurvey::is_uneven() const {
  return saw_unevenness() ||
         std::ranges::any_of(usage_, [](const auto& entry) { return entry.second.saw_unevenness(); });
}

}  // namespace wick::files
