#include "servers/common/growth.h"

#include <deque>
#include <map>
#include <ranges>

#include "client/locate/name_groups.h"
#include "protocol/growth.schema.h"
#include "protocol/growth.wick.h"

namespace wick {
namespace {

constexpr std::string_view kCountKey = "#";
constexpr int kKeysInAPage = 1024;
constexpr Duration kPatience = 2s;

uint64_t count_in(View& view) { return std::max<uint64_t>(number_at(view, kCountKey), kFoundedGroups); }

bool replaces(const proto::CommonKeys::Key& copy, const std::string& present) {
  return copy.ordered() && present < copy.value();
}

class GroupGrowth final : public proto::GrowthService, public StateMachine {
 public:
  GroupGrowth(const ClusterKeys& keys, Group& group, const std::vector<CommonKeys>& common)
      : GrowthService(keys.mint()), keys_(keys), group_(group), common_(common) {
    group.add_machine(MachineId::growth, *this, schema_of<proto::GrowthCommand>);
    group.add_service(*this);
  }

 private:
  Result<void> verify(Call& call) override {
    return call.operation == kCountCall ? Result<void>() : keys_.require_server(call.capability);
  }

  Result<proto::GroupCount> count(Call& /*call*/, const proto::Nothing& /*request*/) override {
    return group_.query([](View& view) -> Result<proto::GroupCount> {
      proto::GroupCount count;
      count.set_groups(count_in(view));
      return count;
    });
  }

  Result<proto::Nothing> raise_count(Call& /*call*/, const proto::GroupCount& count) override {
    if (count.groups() > kMostGroups) return fail(Code::invalid, "there cannot be so many groups");
    proto::GrowthCommand command;
    command.set_groups(count.groups());
    return group_.change<proto::Nothing>(MachineId::growth, command);
  }

  Result<proto::CommonKeys> read_common(Call& /*call*/, const proto::CommonKeysRequest& request) override {
    return group_.query([&](View& view) -> Result<proto::CommonKeys> {
      proto::CommonKeys page;
      for (const CommonKeys& table : common_) {
        const std::string_view from = std::max<std::string_view>(table.prefix, request.from());
        const std::string end = prefix_end(table.prefix);
        if (!page.next().empty() || from >= end) continue;
        view.scan(from, end, [&](std::string_view key, std::string_view value) {
          if (page.keys_size() == kKeysInAPage) {
            page.set_next(std::string(key));
            return false;
          }
          proto::CommonKeys::Key& copy = *page.add_keys();
          copy.set_key(std::string(key));
          copy.set_value(std::string(value));
          copy.set_ordered(table.merge == CommonKeys::Merge::highest_wins);
          return true;
        });
      }
      return page;
    });
  }

  Result<proto::Nothing> merge_common(Call& /*call*/, const proto::CommonKeys& page) override {
    for (const proto::CommonKeys::Key& copy : page.keys()) {
      const auto has_it = [&](const CommonKeys& table) { return copy.key().starts_with(table.prefix); };
      if (std::ranges::none_of(common_, has_it)) return fail(Code::invalid, "groups do not share that key");
    }
    proto::GrowthCommand command;
    *command.mutable_common() = page;
    return group_.change<proto::Nothing>(MachineId::growth, command);
  }

  Result<std::string> apply(Transaction& transaction, std::string_view bytes) override {
    const auto command = parse_record<proto::GrowthCommand>(bytes);
    if (command.groups() > count_in(transaction))
      transaction.put(kCountKey, big_endian<uint64_t>(command.groups()));
    for (const proto::CommonKeys::Key& copy : command.common().keys()) {
      const std::optional<std::string> present = transaction.get(copy.key());
      if (!present || replaces(copy, *present)) transaction.put(copy.key(), copy.value());
    }
    return std::string();
  }

  const ClusterKeys& keys_;
  Group& group_;
  const std::vector<CommonKeys>& common_;
};

struct GrowthServer final : Hosted {
  std::vector<CommonKeys> common;
  std::deque<GroupGrowth> groups;
};

}  // namespace

std::unique_ptr<Hosted> host_growth(ServerContext& context, std::vector<CommonKeys> common) {
  WICK_CHECK(std::ranges::is_sorted(common, {}, &CommonKeys::prefix));
  auto server = std::make_unique<GrowthServer>();
  server->common = std::move(common);
  for (GroupId group = kFirstNameGroup; group < kMostGroups; ++group)
    server->groups.emplace_back(context.keys, context.replicas.group(group), server->common);
  return server;
}

Result<void> relearn_common_keys(const ServerContext& context, GroupId group) {
  const proto::GrowthStub growth(context.kernel());
  const Capability& pass = context.keys.server_pass();
  const auto to = [&](GroupId each) { return context.to_group(each, context.loop().now() + kPatience); };
  std::map<std::string, std::string> known;
  std::map<std::string, proto::CommonKeys::Key> lacking;
  const auto read = [&](GroupId from) -> Result<void> {
    proto::CommonKeysRequest request;
    do {
      const proto::CommonKeys page = WICK_TRY(growth.read_common(pass, request, to(from)));
      for (const proto::CommonKeys::Key& copy : page.keys()) {
        const auto [present, is_new] = known.try_emplace(copy.key());
        if (!is_new && !replaces(copy, present->second)) continue;
        present->second = copy.value();
        if (from != group) lacking[copy.key()] = copy;
      }
      request.set_from(page.next());
    } while (!request.from().empty());
    return {};
  };
  WICK_TRY(read(group));
  WICK_TRY(for_each_name_group(context, read));
  proto::CommonKeys page;
  for (size_t left = lacking.size(); const proto::CommonKeys::Key& copy : lacking | std::views::values) {
    *page.add_keys() = copy;
    if (--left % kKeysInAPage == 0) WICK_TRY(growth.merge_common(pass, std::exchange(page, {}), to(group)));
  }
  return {};
}

Result<void> for_each_name_group(const ServerContext& context,
                                 const std::function<Result<void>(GroupId)>& visit) {
  return for_each_name_group(
      context.session, context.keys.server_pass(), [&] { return context.loop().now() + kPatience; }, visit);
}

}  // namespace wick
