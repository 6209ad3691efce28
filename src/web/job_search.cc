// Searching all jobs. The run service only lists them, a small page at a time, and the matching is done here.
#include <fmt/format.h>

#include <iterator>
#include <sstream>

#include "client/connect/admin.h"
#include "client/connect/text.h"
#include "client/jobs/jobs_calls.h"
#include "protocol/run.wick.h"
#include "web/views.h"

namespace wick::web {
namespace {

constexpr uint32_t kPageSize = 100;
constexpr int kPagesPerRequest = 20;
constexpr size_t kEnoughMatches = 100;
// After each page the search rests this many times as long as the page took, which leaves the scheduler its
// time.
constexpr int kRestFactor = 9;
constexpr Duration kLongestRest = 100ms;

bool has_state(const proto::JobStatus& job, std::string_view state) {
  if (state == "paused") return job.paused() && job.finished() == 0;
  if (state == "failed" && watch::tasks_in(job, proto::FAILED) > 0) return true;
  return state.empty() || state == watch::state_name(job.state());
}

// Every word must occur in the name, or be the job's id.
bool has_words(const proto::JobStatus& job, const std::string& words) {
  const std::string name = lower_case(cli::printable(job.name()));
  const std::string id = fmt::format("#{}", job.id());
  std::istringstream stream(lower_case(words));
  return std::all_of(
      std::istream_iterator<std::string>(stream), std::istream_iterator<std::string>(),
      [&](const std::string& word) { return name.contains(word) || word == id || word == id.substr(1); });
}

// Only an administrator sees others' jobs, and the names of their owners.
Result<std::map<uint64_t, std::string>> user_names(const Client& client) {
  std::map<uint64_t, std::string> names;
  if (!client.login.admin_pass) return names;
  const std::vector<proto::Account> accounts = WICK_TRY(WICK_TRY(Admin::of(client)).accounts());
  for (const proto::Account& account : accounts) names[account.number()] = cli::printable(account.name());
  return names;
}

}  // namespace

Result<Json> search_view(const Client& client, const JobFilter& filter, uint64_t before) {
  Loop& loop = client.session.loop();
  std::map<uint64_t, std::string> users = WICK_TRY(user_names(client));
  // A part of a name will do, unless it is the whole name of a user.
  const std::string typed = lower_case(filter.user);
  const bool is_whole = !typed.empty() && std::ranges::any_of(users, [&](const auto& each) {
    return lower_case(each.second) == typed;
  });
  const auto is_wanted = [&](const std::string& user) {
    return is_whole ? lower_case(user) == typed : lower_case(user).contains(typed);
  };
  const Capability pass = client.login.admin_pass.value_or(client.login.run_pass);
  proto::JobQuery query;
  query.set_before(before);
  query.set_limit(kPageSize);
  query.set_unfinished(filter.state == "running" || filter.state == "waiting" || filter.state == "paused");
  Json found = Json::array();
  for (int pages = 0; pages < kPagesPerRequest && found.size() < kEnoughMatches; ++pages) {
    const Instant asked = loop.now();
    const auto page = WICK_TRY(
        proto::RunStub(client.session.kernel()).list_jobs(pass, query, WICK_TRY(via_run_group(client))));
    for (const proto::JobStatus& job : page.jobs()) {
      const std::string& user = users[job.account()];
      if (!has_state(job, filter.state) || !is_wanted(user) || !has_words(job, filter.name)) continue;
      found.push_back(job_summary(job));
      found.back()["user"] = user;
    }
    query.set_before(page.next());
    if (page.next() == 0) break;
    loop.sleep_for(std::min(kLongestRest, kRestFactor * (loop.now() - asked)));
  }
  return Json{{"jobs", found}, {"next", query.before()}};
}

}  // namespace wick::web
