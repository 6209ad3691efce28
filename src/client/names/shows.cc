#include "wick/shows.h"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>

#include "client/connect/admin.h"
#include "client/names/after_change.h"
#include "client/names/name_calls.h"
#include "client/names/snapshot_calls.h"
#include "protocol/show.wick.h"
#include "protocol/show_names.h"

namespace wick {
namespace {

using proto::DirectoryShowsStub;
using proto::GuardChange;

constexpr size_t kFoldersAtOnce = 16;
constexpr std::array kRoles = {ShowRole::viewer, ShowRole::artist, ShowRole::lead};

template <typename Operation, typename Request>
auto ask(const Client& client, const Capability& directory, Operation operation, const Request& request) {
  auto reply =
      (DirectoryShowsStub(client.session.kernel()).*operation)(directory, request, {client.deadline()});
  if (!reply && is_from_earlier_release(reply.error()))
    reply = fail(Code::unavailable, "this needs release 0.6.0 on every server: finish the upgrade");
  return reply;
}

ShowRole role_with(Rights rights) {
  if ((rights & kDestroy) != 0) return ShowRole::lead;
  return (rights & kWrite) != 0 ? ShowRole::artist : ShowRole::viewer;
}

Show show_of(const Entry& entry) {
  return {entry.name, entry.capability, role_with(entry.capability.rights)};
}

Target folder_of_shows(const Client& client) { return {client.login.root, {std::string(kShowsFolder)}}; }

Result<void> require_lead(const Capability& directory) {
  if (directory.allows(std::to_underlying(ShowRole::lead))) return {};
  return fail(Code::denied, "only a lead of the show can do that; see `wick show members`");
}

Result<void> change_guard(const Client& client, const Target& place, GuardChange::Action action) {
  GuardChange request;
  *request.mutable_origin() = name_calls::origin_of(client);
  request.set_name(place.names.back());
  request.set_action(action);
  WICK_TRY(ask(client, place.start, &DirectoryShowsStub::set_guard, request));
  return {};
}

// Each name from the top of the show down to the target, with its own directory.
Result<std::vector<Target>> way_to(const Client& client, const Target& target) {
  std::vector<Target> way;
  Capability directory = target.start;
  bool is_in_show = false;
  for (const std::string& name : target.names) {
    way.push_back({directory, {name}});
    const Entry entry = WICK_TRY(Names(client).lookup(way.back()));
    directory = entry.capability;
    if (entry.is_show) way.clear();
    is_in_show |= entry.is_show;
  }
  if (!is_in_show || way.empty())
    return fail(Code::invalid,
                "only what is inside a show can be reserved, by its own path under /shows/SHOW");
  WICK_TRY(require_lead(way.front().start));
  return way;
}

// Each folder is listed after it has been changed, so none that appears in it meanwhile is missed. Gives the
// places that it has changed, a level at a time.
Result<std::vector<std::vector<Target>>> change_tree(const Client& client, const Target& top,
                                                     GuardChange::Action action) {
  std::vector<std::vector<Target>> levels;
  for (std::vector<Target> next = {top}; !next.empty();) {
    const std::vector<Target>& level = levels.emplace_back(std::exchange(next, {}));
    const auto change = [&](const Target& place) -> Result<void> {
      WICK_TRY(change_guard(client, place, action));
      const Entry folder = WICK_TRY(Names(client).lookup(place));
      if (!folder.home || folder.sealed) return {};
      return Names(client).list({folder.capability}, [&](const Entry& entry) -> Result<void> {
        if (entry.home || (entry.is_reserved && action == GuardChange::RELEASE))
          next.push_back({folder.capability, {entry.name}});
        return {};
      });
    };
    const Result<void> changed =
        parallel_for(client.session.loop(), level.size(), kFoldersAtOnce, [&](size_t index) {
          const Result<void> one = change(level[index]);
          return !one && one.error().code == Code::not_found && levels.size() > 1 ? Result<void>() : one;
        });
    WICK_TRY(levels.size() == 1 ? changed : after_change(changed, "give the command again to finish"));
  }
  return levels;
}

}  // namespace

std::string_view show_role_name(ShowRole role) {
  if (role == ShowRole::lead) return "lead";
  return role == ShowRole::artist ? "artist" : "viewer";
}

Result<ShowRole> parse_show_role(std::string_view name) {
  const auto found = std::ranges::find(kRoles, name, show_role_name);
  if (found == kRoles.end()) return fail(Code::invalid, "a role is viewer, artist or lead");
  return *found;
}

Result<void> Shows::create(std::string_view show) {
  WICK_TRY(check_name(show));
  proto::ShowFounding request;
  request.set_admin_pass(WICK_TRY(admin_pass_of(client_)).wire());
  *request.mutable_origin() = name_calls::origin_of(client_);
  request.set_name(std::string(show));
  Names names(client_);
  const Capability folder = WICK_TRY(names.mkdir_with_parents(folder_of_shows(client_))).capability;
  const Result<Entry> made = names.mkdir({folder, {request.name()}});
  if (!made && made.error().code != Code::exists) return fail(made.error());
  const auto founded = ask(client_, folder, &DirectoryShowsStub::found, request);
  WICK_TRY(made ? after_change(founded, "its folder has been made; give the command again") : founded);
  return {};
}

Result<std::vector<Show>> Shows::list() {
  std::vector<Show> shows;
  const Result<void> listed = Names(client_).list(folder_of_shows(client_), [&](const Entry& entry) {
    if (entry.is_show) shows.push_back(show_of(entry));
    return Result<void>();
  });
  if (!listed && listed.error().code != Code::not_found && listed.error().code != Code::not_directory)
    return fail(listed.error());
  return shows;
}

Result<Show> Shows::find(std::string_view show) {
  WICK_TRY(check_name(show));
  const Result<Entry> entry = Names(client_).lookup(folder_of_shows(client_).child(std::string(show)));
  if (!entry && entry.error().code != Code::not_found) return fail(entry.error());
  if (entry && entry->is_show) return show_of(*entry);
  return fail(Code::not_found,
              fmt::format("you have no show {}; `wick show list` lists them", quoted_name(show)));
}

Result<std::vector<ShowMember>> Shows::members(std::string_view show) {
  const proto::ShowMembers reply =
      WICK_TRY(ask(client_, WICK_TRY(find(show)).top, &DirectoryShowsStub::list_members, proto::Nothing()));
  std::vector<ShowMember> members;
  for (const proto::ShowMember& each : reply.members()) {
    members.push_back(
        {each.user(), each.account(), role_with(each.rights()), fmt::to_string(fmt::join(each.path(), "/"))});
  }
  std::ranges::sort(members, {}, &ShowMember::user);
  return members;
}

Result<void> Shows::grant(std::string_view show, std::string_view user, ShowRole role,
                          std::string_view path) {
  const Capability top = WICK_TRY(find(show)).top;
  WICK_TRY(require_lead(top));
  proto::ShowMember member;
  member.set_user(std::string(user));
  member.set_rights(std::to_underlying(role));
  // A slip here would give away the whole show, so `..` is left for the server to refuse.
  const std::string whole = fmt::format("/{}/{}/", kShowsFolder, show);
  if (path.starts_with(whole)) path.remove_prefix(whole.size());
  for (const auto name : std::views::split(path, '/')) {
    if (!name.empty() && std::string_view(name) != ".") member.add_path(name.data(), name.size());
  }
  WICK_TRY(ask(client_, top, &DirectoryShowsStub::add_member, member));
  return {};
}

Result<void> Shows::revoke(std::string_view show, std::string_view user) {
  const Capability top = WICK_TRY(find(show)).top;
  WICK_TRY(require_lead(top));
  proto::ShowMember member;
  member.set_user(std::string(user));
  WICK_TRY(ask(client_, top, &DirectoryShowsStub::remove_member, member));
  return {};
}

Result<void> Shows::reserve(const Target& target) {
  const std::vector<Target> way = WICK_TRY(way_to(client_, target));
  for (const Target& above : std::span(way).first(way.size() - 1))
    WICK_TRY(change_guard(client_, above, GuardChange::PIN));
  WICK_TRY(change_tree(client_, way.back(), GuardChange::RESERVE));
  return {};
}

Result<void> Shows::release(const Target& target) {
  std::vector<Target> way = WICK_TRY(way_to(client_, target));
  std::vector<std::vector<Target>> levels = WICK_TRY(change_tree(client_, way.back(), GuardChange::RELEASE));
  for (way.pop_back(); !way.empty(); way.pop_back()) levels.insert(levels.begin(), {way.back()});
  for (const std::vector<Target>& level : levels | std::views::reverse) {
    const auto unpin = [&](size_t index) {
      const Result<void> one = change_guard(client_, level[index], GuardChange::UNPIN);
      return !one && one.error().code == Code::not_found ? Result<void>() : one;
    };
    WICK_TRY(after_change(parallel_for(client_.session.loop(), level.size(), kFoldersAtOnce, unpin),
                          "give the command again to finish"));
  }
  return {};
}

}  // namespace wick
