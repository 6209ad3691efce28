#include "servers/directory/shows/members.h"

#include <fmt/format.h>

#include <algorithm>

#include "client/names/custody.h"
#include "protocol/outage.h"
#include "protocol/show_names.h"
#include "servers/common/callers.h"
#include "servers/common/grants.wick.h"
#include "servers/directory/reading.h"

namespace wick::directory {
namespace {

using proto::GrantsStub;

constexpr int kDeepestFolder = 16;

Result<void> check(const proto::ShowMember& member) {
  constexpr std::array kRoles = {kRead, kRead | kWrite, kRead | kWrite | kDestroy};
  if (std::ranges::count(kRoles, member.rights()) == 0) return fail(Code::invalid, "there is no such role");
  if (member.rights() == kRoles.back() && !member.path().empty())
    return fail(Code::invalid, "a lead has the whole show, and not one folder");
  if (member.path_size() > kDeepestFolder)
    return fail(Code::name_too_long, fmt::format("a member's folder lies at most {} deep", kDeepestFolder));
  for (const std::string& name : member.path()) WICK_TRY(check_name(name));
  return {};
}

// A path may have come to lead to another folder.
bool gives_all_of(const proto::ShowMember& next, uint64_t directory, const proto::Membership& present) {
  return (present.member().rights() & ~next.rights()) == 0 &&
         std::ranges::equal(next.path(), present.member().path()) &&
         (next.path().empty() || present.given() == directory);
}

std::unexpected<Error> in_the_way(std::span<const std::string> path) {
  return fail(Code::exists, fmt::format("the user has something else at {}, which must be moved away first",
                                        quoted_name(fmt::format("/{}", fmt::join(path, "/")))));
}

}  // namespace

template <typename Operation, typename Request>
auto Members::ask_register(Operation operation, const Request& request) {
  const ServerContext& context = names_.context();
  const Via via = context.to_group(kLocateGroup, context.loop().now() + kPeerTimeout);
  return busy_if_silent((GrantsStub(context.kernel()).*operation)(context.keys.server_pass(), request, via));
}

Result<proto::ShowMembers> Members::list() {
  proto::MemberQuery query;
  query.set_show(call_.object());
  return ask_register(&GrantsStub::list_members, query);
}

Result<proto::FoundMember> Members::find(const std::string& user) {
  proto::MemberQuery query;
  query.set_show(call_.object());
  query.set_user(user);
  return ask_register(&GrantsStub::find_member, query);
}

Result<void> Members::record(const proto::FoundMember& found, const proto::Membership* next) {
  proto::MemberChange change;
  change.set_show(call_.object());
  change.set_account(found.account());
  change.set_grant(std::to_underlying(call_.capability.grant));
  *change.mutable_before() = found.membership();
  if (next != nullptr) *change.mutable_after() = *next;
  WICK_TRY(ask_register(&GrantsStub::change_member, change));
  return {};
}

Result<void> Members::admit(const proto::ShowMember& wanted) {
  WICK_TRY(check(wanted));
  stored::Entry link = WICK_TRY(link_for(wanted));
  proto::FoundMember found = WICK_TRY(find(wanted.user()));
  if (found.root() == 0) return fail(Code::not_found, "that user's root is not on record; renew their login");
  if (!found.has_membership() ||
      (!found.has_ended() && gives_all_of(wanted, link.object(), found.membership())))
    return enrol(found, wanted, std::move(link));
  WICK_TRY(require_way(found, path_of(wanted)));
  WICK_TRY(end(found));
  found.clear_membership();
  const Result<void> enrolled = enrol(found, wanted, std::move(link));
  if (enrolled) return {};
  const Error& error = enrolled.error();
  return fail(error.code >= Code::busy || is_outage(error) ? Code::outcome_unknown : Code::incomplete,
              "the member has lost their old role, and lacks the new one: " + error.message);
}

// Whether `make_folders` will find nothing in the way, once the present membership has ended.
Result<void> Members::require_way(const proto::FoundMember& found, const std::vector<std::string>& path) {
  const proto::Membership& present = found.membership();
  const std::vector<std::string> old_path = path_of(present.member());
  uint64_t folder = found.root();
  for (size_t depth = 0; depth < std::max(path.size(), old_path.size()); ++depth) {
    const bool is_beyond = depth >= path.size();
    const proto::Inspection seen =
        WICK_TRY(names_.inspect(folder, is_beyond ? old_path[depth] : path[depth]));
    const stored::Entry& there = seen.entry();
    // A folder at the link's place goes only if it has nothing but the way to the old link.
    if (is_beyond && seen.directory().entries() > (seen.has_entry() ? 1 : 0)) return in_the_way(path);
    if (!seen.has_entry() || (!there.home() && there.serial() == present.serial())) return {};
    if (depth + 1 == path.size() && is_link_to_directory(there)) return {};
    const bool is_on_old_way =
        path.size() < old_path.size() && std::equal(path.begin(), path.end(), old_path.begin());
    if (!there.home() || (depth + 1 >= path.size() && !is_on_old_way))
      return in_the_way(std::span(path).first(std::min(depth + 1, path.size())));
    folder = there.object();
  }
  return {};
}

Result<void> Members::enrol(const proto::FoundMember& found, const proto::ShowMember& wanted,
                            stored::Entry link) {
  const std::vector<std::string> path = path_of(wanted);
  proto::Membership next;
  *next.mutable_member() = wanted;
  next.mutable_member()->clear_user();
  next.mutable_member()->set_account(found.account());
  next.set_serial(found.has_membership() ? found.membership().serial()
                                         : names_.loop().random_below(UINT64_MAX) + 1);
  next.set_folder(WICK_TRY(busy_if_silent(make_folders(found.root(), path))));
  next.set_link(path.back());
  WICK_TRY(require_no_plain_share(next, link));
  next.set_given(link.object());
  if (found.has_membership() &&
      (found.membership().folder() != next.folder() || found.membership().link() != next.link()))
    WICK_TRY(busy_if_silent(remove_link(found.membership())));
  WICK_TRY(record(found, &next));

  proto::Derivation member;
  *member.mutable_anchor() = anchor_of(next);
  proto::Derivation in_show;
  in_show.set_outer(std::to_underlying(WICK_TRY(names_.grants().derive(member))));
  *in_show.mutable_anchor() = anchor_at(call_.object(), call_.generation);
  in_show.mutable_anchor()->set_kind(proto::Anchor::SHOW);
  const GrantId grant = WICK_TRY(names_.grants().derive(in_show));
  if (grant == GrantId::ended)
    return fail(Code::incomplete,
                "the member or the show has been revoked meanwhile; give the command again");
  link.set_grant(std::to_underlying(grant));
  return put_link(next, std::move(link));
}

Result<void> Members::dismiss(const std::string& user) {
  const proto::FoundMember found = WICK_TRY(find(user));
  return found.has_membership() ? end(found) : Result<void>();
}

Result<void> Members::end(const proto::FoundMember& found) {
  // The answer would be withheld, since the call's own grant would have ended.
  if (call_.pass && sequence_of(call_.pass->object) == found.account())
    return fail(Code::denied, "you cannot give up your own role; ask another lead, or the administrator");
  const auto finish = [&]() -> Result<void> {
    WICK_TRY(names_.grants().end(anchor_of(found.membership())));
    WICK_TRY(remove_link(found.membership()));
    remove_empty_folders(found.root(), found.membership().member());
    return record(found, nullptr);
  };
  // The caller's kernel sends the call again for as long as it has time.
  if (!finish())
    return fail(Code::outcome_unknown,
                "not every server has heard that the member has been taken off; try again");
  ++names_.loop().counter("show_members_removed_total");
  return {};
}

std::vector<std::string> Members::path_of(const proto::ShowMember& member) const {
  std::vector<std::string> path = {std::string(kShowsFolder), show_};
  path.insert(path.end(), member.path().begin(), member.path().end());
  return path;
}

Result<Client> Members::client_at(uint64_t directory) {
  Session& session = names_.context().session;
  const Capability root = WICK_TRY(present_capability(session, names_.keys().server_pass(), directory,
                                                      session.loop().now() + kPeerTimeout));
  return Client{session, {.root = root}, kPeerTimeout};
}

Result<stored::Entry> Members::link_for(const proto::ShowMember& wanted) {
  stored::Entry link;
  link.set_kind(static_cast<uint32_t>(EntryKind::directory));
  link.set_is_show(true);
  link.set_object(call_.object());
  link.set_generation(call_.generation);
  restrict_entry(link, wanted.rights());
  for (const std::string& name : wanted.path()) {
    const stored::Entry entry = WICK_TRY(names_.inspect(link.object(), name)).entry();
    if (entry.version() == 0) return no_such_name(name);
    if (!entry.home()) return fail(Code::not_directory, quoted_name(name) + " is not a folder of the show");
    link.set_object(entry.object());
    link.set_generation(entry.generation());
    link.set_sealed(entry.sealed());
    restrict_entry(link, rights_of(entry));
  }
  return link;
}

Result<uint64_t> Members::make_folders(uint64_t root, const std::vector<std::string>& path) {
  const Client client = WICK_TRY(client_at(root));
  Capability folder = client.login.root;
  for (size_t depth = 1; depth < path.size(); ++depth) {
    const Target next{folder, {path[depth - 1]}};
    Result<Entry> entry = Names(client).lookup(next);
    if (!entry && entry.error().code == Code::not_found) entry = Names(client).mkdir(next);
    if (!entry && entry.error().code == Code::exists) return held_up();
    // Beyond a link lies somebody else's tree.
    if (!WICK_TRY(entry).home) return in_the_way(std::span(path).first(depth));
    folder = entry->capability;
  }
  const stored::Entry there = WICK_TRY(names_.inspect(folder.object, path.back())).entry();
  if (there.version() != 0 && !is_link_to_directory(there)) return in_the_way(path);
  return folder.object;
}

// All who have such a share have the same grant, so taking one of them off the show could not end theirs.
Result<void> Members::require_no_plain_share(const proto::Membership& membership, const stored::Entry& link) {
  const stored::Entry there = WICK_TRY(names_.inspect(membership.folder(), membership.link())).entry();
  const GrantId grant{there.grant()};
  if (there.object() != link.object() || there.generation() != link.generation() ||
      has_ended(names_.context(), grant) ||
      WICK_TRY(names_.grants().has_anchor(grant, proto::Anchor::MEMBER)))
    return {};
  return fail(
      Code::exists,
      "the user has that folder by a plain link, which `wick show revoke` could not end; the administrator "
      "must first end all such links with `wick cap revoke` of the folder");
}

Result<void> Members::put_link(const proto::Membership& membership, stored::Entry link) {
  link.set_serial(membership.serial());
  return names_.persist([&]() -> Result<void> {
    const stored::Entry there = WICK_TRY(names_.inspect(membership.folder(), membership.link())).entry();
    if (there.version() != 0 && !is_link_to_directory(there)) return held_up();
    if (there.is_show() && there.grant() == link.grant() && there.object() == link.object() &&
        there.generation() == link.generation() && rights_of(there) == rights_of(link))
      return {};
    Plan plan;
    plan.reply.emplace();
    stored::Step& step = plan.add(membership.folder());
    step.set_name(membership.link());
    step.set_planned(there.version());
    *step.mutable_put()->mutable_entry() = link;
    WICK_TRY(coordinator_.carry_out<proto::Nothing>(std::move(plan), call_, {}));
    return {};
  });
}

// The link is dead by now, but processors keep it under the grant of all the members until its name changes.
Result<void> Members::remove_link(const proto::Membership& membership) {
  const proto::Inspection found = WICK_TRY(names_.inspect(membership.folder(), membership.link()));
  const stored::Entry& there = found.entry();
  if (!found.exists() || found.directory().sealed() || there.home() || there.serial() != membership.serial())
    return {};
  const Client client = WICK_TRY(client_at(membership.folder()));
  return Names(client).unlink({client.login.root, {membership.link()}}, there.version());
}

// One that stays does no harm, and is named if it is ever in the way.
void Members::remove_empty_folders(uint64_t root, const proto::ShowMember& member) {
  const Result<Client> client = client_at(root);
  if (!client) return;
  std::vector<Target> homes;
  Capability folder = client->login.root;
  for (const std::string& name : path_of(member)) {
    const Target next{folder, {name}};
    const Result<Entry> entry = Names(*client).lookup(next);
    if (!entry || !entry->home) break;
    homes.push_back(next);
    folder = entry->capability;
  }
  while (homes.size() > 1 && Names(*client).unlink(homes.back(), std::nullopt, Removal::only_directory))
    homes.pop_back();
}

}  // namespace wick::directory
