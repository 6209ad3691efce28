#include "servers/directory/inventory_service.h"

#include "protocol/frozen.h"
#include "protocol/gates.h"
#include "servers/common/authors.h"
#include "servers/common/grants.wick.h"
#include "servers/common/pass_check.h"
#include "servers/directory/keys.h"
#include "servers/directory/snapshots/as_of.h"
#include "servers/directory/snapshots/cut_commands.h"

namespace wick::directory {
namespace {

using Item = proto::InventoryPage::Item;
using proto::TieVerdict;

constexpr int kPageEntries = 1024;
constexpr size_t kPageBytes = 128 << 10;
constexpr size_t kChecksAtOnce = 32;
constexpr int kMostAnchors = 64;
// Generations rise from 0, and never reach this.
constexpr uint64_t kDeadGeneration = UINT64_MAX;

void describe(std::string_view name, const stored::Entry& entry, Item& item) {
  proto::NameEntry& shown = *item.mutable_entry();
  shown.set_name(name.data(), name.size());
  shown.set_version(entry.version());
  shown.set_kind(entry.kind());
  shown.set_size(entry.size());
  shown.set_mode(entry.mode());
  shown.set_modified(entry.has_modified() ? entry.modified() : entry.changed());
  shown.set_content(entry.content());
  shown.set_home(entry.home());
  shown.set_sealed(entry.sealed());
  shown.set_serial(entry.serial());
  shown.set_links(entry.links());
  shown.set_link_set(entry.link().set());
  shown.set_is_show(entry.is_show());
  shown.set_outdated(entry.outdated());
  item.set_guard(entry.guard());
  if (entry.has_by()) *item.mutable_by() = entry.by();
  item.set_rights(rights_of(entry));
  item.mutable_tie()->set_object(entry.object());
  item.mutable_tie()->set_generation(entry.generation());
  item.mutable_tie()->set_grant(entry.grant());
}

bool works(const NameGroup& names, uint64_t generation, uint32_t grant, const proto::Inspection& object) {
  return generation == object.generation() && !has_ended(names.context(), GrantId{grant});
}

void give_capability(const NameGroup& names, uint64_t generation, Item& item) {
  item.mutable_entry()->set_capability(
      names.keys().make(item.tie().object(), generation, kRead, GrantId::none).wire());
}

template <typename Operation, typename Request>
auto ask_register(const NameGroup& names, Operation operation, const Request& request) {
  const ServerContext& context = names.context();
  const Via via = context.to_group(kLocateGroup, context.loop().now() + kPeerTimeout);
  return busy_if_silent(
      (proto::GrantsStub(context.kernel()).*operation)(context.keys.server_pass(), request, via));
}

Result<proto::FoundMember> find_member(const NameGroup& names, uint64_t show, const std::string& user) {
  proto::MemberQuery query;
  query.set_show(show);
  query.set_user(user);
  return ask_register(names, &proto::GrantsStub::find_member, query);
}

}  // namespace

Result<void> InventoryService::verify(Call& call) {
  WICK_TRY(check_pass(names_.context(), call.capability, ObjectKind::admin_pass, kAllRights));
  if (is_open(Gate::inventories, names_.group().version())) return {};
  return fail(Code::unavailable, "this needs release 0.6.0 on every server: finish the upgrade");
}

Result<void> InventoryService::require_own_directory(uint64_t object) const {
  if (wick::kind_of(object) == ObjectKind::directory && group_of(object) == names_.id() && !is_shelf(object))
    return {};
  return fail(Code::invalid, "that is not a directory of this group");
}

Result<void> InventoryService::complete(uint64_t directory, uint64_t cut, Item& item) {
  proto::Tie& tie = *item.mutable_tie();
  proto::Inspection object = WICK_TRY(names_.inspect(tie.object()));
  // A directory that has been removed since the cut is still in that.
  if (cut != 0 && object.has_directory() && object.directory().after_cut() >= cut) {
    object.set_exists(true);
    object.set_generation(object.directory().generation());
  }
  if (!object.exists()) {
    item.set_state(TieVerdict::GONE);
    return {};
  }
  if (wick::kind_of(tie.object()) == ObjectKind::file) give_capability(names_, object.generation(), item);
  if (!works(names_, tie.generation(), tie.grant(), object)) {
    // If it has been revoked by this very name since the cut, the name has never stopped working.
    const stored::Entry now = WICK_TRY(names_.inspect(live_number(directory), item.entry().name())).entry();
    if (now.object() != tie.object() || now.serial() != item.entry().serial() ||
        !works(names_, now.generation(), now.grant(), object)) {
      item.set_state(TieVerdict::REVOKED);
      return {};
    }
    tie.set_generation(now.generation());
    tie.set_grant(now.grant());
  }
  if (tie.grant() == 0) return {};
  const proto::GrantRecord record = WICK_TRY(names_.grants().describe(GrantId{tie.grant()}));
  if (record.anchors().empty()) item.set_state(TieVerdict::REVOKED);
  for (const proto::Anchor& anchor : record.anchors()) {
    proto::Dependence& dependence = *item.add_anchors();
    const bool is_member = anchor.kind() == proto::Anchor::MEMBER;
    dependence.set_directory(is_member ? 0 : anchor.directory());
    dependence.set_account(is_member ? anchor.directory() : anchor.account());
    dependence.set_is_show(anchor.kind() == proto::Anchor::SHOW);
    dependence.set_membership(is_member ? anchor.generation() : 0);
  }
  return {};
}

Result<void> InventoryService::add_members(uint64_t show, proto::InventoryPage& page) {
  proto::MemberQuery query;
  query.set_show(show);
  const proto::ShowMembers all = WICK_TRY(ask_register(names_, &proto::GrantsStub::list_members, query));
  return parallel_for(names_.loop(), all.members_size(), kChecksAtOnce, [&](size_t index) -> Result<void> {
    const std::string& user = all.members(static_cast<int>(index)).user();
    const Result<proto::FoundMember> found = find_member(names_, show, user);
    if (!found && found.error().code != Code::not_found) return fail(found.error());
    if (!found || !found->has_membership() || found->has_ended()) return {};
    proto::Enrolment& enrolment = *page.add_members();
    (*enrolment.mutable_member() = found->membership().member()).set_user(user);
    enrolment.set_membership(found->membership().serial());
    enrolment.set_folder(found->membership().folder());
    enrolment.set_link(found->membership().link());
    return {};
  });
}

Result<proto::InventoryPage> InventoryService::list(Call& /*call*/, const proto::InventoryRequest& request) {
  const uint64_t object = request.directory();
  WICK_TRY(require_own_directory(object));
  uint64_t cut = 0;
  auto page = WICK_TRY(names_.read([&](View& view) -> Result<proto::InventoryPage> {
    const stored::Directory directory =
        WICK_TRY(is_frozen(object) ? load_frozen(view, object, FrozenForm::unsealed_with_links)
                                   : load_directory(view, object));
    proto::InventoryPage read;
    read.set_modified(directory.modified());
    read.set_sealed(directory.sealed());
    read.set_generation(directory.generation());
    cut = directory.as_of().id();
    read.set_cut(directory.as_of().salt());
    if (const auto live = find_directory(view, live_number(object))) read.set_show(live->show());
    if (const auto schedule = schedule_of(view, names_, live_number(object))) {
      read.set_snapshot_every(schedule->every());
      read.set_snapshot_keep(schedule->keep());
    }
    if (const auto limits = get_record<proto::TreeLimits>(view, key::limits(live_number(object)))) {
      *read.mutable_quota() = limits->quota();
      read.set_retention(limits->retention());
    }
    size_t bytes = 0;
    const auto add = [&](std::string_view name, const stored::Entry& entry) {
      describe(name, entry, *read.add_items());
      bytes += name.size() + entry.content().size();
      return read.items_size() < kPageEntries && bytes < kPageBytes;
    };
    read.set_more(
        !WICK_TRY(scan_entries(view, object, directory, request.after(), add, &names_.cuts().gaps)));
    // Most files are in their directory's group, and so need no read of their own.
    for (Item& item : *read.mutable_items()) {
      const proto::Tie& tie = item.tie();
      if (wick::kind_of(tie.object()) == ObjectKind::file && group_of(tie.object()) == names_.id() &&
          tie.grant() == 0 && names_.catalogue().generation(view, tie.object()) == tie.generation())
        give_capability(names_, tie.generation(), item);
    }
    return read;
  }));

  std::vector<Item*> doubted;
  std::vector<proto::Author*> authors;
  for (Item& item : *page.mutable_items()) {
    if (item.tie().object() != 0 && !item.entry().home() && item.entry().capability().empty())
      doubted.push_back(&item);
    if (item.has_by()) authors.push_back(item.mutable_by());
  }
  WICK_TRY(parallel_for(names_.loop(), doubted.size(), kChecksAtOnce,
                        [&](size_t index) { return complete(object, cut, *doubted[index]); }));
  if (!name_users(names_.context(), authors)) return fail(Code::busy);
  if (!page.show().empty() && !page.more()) WICK_TRY(add_members(live_number(object), page));
  page.set_cluster(std::hash<Port>()(names_.keys().first_cluster_port()));
  return page;
}

Result<TieVerdict> InventoryService::judge(Call& /*call*/, const proto::Tie& tie) {
  if (group_of(tie.object()) != names_.id()) return fail(Code::invalid, "the object is another group's");
  const proto::Inspection object = WICK_TRY(names_.inspect(tie.object()));
  TieVerdict verdict;
  if (!object.exists() && !has_ended(names_.context(), GrantId{tie.grant()})) {
    verdict.set_state(TieVerdict::GONE);
  } else if (!works(names_, tie.generation(), tie.grant(), object)) {
    verdict.set_state(TieVerdict::REVOKED);
  }
  return verdict;
}

Result<GrantId> InventoryService::grant_for(const proto::Binding& binding) {
  if (binding.revoked()) return GrantId::ended;
  GrantId grant = GrantId::none;
  for (const proto::Dependence& dependence : binding.anchors()) {
    proto::Derivation wanted;
    wanted.set_outer(std::to_underlying(grant));
    proto::Anchor& anchor = *wanted.mutable_anchor();
    if (dependence.membership() != 0) {
      proto::Membership membership;
      membership.mutable_member()->set_account(dependence.account());
      membership.set_serial(dependence.membership());
      anchor = anchor_of(membership);
    } else {
      if (wick::kind_of(dependence.directory()) != ObjectKind::directory ||
          group_of(dependence.directory()) < kFirstNameGroup)
        return fail(Code::invalid, "an anchor must be a directory");
      const proto::Inspection found = WICK_TRY(names_.inspect(dependence.directory()));
      if (!found.exists()) return GrantId::ended;
      anchor = anchor_at(dependence.directory(), found.generation());
      anchor.set_account(dependence.account());
      if (dependence.is_show()) anchor.set_kind(proto::Anchor::SHOW);
    }
    grant = WICK_TRY(names_.grants().derive(wanted));
    if (grant == GrantId::ended) break;
  }
  return grant;
}

Result<proto::Nothing> InventoryService::bind(Call& call, const proto::Binding& binding) {
  WICK_TRY(require_own_directory(binding.directory()));
  for (const std::string& name : {binding.name(), binding.show()}) {
    if (!name.empty()) WICK_TRY(check_name(name));
  }
  if (is_frozen(binding.directory()) || binding.anchors_size() > kMostAnchors ||
      !proto::Guard_IsValid(binding.guard()))
    return fail(Code::invalid, "that name cannot be bound so");
  return names_.persist([&]() -> Result<proto::Nothing> {
    const proto::Inspection found = WICK_TRY(names_.inspect(binding.directory(), binding.name()));
    Plan plan;
    plan.reply.emplace();
    if (binding.name().empty()) {
      plan.add(binding.directory()).set_set_guard(std::max(found.directory().guard(), binding.guard()));
      return coordinator_.carry_out<proto::Nothing>(std::move(plan), call, {});
    }
    if (!found.has_entry()) return no_such_name(binding.name());
    stored::Entry entry = found.entry();
    restrict_entry(entry, binding.rights());
    // A home has no grant, so that `wick cap recover` can make it just as it was.
    if (entry.home() && binding.revoked()) entry.set_generation(kDeadGeneration);
    if (!entry.home() && entry.object() != 0 && entry.grant() == 0)
      entry.set_grant(std::to_underlying(WICK_TRY(grant_for(binding))));
    if (is_link_to_directory(entry) && binding.sealed()) entry.set_sealed(true);
    if (entry.home() ? !binding.show().empty() : is_link_to_directory(entry) && binding.is_members_link())
      entry.set_is_show(true);
    if (found.directory().guard() != proto::UNGUARDED)
      entry.set_guard(std::max(entry.guard(), binding.guard()));
    if (entry.SerializeAsString() == found.entry().SerializeAsString()) return proto::Nothing();
    stored::Step& step = plan.add(binding.directory());
    step.set_name(binding.name());
    step.set_planned(entry.version());
    step.mutable_put()->set_amends(true);
    *step.mutable_put()->mutable_entry() = entry;
    if (entry.home() && !binding.show().empty()) {
      plan.add(entry.object()).set_make_show(binding.show());
    } else if (entry.home() && entry.guard() != found.entry().guard()) {
      plan.add(entry.object()).set_set_guard(entry.guard());
    }
    return coordinator_.carry_out<proto::Nothing>(std::move(plan), call, {});
  });
}

Result<proto::Nothing> InventoryService::enrol(Call& /*call*/, const proto::Enrolment& enrolment) {
  WICK_TRY(require_own_directory(enrolment.show()));
  WICK_TRY(check_name(enrolment.link()));
  if (wick::kind_of(enrolment.folder()) != ObjectKind::directory ||
      group_of(enrolment.folder()) < kFirstNameGroup ||
      WICK_TRY(names_.inspect(enrolment.show())).directory().show().empty())
    return fail(Code::invalid, "a member needs a show, and a folder for its link");
  const proto::FoundMember found = WICK_TRY(find_member(names_, enrolment.show(), enrolment.member().user()));
  // Writing over a record would leave its member's grant with nothing to end it.
  if (found.has_membership() && found.membership().serial() != enrolment.membership())
    return fail(Code::exists, "that user is a member already");
  proto::MemberChange change;
  change.set_show(enrolment.show());
  change.set_account(found.account());
  *change.mutable_before() = found.membership();
  proto::Membership& membership = *change.mutable_after();
  membership.mutable_member()->set_account(found.account());
  membership.mutable_member()->set_rights(enrolment.member().rights());
  *membership.mutable_member()->mutable_path() = enrolment.member().path();
  membership.set_serial(enrolment.membership());
  membership.set_folder(enrolment.folder());
  membership.set_link(enrolment.link());
  return ask_register(names_, &proto::GrantsStub::change_member, change);
}

}  // namespace wick::directory
