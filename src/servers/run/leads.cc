#include "servers/run/leads.h"

#include <fmt/format.h>

#include <algorithm>

#include "client/jobs/shows.h"
#include "client/names/custody.h"
#include "protocol/descriptor.h"
#include "protocol/gates.h"
#include "protocol/show.wick.h"
#include "protocol/show_names.h"
#include "servers/common/silence.h"
#include "servers/run/keys.h"
#include "servers/run/views.h"

namespace wick::run {
namespace {

constexpr Duration kPatience = 2s;
// Beyond these, a job's show is looked up only when a lead asks.
constexpr size_t kMostShowFinders = 256;
// No folder had the show's name, so the job goes by that alone.
constexpr uint64_t kNoDirectory = 1;

Result<bool> came_through_same_show(Grants& grants, GrantId one, GrantId other) {
  if (one == GrantId::none) return false;
  const proto::GrantRecord ones = WICK_TRY(grants.describe(one));
  const proto::GrantRecord others = WICK_TRY(grants.describe(other));
  const auto is_same_show = [](const proto::Anchor& left, const proto::Anchor& right) {
    return left.kind() == proto::Anchor::SHOW && right.kind() == proto::Anchor::SHOW &&
           left.directory() == right.directory();
  };
  return std::ranges::find_first_of(ones.anchors(), others.anchors(), is_same_show) != ones.anchors().end();
}

Result<std::optional<Entry>> folder_at(Session& session, const Capability& root, const std::string& path) {
  const Client client{session, {.root = root}, kPatience};
  const Result<Target> target = Target::parse(root, path);
  const Result<Entry> found = target ? Names(client).lookup(*target) : fail(target.error());
  if (!found && is_outage(found.error())) return fail(Code::busy, "a name group is not answering");
  return found && found->kind == EntryKind::directory ? std::optional(*found) : std::nullopt;
}

// A member's path leads to their own show, whatever has that name by now.
Result<uint64_t> directory_of_show(Farm& farm, Job& job) {
  Session& session = farm.context.session;
  const auto process = WICK_TRY(farm.attempts.descriptor_of(job));
  const Capability root = Capability::from_wire(process->root()).value_or(Capability());
  const std::string path = fmt::format("/{}/{}", kShowsFolder, job.record.show());
  // Anybody can serve some other port, and must not be called.
  const GroupId group = group_of(root.object);
  if (group >= kFirstNameGroup && group < kMostGroups &&
      root.port == farm.context.keys.group_key(group).port) {
    std::optional<Entry> folder = WICK_TRY(folder_at(session, root, path));
    if (folder && (folder->is_show || root.object == kRootDirectory)) return folder->capability.object;
    if (root.object == kRootDirectory) return kNoDirectory;
    // The member may have only one folder of it.
    if (folder && show_at(process->directory()) == job.record.show())
      folder = WICK_TRY(folder_at(session, root, process->directory()));
    if (folder && folder->capability.grant != GrantId::none) {
      const proto::GrantRecord record = WICK_TRY(farm.grants.describe(folder->capability.grant));
      const auto show = std::ranges::find(record.anchors(), proto::Anchor::SHOW, &proto::Anchor::kind);
      if (show != record.anchors().end()) return show->directory();
    }
  }
  const Capability top = WICK_TRY(busy_if_silent(present_capability(
      session, farm.context.keys.server_pass(), kRootDirectory, session.loop().now() + kPatience)));
  const std::optional<Entry> folder = WICK_TRY(folder_at(session, top, path));
  return folder ? folder->capability.object : kNoDirectory;
}

Result<uint64_t> find_show(Farm& farm, Job& job) {
  if (job.record.show_directory() != 0) return job.record.show_directory();
  const uint64_t directory = WICK_TRY(directory_of_show(farm, job));
  if (farm.journal.closed()) return fail(Code::busy);
  if (job.record.show_directory() != 0 || job.record.forgotten()) return job.record.show_directory();
  job.record.set_show_directory(directory);
  job.record_changed = true;
  farm.jobs.changed(job);
  return directory;
}

Result<void> bound_cancelled_tasks_of(Farm& farm, Job& job, const Steerer& steerer) {
  const bool is_owner = steerer.account == job.record.account() || steerer.account == kFounderAccount;
  const bool may_change = is_owner ? !job.record.leads_root().empty() : steerer.lead != GrantId::none;
  if (job.tasks.count(proto::CANCELLED) == 0 || !may_change) return {};
  const Result<std::string> bound =
      is_owner ? std::string() : bound_for_retry(farm, job, steerer.lead, steerer.root);
  if (!bound) {
    return fail(bound.error().code,
                fmt::format("that would bring back job {}, and {}", job.id(), bound.error().message));
  }
  for (Span rest = job.tasks.all(); !rest.empty();) {
    WICK_TRY(farm.journal.pace());
    if (job.record.forgotten()) return {};
    const Span slice = rest.take(kSlice);
    farm.journal.charge(slice.end - slice.first);
    for (uint32_t task = slice.first; task < slice.end; ++task) {
      if (job.tasks[task].state == proto::CANCELLED) job.tasks.set_led(task, !bound->empty());
    }
    if (!bound->empty()) job.record.set_leads_root(*bound);
    job.record_changed = true;
    farm.jobs.changed(job);
  }
  return {};
}

}  // namespace

void find_show_soon(Farm& farm, const std::shared_ptr<Job>& job) {
  if (job->record.show().empty() || !is_open(Gate::shows, farm.journal.version()) || farm.journal.closed() ||
      farm.show_finders.size() >= kMostShowFinders)
    return;
  farm.show_finders.spawn([&farm, job] {
    if (find_show(farm, *job)) std::ignore = farm.journal.flush();
  });
}

Result<proto::JobPage> page_for_lead(Farm& farm, proto::JobQuery query, Rights rights) {
  const ServerContext& context = farm.context;
  const Capability show = WICK_TRY(Capability::from_wire(query.lead()));
  // Anybody can serve some other port, and answer with any name.
  const GroupId group = group_of(show.object);
  if (group < kFirstNameGroup || group >= kMostGroups || show.port != context.keys.group_key(group).port)
    return fail(Code::bad_capability, "that capability is not for a show");
  WICK_TRY(require_rights(show, kRead | kWrite | kDestroy));
  const Via via = context.to_group(group, context.loop().now() + kPatience);
  query.set_show(
      WICK_TRY(busy_if_silent(proto::DirectoryShowsStub(context.kernel()).describe(show, {}, via))).name());
  return job_page(farm, kEveryone, query, rights & (kRead | kWrite), show.grant,
                  [&](Job& job) -> Result<bool> {
                    const uint64_t directory = WICK_TRY(find_show(farm, job));
                    return directory == show.object || directory == kNoDirectory;
                  });
}

Result<std::string> bound_for_retry(Farm& farm, Job& job, GrantId lead, const std::string& leads_root) {
  const auto process = WICK_TRY(farm.attempts.descriptor_of(job));
  if (job.record.service() || has_gateway(*process))
    return fail(Code::denied, "a lead cannot retry a job that is a service or may call one; ask its owner");
  const Capability root = WICK_TRY(Capability::from_wire(process->root()));
  if (WICK_TRY(came_through_same_show(farm.grants, root.grant, lead))) return std::string();
  if (leads_root.empty()) return fail(Code::denied, "a lead needs release 0.6.0 for that");
  return WICK_TRY(Capability::from_wire(leads_root)).wire();
}

Result<void> bound_cancelled_tasks(Farm& farm, const Job& job, const Steerer& steerer) {
  // A parent's id is always lower than its child's, so in this order each comes once.
  for (std::set pending = {job.id()}; !pending.empty();) {
    WICK_TRY(farm.journal.pace());
    const Result<std::shared_ptr<Job>> found = farm.jobs.find(pending.extract(pending.begin()).value());
    if (!found && found.error().code == Code::not_found) continue;
    WICK_TRY(bound_cancelled_tasks_of(farm, *WICK_TRY(found), steerer));
    WICK_TRY(farm.jobs.list_children(**found, [&](uint64_t child) { pending.insert(child); }));
  }
  return {};
}

}  // namespace wick::run
